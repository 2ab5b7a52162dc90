"""A running stream is judged by the delay bound of the current epoch."""

from msgspec.structs import replace

from relaytree.model.node_plan import NodeUpdate, encode_directory
from tests.node.output.test_feed import Edge


def test_stream_survives_a_longer_path_that_a_raised_bound_allows() -> None:
    edge = Edge()
    sink, plan = edge.add_viewer(), edge.data_plane.plan
    edge.grant()
    edge.create_frames(50)
    channels = tuple(replace(channel, delay_bound_ms=2000) for channel in plan.directory.channels)
    plan.apply_update(
        NodeUpdate(plan.epoch + 1, "hash", None, encode_directory(replace(plan.directory, channels=channels)))
    )
    edge.clock.advance(0.8)
    edge.path_delay_s += 0.8
    edge.grant()
    edge.create_frames(200)
    assert sink.refusal is None
