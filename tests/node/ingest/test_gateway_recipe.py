"""The manual's gateway for MPEG-TS changes no byte, and holds none back."""

import socket

from relaytree.node.ingest.mpegts_packets import split_packets
from tests.end_to_end.test_video import run_ffmpeg
from tests.node.ingest.test_encoders import requires_ffmpeg
from tests.node.ingest.test_mpegts import H264, IDR_PICTURE, VIDEO_PID, create_packet, create_tables
from tests.node.ingest.test_publishing import get_payloads
from tests.support.fake_data_plane import FakeDataPlane, serve_fake_node
from tests.support.gateways import read_gateway_arguments
from tests.support.waiting import wait_until

CUE_PID = 0x1F4


@requires_ffmpeg
async def test_cue_arrives_unchanged_without_any_later_input(tmp_path):
    keyframe = create_tables([(H264, VIDEO_PID), (0x86, CUE_PID)]) + IDR_PICTURE
    cue = create_packet(CUE_PID, b"\0\xfc\x30\x11", is_start=True)
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        host, port = probe.getsockname()

    def send_keyframe():
        source.sendto(keyframe, (host, port))
        return get_payloads(origin.data_plane)

    async with serve_fake_node(FakeDataPlane("origin-1", child=FakeDataPlane("edge-1"))) as origin:
        url = f"{origin.url}/v1/channels/channel-1/stream.ts?token=publish-token"
        async with run_ffmpeg(*read_gateway_arguments(f"udp://{host}:{port}", url), log_path=tmp_path / "gateway.log"):
            with socket.socket(type=socket.SOCK_DGRAM) as source:
                await wait_until(send_keyframe, 30)
                source.sendto(cue, (host, port))
            await wait_until(lambda: cue in get_payloads(origin.data_plane)[-1])
    assert set(split_packets(b"".join(get_payloads(origin.data_plane)))) == {*split_packets(keyframe), cue}
