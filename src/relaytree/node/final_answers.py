"""The answers 401 and 404 that depend on the epoch. A client does not retry them, so they require a current one."""

import time
from collections.abc import Callable

from relaytree.model.node_plan import NodePlan
from relaytree.node.requests import UnknownChannelError
from relaytree.runtime.confirmations import EpochConfirmations
from relaytree.runtime.http import HttpError


async def confirm_error(plan: NodePlan, confirmations: EpochConfirmations, error: HttpError) -> bool:
    """Implements `HttpServer.confirm_error`."""
    if isinstance(error, UnknownChannelError):
        return await confirmations.confirm_absence(plan.name, "channel")
    return await confirmations.confirm_token_error(plan.name, error)


async def check_missed_revocation(
    confirmations: EpochConfirmations,
    was_token_revoked: Callable[[str, float], bool],
    token: str,
    abort_request: Callable[[HttpError], None],
) -> None:
    """Complete the check of a publisher's token. The publisher starts at once, because it must not need a planner."""
    request_time_s = time.time()
    await confirmations.wait_until_current()
    if was_token_revoked(token, request_time_s):
        abort_request(HttpError(401, "unauthorized", "the token was revoked before the request began"))
