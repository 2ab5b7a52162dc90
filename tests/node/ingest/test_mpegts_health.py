"""The first-priority checks of ETSI TR 101 290, each on a stream with one defect."""

import itertools
import subprocess
from collections import defaultdict

import pytest

from relaytree.node.ingest.mpegts import NULL_PACKET, TransportStreamSegmenter
from relaytree.node.ingest.mpegts_packets import create_packet, read_pid, split_packets
from tests.node.ingest.test_encoders import requires_ffmpeg
from tests.node.ingest.test_mpegts import H264, IDR_PICTURE, VIDEO_PID, create_tables

AUDIO_PID, CUE_PID = 0x1F3, 0x1F4
PAT, PMT = split_packets(create_tables([(H264, VIDEO_PID), (0x0F, AUDIO_PID), (0x86, CUE_PID)]))
AUDIO = create_packet(AUDIO_PID, 0, b"\0\0\1\xc0" + bytes(180), is_start=True)
CHUNK_INTERVAL_S = 0.1


def create_clock_packet(time_s):
    return (b"\x47%b\x20\xb7\x10%b" % (VIDEO_PID.to_bytes(2), (round(time_s * 90_000) << 15).to_bytes(6))).ljust(188)


def create_chunks(duration_s=12, has_clock=True, select_packet=lambda packet, time_s: packet):
    """Return lists of packets with consecutive counters. `select_packet` may replace one, or omit it with None."""
    counters, chunks = defaultdict(itertools.count), []
    for index in range(round(duration_s / CHUNK_INTERVAL_S)):
        time_s = index * CHUNK_INTERVAL_S
        packets = (select_packet(packet, time_s) for packet in (PAT, PMT, *split_packets(IDR_PICTURE), AUDIO))
        chunks.append([NULL_PACKET, NULL_PACKET, *[create_clock_packet(time_s)] * has_clock])
        for packet in filter(None, packets):
            counter = next(counters[read_pid(packet)]) % 16
            chunks[-1].append(packet[:3] + bytes([packet[3] & 0xF0 | counter]) + packet[4:])
    return chunks


def count_errors(chunks, get_arrival_time_s=lambda index: index * CHUNK_INTERVAL_S):
    now_s = 0.0
    segmenter = TransportStreamSegmenter(lambda: now_s)
    for index, packets in enumerate(chunks):
        now_s = get_arrival_time_s(index)
        segmenter.parse_chunk(b"".join(packets))
    counts = segmenter.get_health_counts()
    assert counts.pop("packets") > len(chunks) / 2
    return {name: count for name, count in counts.items() if count}


@pytest.mark.parametrize("has_clock", [True, False])
def test_stalls_and_a_silent_cue_stream_are_no_errors(has_clock):
    assert count_errors(create_chunks(has_clock=has_clock), lambda index: index // 30 * 3.0) == {}


@pytest.mark.parametrize("has_clock", [True, False])
@pytest.mark.parametrize(
    ("omitted_packet", "duration_s", "expected_counts"),
    [
        (PAT, 0.35, {}),
        (PAT, 0.85, {"pat_errors": 1}),
        (PMT, 0.35, {}),
        (PMT, 1.45, {"pmt_errors": 2}),
        (AUDIO, 4.5, {}),
        (AUDIO, 5.5, {"pid_errors": 1}),
    ],
    ids=lambda value: str(read_pid(value)) if isinstance(value, bytes) else None,
)
def test_absent_pid_is_an_error_after_its_timeout(omitted_packet, duration_s, expected_counts, has_clock):
    def select_packet(packet, time_s):
        return None if packet == omitted_packet and 3 <= time_s < 3 + duration_s else packet

    assert count_errors(create_chunks(12, has_clock, select_packet)) == expected_counts


@pytest.mark.parametrize(
    ("index", "offset", "mask", "expected_counts"),
    [
        (3, 3, 0x80, {"pat_errors": 1}),  # Scrambled.
        (3, 5, 0x02, {"pat_errors": 1}),  # Another table_id.
        (4, 3, 0x80, {"pmt_errors": 1}),
        (0, 0, 0xFF, {"sync_byte_errors": 1}),
    ],
)
def test_invalid_field_is_an_error(index, offset, mask, expected_counts):
    chunks = create_chunks()
    packet = chunks[20][index]
    chunks[20][index] = packet[:offset] + bytes([packet[offset] ^ mask]) + packet[offset + 1 :]
    assert count_errors(chunks) == expected_counts


@pytest.mark.parametrize("junk", [bytes(2 * 188), bytes(50)], ids=["two packets", "shift"])
def test_two_wrong_sync_bytes_are_a_loss_of_synchronization(junk):
    chunks = create_chunks()
    chunks[20].insert(0, junk)
    assert count_errors(chunks) == {"sync_byte_errors": 1, "sync_losses": 1}


@pytest.mark.parametrize("suffix_size", [0, 4, 16])
def test_start_inside_a_packet_and_other_packet_sizes_are_no_errors(suffix_size):
    chunks = [[packet + bytes(suffix_size) for packet in packets] for packets in create_chunks()]
    assert count_errors(chunks) == count_errors([[b"\x47" + bytes(99)], *chunks]) == {}


@pytest.mark.parametrize(("copy_count", "expected_count"), [(0, 1), (2, 0), (3, 1)])
def test_packet_may_be_sent_twice_but_neither_lost_nor_sent_three_times(copy_count, expected_count):
    chunks = create_chunks()
    chunks[20][-1:] *= copy_count
    assert count_errors(chunks).get("continuity_errors", 0) == expected_count


def test_announced_discontinuity_is_no_error():
    chunks = create_chunks()
    del chunks[20][-1]
    chunks[21][-1] = chunks[21][-1][:3] + bytes([chunks[21][-1][3] | 0x20, 1, 0x80]) + chunks[21][-1][4:-2]
    assert count_errors(chunks) == {}


@requires_ffmpeg
@pytest.mark.parametrize("options", ["-c:v libx264 -c:a aac", "-c:v mpeg2video -c:a mp2 -muxrate 2M", "-vn -c:a aac"])
def test_stream_of_ffmpeg_has_no_errors_until_packets_are_lost(options):
    command = f"ffmpeg -f lavfi -i testsrc2=size=160x90 -f lavfi -i sine -t 8 {options} -f mpegts -"
    packets = split_packets(subprocess.run(command.split(), check=True, capture_output=True).stdout)
    assert count_errors([[packet] for packet in packets], lambda index: 0.0) == {}
    lost_indexes = [index for index, packet in enumerate(packets) if read_pid(packet) == 0x100 and packet[3] & 0x10]
    chunks = [[packet] for index, packet in enumerate(packets) if index not in lost_indexes[50:250:50]]
    assert count_errors(chunks, lambda index: 0.0) == {"continuity_errors": 4}
