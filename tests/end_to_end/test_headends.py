"""Real UDP, RTP and SRT senders on a cluster, and what its operator sees of them."""

import asyncio
import dataclasses
import itertools
import random
import shutil
import signal
import socket
import subprocess
import time
from contextlib import AsyncExitStack, asynccontextmanager

import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.model.addresses import split_address
from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.model.scenario_files import write_scenario
from relaytree.model.topology import Channel, Node, Site, Topology, Trunk
from relaytree.node.ingest.listeners.srt import PASSPHRASE_FILE
from relaytree.node.ingest.mpegts_health import NULL_PID
from relaytree.node.ingest.mpegts_packets import create_packet, read_pid, split_packets
from relaytree.runtime.config import get_process_directory
from relaytree.testbed.cluster.launcher import start_cluster
from tests.node.ingest.test_mpegts import AAC, H264, PMT_PID, create_tables
from tests.support.headends import allocate_udp_address, create_pictures, open_sender, set_counter, split_datagrams
from tests.support.operator import Operator
from tests.support.srt import run_process
from tests.support.waiting import wait_until

CHANNEL = Channel("news", 0, bitrate_kbps=1200, fps=25, keyframe_interval_s=0.4, keyframe_ratio=3)
PASSPHRASE = "correct-horse-battery"
CUE_PID, SUBTITLE_PID = 0x1F4, 0x1F5
FFMPEG = "ffmpeg -nostdin -loglevel error"
FFMPEG_COPY = f"{FFMPEG} -re -i {{source}} -map 0 -c copy"
GSTREAMER = "gst-launch-1.0 -q filesrc location={clip} ! tsparse set-timestamps=true alignment=7"
UDP_SINK = "udpsink host={host} port={port}"
SRT_QUERY = f"streamid={{token}}&passphrase={PASSPHRASE}"
# The input URL and the sender's command, by channel name. ffmpeg multiplexes again, and GStreamer sends the clip.
SENDERS = {
    "ffmpeg-udp": ("udp://{address}", f"{FFMPEG_COPY} -f mpegts udp://{{address}}?pkt_size=1316"),
    "ffmpeg-unaligned": ("udp://{address}", f"{FFMPEG_COPY} -f mpegts udp://{{address}}"),
    "ffmpeg-multicast": (
        "udp://{group}?source=127.0.0.1",
        f"{FFMPEG_COPY} -f mpegts udp://{{group}}?pkt_size=1316&localaddr=127.0.0.1&ttl=0",
    ),
    "ffmpeg-rtp": (
        "rtp://{address}",
        f"{FFMPEG_COPY} -f rtp_mpegts rtp://{{address}} -map 0 -c copy -f rtp_mpegts rtp://{{recorder}}",
    ),
    "ffmpeg-srt": ("srt://{address}", f"{FFMPEG_COPY} -f mpegts srt://{{address}}?{SRT_QUERY}"),
    "gstreamer-udp": ("udp://{address}", f"{GSTREAMER} ! {UDP_SINK}"),
    "gstreamer-rtp": ("rtp://{address}", f"{GSTREAMER} ! rtpmp2tpay ! {UDP_SINK}"),
    "gstreamer-srt": ("srt://{address}", f"{GSTREAMER} ! srtsink uri=srt://{{address}}?{SRT_QUERY}"),
}


def create_topology(*channels):
    names = "main", "backup", "edge"
    return Topology(
        tuple(Site(name, 0.5, 0.01) for name in names),
        tuple(Node(name, site, "edge" if name == "edge" else "origin", 1000) for site, name in enumerate(names)),
        (Trunk(0, 2, 5.0, 0.1, 1000), Trunk(1, 2, 5.0, 0.1, 1000)),
        channels,
    )


def add_cues_and_subtitles(stream):
    """Replace ffmpeg's tables by those of a headend, whose PMT also lists SCTE-35 and private data."""
    streams = (H264, 0x100), (AAC, 0x101), (AAC, 0x102), (0x86, CUE_PID), (0x06, SUBTITLE_PID)
    (pat, pmt), packets = split_packets(create_tables(list(streams))), []
    for index, packet in enumerate(split_packets(stream)):
        packets.append(set_counter({0: pat, 0x1000: pmt}.get(read_pid(packet), packet), packet[3]))
        if index % 200 == 199:
            packets += [
                create_packet(pid, index // 200, payload + index.to_bytes(4), is_start=True)
                for pid, payload in ((CUE_PID, b"\0\xfc\x30\x04"), (SUBTITLE_PID, b"\0\0\1\xbd\0\x07\x80\0\0"))
            ]
    return b"".join(packets)


class RtpRecorder(asyncio.DatagramProtocol):
    """ffmpeg cannot write the MPEG-TS of its RTP output to a file."""

    def __init__(self):
        self.payloads = []

    def connection_made(self, transport):
        transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)

    def datagram_received(self, data, _address):
        self.payloads.append(data[12:])


def remove_tables(stream):
    """The origin pads an idle stream, and repeats the tables if a sender stalls between them and a keyframe."""
    packets = split_packets(stream[: len(stream) // 188 * 188])
    return b"".join(packet for packet in packets if read_pid(packet) not in (0, 0x1000, PMT_PID, NULL_PID))


@asynccontextmanager
async def watch_channel(cluster, name):
    """Yield the bytes that a viewer receives. Its response must stay open."""

    async def request_stream():
        response = await cluster.session.get(
            url, headers={"Authorization": f"Bearer {cluster.tokens['view']}"}, timeout=None
        )
        return response if response.ok else response.release() and None

    async def read_stream():
        async for chunk in response.content.iter_any():
            output.extend(chunk)
        raise ConnectionResetError(f"the stream of {name} has ended")

    url, output = f"{cluster.urls['edge']}/v1/channels/{name}/stream.ts", bytearray()
    async with await wait_until(request_stream, 30) as response, asyncio.TaskGroup() as tasks:
        task = tasks.create_task(read_stream())
        yield output
        task.cancel()


@pytest.mark.skipif(not all(map(shutil.which, ("ffmpeg", "gst-launch-1.0"))), reason="a sender is not installed")
async def test_every_sender_reaches_the_edge_unchanged(tmp_path):
    paths = {name: tmp_path / f"{name}.ts" for name in ("source", "clip", "copy")}
    inputs = "-f lavfi -i testsrc2=size=320x180:rate=25 -f lavfi -i sine -f lavfi -i anoisesrc -t 60"
    encoders = "-map 0 -map 1 -map 2 -c:v libx264 -preset ultrafast -g 10 -b:v 800k -c:a aac"
    subprocess.run([*f"{FFMPEG} {inputs} {encoders}".split(), paths["source"]], check=True)
    subprocess.run([*FFMPEG_COPY.replace(" -re", "").format(**paths).split(), paths["copy"]], check=True)
    paths["clip"].write_bytes(add_cues_and_subtitles(paths["source"].read_bytes()))
    fields = {}
    for name in SENDERS:
        host, port = split_address(address := allocate_udp_address())
        fields[name] = {"address": address, "host": host, "port": port, "group": address.replace("127.", "239.", 1)}
    channels = (replace(CHANNEL, name=name, input_url=url.format(**fields[name])) for name, (url, _) in SENDERS.items())
    async with start_cluster(create_topology(*channels), tmp_path / "cluster") as cluster, AsyncExitStack() as stack:
        (get_process_directory(cluster.state.config_directory, "main") / PASSPHRASE_FILE).write_text(PASSPHRASE)
        recorder_address, loop = allocate_udp_address(), asyncio.get_running_loop()
        transport, recorder = await loop.create_datagram_endpoint(RtpRecorder, split_address(recorder_address))
        stack.callback(transport.close)
        values = paths | {"token": cluster.tokens["publish"], "recorder": recorder_address}
        for name, (_, command) in SENDERS.items():
            arguments = command.format(**values, **fields[name]).split()
            await stack.enter_async_context(run_process(*arguments))
        outputs = {name: await stack.enter_async_context(watch_channel(cluster, name)) for name in SENDERS}
        await wait_until(lambda: all(len(output) > 600_000 for output in outputs.values()), 30)
        outputs = {name: bytes(output) for name, output in outputs.items()}
        operator = Operator("--state-directory", tmp_path / "cluster")
        rows = (await operator.fetch_json("channels"))["inputs"]
        await operator.run_command("export", tmp_path / "export")
        texts = [await operator.run_command(name, "--json") for name in ("status", "channels")]
        texts.append(str(await cluster.fetch_status("main")))

    for name, output in outputs.items():
        sent = paths["copy" if name.startswith("ffmpeg") else "clip"].read_bytes()
        sent, received = b"".join(recorder.payloads) if name == "ffmpeg-rtp" else sent, remove_tables(output)
        assert len(received) > 500_000 and received in remove_tables(sent), name
        pids = {read_pid(packet) for packet in split_packets(received)}
        assert pids >= {0x100, 0x101, 0x102, *(CUE_PID, SUBTITLE_PID) * name.startswith("gstreamer")}, name
        assert {packet[4:] for packet in split_packets(output[:376])} <= {item[4:] for item in split_packets(sent)}
    assert {row["channel"]: (row["protocol"], row["recent_errors"]) for row in rows} == {
        name: (url[:3], []) for name, (url, _) in SENDERS.items()
    }
    assert SENDERS["ffmpeg-srt"][0].format(**fields["ffmpeg-srt"]) in (tmp_path / "export/channels.csv").read_text()
    texts += [path.read_text() for path in (*tmp_path.glob("cluster/**/*.log"), *tmp_path.glob("export/*.csv"))]
    assert any("publisher_connected" in text for text in texts)
    assert not any(secret in text for text in texts for secret in (PASSPHRASE, cluster.tokens["publish"]))


@dataclasses.dataclass
class Encoder:
    """Sends RTP in real time. Its packets contain `label`."""

    label: bytes
    address: str = dataclasses.field(default_factory=allocate_udp_address)
    loss_ratio: float = 0.0

    @property
    def url(self):
        return f"rtp://{self.address}"

    @asynccontextmanager
    async def send_stream(self):
        async def send_pictures():
            generator, sequence, start_time_s = random.Random(1), 0, time.monotonic()
            for index, picture in enumerate(pictures):
                await asyncio.sleep(start_time_s + index / CHANNEL.fps - time.monotonic())
                for datagram in split_datagrams(picture, "rtp", sequence):
                    sequence += 1
                    if generator.random() >= self.loss_ratio:
                        sender.sendto(datagram, split_address(self.address))

        pictures = create_pictures(3000, 25, self.label)
        with open_sender(self.address, is_connected=False) as sender:
            task = asyncio.create_task(send_pictures())
            yield
            task.cancel()


async def test_viewer_continues_through_changes_of_origin_and_a_failover(tmp_path):
    async def wait_for_encoder(encoder):
        size_bytes = len(output)
        await wait_until(lambda: output[size_bytes:].count(encoder.label) > 1000, 30)

    async def apply_channel(**changes):
        topology = replace(cluster.topology, channels=(replace(CHANNEL, **changes),))
        write_scenario(Scenario(topology, np.zeros(0, DEMAND_DTYPE)), tmp_path / "next")
        await Operator("--state-directory", tmp_path / "cluster").run_command("apply", tmp_path / "next")

    first, second, third = Encoder(b"first"), Encoder(b"second"), Encoder(b"third")
    async with (
        start_cluster(create_topology(replace(CHANNEL, input_url=first.url)), tmp_path / "cluster") as cluster,
        first.send_stream(),
        third.send_stream(),
        watch_channel(cluster, CHANNEL.name) as output,
    ):
        await apply_channel(origin=1, input_url=second.url)
        await wait_for_encoder(first)  # The former origin still listens, because the new one has no publisher.
        async with second.send_stream():
            await wait_for_encoder(second)
            await apply_channel(origin=1, input_url=second.url, backup_origin=0, backup_input_url=third.url)
            await wait_for_encoder(second)
        await wait_for_encoder(third)
        async with second.send_stream():
            await wait_for_encoder(third)
            cluster.signal_process("main", signal.SIGKILL)
            await wait_for_encoder(second)
    packet_labels = (packet.rpartition(b".")[2].partition(b" ")[0] for packet in split_packets(bytes(output)))
    labels = (label for label in packet_labels if label in (b"first", b"second", b"third"))
    assert [label for label, _ in itertools.groupby(labels)] == [b"first", b"second", b"third", b"second"]


async def test_lossy_source_is_a_problem_until_it_recovers(tmp_path):
    async def fetch_problem(expected_state):
        problems = (await operator.fetch_json("status"))["problems"]
        problem = next((item for item in problems if item["kind"] == "source_errors"), {"state": None})
        return problem if problem["state"] == expected_state else None

    encoder, operator = Encoder(b"lossy", loss_ratio=0.02), Operator("--state-directory", tmp_path / "cluster")
    topology = create_topology(replace(CHANNEL, input_url=encoder.url), replace(CHANNEL, name="idle"))
    async with start_cluster(topology, tmp_path / "cluster") as cluster, encoder.send_stream():
        await wait_until(lambda: fetch_problem("degraded"), 30)
        async with watch_channel(cluster, CHANNEL.name):
            problem = await wait_until(lambda: fetch_problem("impaired"), 30)
        assert (problem["names"], problem["viewer_count"]) == (["news"], 1)
        assert "main: continuity_errors, lost_datagrams" in problem["message"]
        encoder.loss_ratio = 0
        await wait_until(lambda: fetch_problem(None), 30)

        idle_row, row = (await operator.fetch_json("channels"))["inputs"]
        assert (idle_row["channel"], idle_row["state"], row["state"]) == ("idle", "absent", "active")
        assert 800 < row["bitrate_kbps"] < 1400 and row["counts"]["lost_datagrams"] > 0
        async with cluster.session.get(f"{cluster.urls['main']}/metrics") as response:
            labels = 'channel="news",kind="lost_datagrams",role="main"'
            assert (
                f"relaytree_input_errors_total{{{labels}}} {row['counts']['lost_datagrams']}.0" in await response.text()
            )
        table = await operator.run_command("channels", "--problems")
        assert "idle" in table and "news" not in table
        assert "no channel 'sport'" in await operator.run_command("channels", "sport", expected_status=2)
