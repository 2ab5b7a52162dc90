import pytest

from relaytree.model.node_plan import Directory, NodePlan, NodeUpdate
from relaytree.model.refusal import Refusal
from relaytree.model.sizing import Descriptor
from relaytree.model.topology import Channel


@pytest.mark.parametrize(("refusal_epoch", "is_revoked"), [(2, True), (20, False)])
def test_capacity_refusal_revokes_a_channel_only_after_a_new_descriptor(refusal_epoch: int, is_revoked: bool) -> None:
    plan = NodePlan("edge")
    plan.directory = Directory((), (Channel("channel", 0, 4000, 30, 2, 5),))
    plan.apply_update(NodeUpdate(1, "", None, descriptors={0: Descriptor(6000, 900, 500)}))
    plan.apply_update(NodeUpdate(refusal_epoch, "", 1, refusals=dict.fromkeys((0, 1), Refusal("capacity", "full"))))
    assert (plan.is_channel_revoked(0), plan.is_channel_revoked(1)) == (is_revoked, False)
    plan.apply_update(NodeUpdate(refusal_epoch + 1, "", refusal_epoch, refusals={0: None}))
    assert not plan.is_channel_revoked(0)
