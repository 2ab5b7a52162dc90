import asyncio

from relaytree.model.confirmation_messages import Confirmation
from relaytree.model.node_plan import NodePlan
from relaytree.runtime.confirmations import EpochConfirmations


async def test_waits_share_one_later_request_and_end_when_its_epoch_is_adopted():
    async def list_finished_waits():
        await asyncio.sleep(0)
        return [wait.done() for wait in waits]

    plan, requests = NodePlan("edge"), []
    confirmations, plan.epoch = EpochConfirmations(lambda: plan.epoch), 5
    confirmations.send_request = requests.append
    waits = [asyncio.create_task(confirmations.wait_until_current()) for _ in range(3)]
    assert await list_finished_waits() == [False] * 3 and len(requests) == 1
    confirmations.handle_confirmation(Confirmation(requests[0].request_id + 1000, 5))  # For an earlier process.
    assert await list_finished_waits() == [False] * 3
    confirmations.handle_confirmation(Confirmation(requests[0].request_id, 5))
    confirmations.handle_confirmation(Confirmation(requests[1].request_id, 6))
    assert await list_finished_waits() == [True, False, False]
    plan.epoch = 6
    confirmations.handle_epoch()
    assert await list_finished_waits() == [True] * 3
