"""After `apply` has changed a channel's row, an origin without a publisher stops reporting the old values."""

import pytest
from msgspec.structs import replace

from relaytree.model.node_plan import NodeUpdate, encode_directory
from relaytree.model.records import RecordKind, encode_record
from relaytree.model.sizing import Descriptor, compute_declared_descriptor
from tests.node.ingest.test_publishing import ENDLESS_BODY, origin, send_put  # noqa: F401
from tests.support.fake_data_plane import CHANNEL
from tests.support.waiting import wait_until


async def test_idle_origin_reports_the_new_declaration(origin, send_put) -> None:  # noqa: F811
    data_plane, plan, descriptors = origin.data_plane, origin.data_plane.plan, []
    data_plane.report_input = lambda _channel, descriptor, *_: descriptors.append(descriptor)
    _, writer = await send_put(ENDLESS_BODY)
    await wait_until(lambda: data_plane.has_publisher)
    writer.close()
    await wait_until(lambda: not data_plane.has_publisher)
    channel = replace(CHANNEL, bitrate_kbps=20 * CHANNEL.bitrate_kbps)
    directory = replace(plan.directory, channels=(channel, *plan.directory.channels[1:]))
    plan.apply_update(NodeUpdate(plan.epoch + 1, "hash", None, encode_directory(directory)))
    assert descriptors[-1] == compute_declared_descriptor(channel)


@pytest.mark.parametrize("is_redeclared", [False, True])
async def test_new_stream_inherits_a_measurement_only_under_the_same_declaration(origin, send_put, is_redeclared):  # noqa: F811
    data_plane, plan, descriptors = origin.data_plane, origin.data_plane.plan, []
    data_plane.report_input = lambda _channel, descriptor, *_: descriptors.append(descriptor)

    async def start_stream() -> None:
        last_sequence = data_plane.last_sequence
        await send_put(ENDLESS_BODY, encode_record(RecordKind.FRAME, b"keyframe", flags=1))
        await wait_until(lambda: data_plane.last_sequence > last_sequence)

    await start_stream()
    measured = Descriptor(CHANNEL.bitrate_kbps, 3000.0, 1000.0)
    channel = replace(CHANNEL, bitrate_kbps=CHANNEL.bitrate_kbps / 20) if is_redeclared else CHANNEL
    directory = replace(plan.directory, channels=(channel, *plan.directory.channels[1:]))
    plan.apply_update(NodeUpdate(plan.epoch + 1, "hash", None, encode_directory(directory), descriptors={0: measured}))
    for _ in range(2):  # An encoder may reconnect before an epoch has replaced the measurement.
        await start_stream()
        assert descriptors[-1] == (compute_declared_descriptor(channel) if is_redeclared else measured)
