"""The answers 401 and 404 that depend on the epoch. A client does not retry them, so they require a current one."""

import asyncio
import time
from collections.abc import Callable

from relaytree.model.credentials import UnknownTokenError
from relaytree.model.node_plan import NodePlan
from relaytree.node.control.confirmations import EpochConfirmations
from relaytree.node.requests import UnknownChannelError
from relaytree.node.timing import RECOVERY_BOUND_S
from relaytree.runtime.http import HttpError

CONFIRMATION_TIMEOUT_S = RECOVERY_BOUND_S / 2  # The rest remains for the client's request to another node.


async def confirm_error(plan: NodePlan, confirmations: EpochConfirmations, error: HttpError) -> bool:
    """Implements `HttpServer.confirm_error`."""
    if not isinstance(error, UnknownChannelError) and not isinstance(error.__cause__, UnknownTokenError):
        return True
    epoch = plan.epoch
    try:
        async with asyncio.timeout(CONFIRMATION_TIMEOUT_S):
            await confirmations.wait_until_current()
    except TimeoutError:
        subject = "channel" if isinstance(error, UnknownChannelError) else "token"
        message = f"the {subject} is unknown in epoch {epoch} of {plan.name}, which no leading planner has confirmed"
        raise HttpError(503, "unreachable", message) from None
    return plan.epoch == epoch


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
