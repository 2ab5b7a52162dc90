"""The answers 401 and 404 that depend on the epoch. A client does not retry them, so they require a current one."""

from relaytree.model.node_plan import NodePlan
from relaytree.node.requests import UnknownChannelError
from relaytree.runtime.confirmations import EpochConfirmations
from relaytree.runtime.http import HttpError


async def confirm_error(plan: NodePlan, confirmations: EpochConfirmations, error: HttpError) -> bool:
    """Implements `HttpServer.confirm_error`."""
    if isinstance(error, UnknownChannelError):
        return await confirmations.confirm_absence(plan.name, "channel")
    return await confirmations.confirm_token_error(plan.name, error)
