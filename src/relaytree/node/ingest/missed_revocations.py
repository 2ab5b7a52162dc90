"""Completes the check of a publisher's token, if the origin may have lacked an epoch when the request began."""

import asyncio
import time
from collections.abc import Callable

from relaytree.model.node_plan import NodePlan
from relaytree.node.requests import RevokedTokenError
from relaytree.node.timing import CHECK_INTERVAL_S, RECOVERY_BOUND_S
from relaytree.runtime.http import HttpError


async def check_missed_revocation(
    plan: NodePlan,
    may_lack_epochs: Callable[[], bool],
    is_token_revoked: Callable[[str, float], bool],
    token: str,
    abort_request: Callable[[HttpError], None],
) -> None:
    """Run until the origin has had leader contact for `RECOVERY_BOUND_S`, in which it notices a cut or catches up."""
    request_time_s, credentials = time.time(), plan.credentials
    deadline_s, was_interrupted = time.monotonic() + RECOVERY_BOUND_S, False
    while True:
        if may_lack_epochs():
            deadline_s, was_interrupted = time.monotonic() + RECOVERY_BOUND_S, True
        if was_interrupted and plan.credentials != credentials and is_token_revoked(token, request_time_s):
            abort_request(
                RevokedTokenError(401, "unauthorized", f"the token was revoked while {plan.name} was cut off")
            )
            return
        if time.monotonic() >= deadline_s:
            return
        credentials = plan.credentials
        await asyncio.sleep(CHECK_INTERVAL_S)
