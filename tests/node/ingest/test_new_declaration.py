"""After `apply` has changed a channel's row, an origin without a publisher stops reporting the old values."""

from msgspec.structs import replace

from relaytree.model.node_plan import NodeUpdate, encode_directory
from relaytree.model.sizing import compute_declared_descriptor
from tests.node.ingest.test_publishing import ENDLESS_BODY, origin, send_put  # noqa: F401
from tests.support.fake_data_plane import CHANNEL
from tests.support.waiting import wait_until


async def test_idle_origin_reports_the_new_declaration(origin, send_put) -> None:  # noqa: F811
    data_plane, plan, descriptors = origin.data_plane, origin.data_plane.plan, []
    data_plane.report_input = lambda _channel, descriptor, _is_flowing: descriptors.append(descriptor)
    _, writer = await send_put(ENDLESS_BODY)
    await wait_until(lambda: data_plane.has_publisher)
    writer.close()
    await wait_until(lambda: not data_plane.has_publisher)
    channel = replace(CHANNEL, bitrate_kbps=20 * CHANNEL.bitrate_kbps)
    directory = replace(plan.directory, channels=(channel, *plan.directory.channels[1:]))
    plan.apply_update(NodeUpdate(plan.epoch + 1, "hash", None, encode_directory(directory)))
    assert descriptors[-1] == compute_declared_descriptor(channel)
