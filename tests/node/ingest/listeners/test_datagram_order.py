"""Repair never damages a good stream. Seeded streams pass through the compiled reader on a simulated clock."""

import itertools
import random
import socket
from collections import Counter

import pytest

from relaytree.node.ingest.listeners.datagram_order import DatagramOrder
from relaytree.node.ingest.listeners.datagram_reader import DatagramReader, SocketInput
from relaytree.node.ingest.listeners.picture_buffer import PictureBuffer
from relaytree.node.ingest.mpegts import NULL_PACKET
from relaytree.node.ingest.mpegts_packets import create_packet, read_pid, split_packets
from tests.support.headends import set_counter, split_datagrams

VIDEO_PID, AUDIO_PID, PMT_PID = 0x147, 0x101, 0x1000
FILLER = b"\xff" * 184


def read_datagrams(datagrams, is_rtp=False):
    """Return the output and the nonzero counts. A number in `datagrams` is a pause in seconds."""
    order, buffer, chunks, now_s = DatagramOrder(), PictureBuffer(), [], 1.0
    with socket.socket(type=socket.SOCK_DGRAM) as receiver, socket.socket(type=socket.SOCK_DGRAM) as sender:
        receiver.bind(("127.0.0.1", 0))
        reader = DatagramReader([SocketInput(receiver.fileno(), is_rtp, order.address, buffer.address)])
        for item in [*datagrams, *[0.1] * 4]:
            if isinstance(item, bytes):
                sender.sendto(item, receiver.getsockname())
                receiver.recv(1, socket.MSG_PEEK)
            now_s += 0.002 if isinstance(item, bytes) else item
            chunks += [buffer.data[:size].tobytes() for _, size, _ in reader.read_sockets(now_s)]
    return b"".join(chunks), {name: count for name, count in order.get_counts().items() if count}


def create_packets(generator, filler_share=0.5, is_irregular=False, table_counter_step=1):
    """An irregular stream has the duplicate packets and the discontinuities that ISO/IEC 13818-1 permits."""
    counters, packets = Counter(), []

    def add_packet(pid, body, is_start=False, control=0x10):
        counters[pid] += control >> 4 & 1
        packets.append(b"\x47" + (is_start << 14 | pid).to_bytes(2) + bytes([control | counters[pid] % 16]) + body)

    for index in range(60):
        for pid, packet_count in [(0, 1), (PMT_PID, 1 + is_irregular)] * (index % 3 == 0):
            counters[pid] += (table_counter_step - 1) * packet_count
            for number in range(packet_count):
                add_packet(pid, bytes([0, 2, number]).ljust(184, b"\xff"), number == 0)
        for pid in [VIDEO_PID, AUDIO_PID][: generator.randint(1, 2)]:
            if is_irregular and generator.random() < 0.2:
                counters[pid] = generator.randrange(16)
                add_packet(pid, b"\xb7\x80".ljust(184, b"\xff"), control=0x20)
            add_packet(pid, b"\0\0\1\xe0" + generator.randbytes(180), is_start=True)
            for _ in range(generator.randrange(40 if pid == VIDEO_PID else 6)):
                add_packet(pid, generator.randbytes(184))
                packets += packets[-1:] * (is_irregular and generator.random() < 0.05)
        for _ in range(generator.randrange(300) * (generator.random() < filler_share)):
            add_packet(VIDEO_PID, FILLER)
        add_packet(VIDEO_PID, b"\xb7\0".ljust(184, b"\xff"), control=0x20)
        packets += [NULL_PACKET] * generator.choice([0, 0, 20])
    return packets


def divide_stream(stream, generator, sizes):
    datagrams, offset = [], 0
    while offset < len(stream):
        size = generator.choice(sizes) if offset else 1316  # The first datagram must show that it is MPEG-TS.
        datagrams.append(stream[offset : (offset := offset + size)])
    return datagrams


def group_by_pid(stream):
    """Datagrams without a common PID may pass each other, which no decoder notices."""
    packets = (stream[offset : offset + 188] for offset in range(0, len(stream), 188))
    return sorted((each for each in packets if each[3] & 0x10), key=lambda each: (each[1] & 0x1F, each[2]))


DIVISIONS = [[188], [376], [752], [1316], [1504], [1472], range(188, 1881, 188), [94, 188, 1316, 7520], range(1, 1500)]


@pytest.mark.parametrize("sizes", DIVISIONS, ids=str)
@pytest.mark.parametrize("seed", range(4))
def test_valid_stream_in_any_division_arrives_unchanged(seed, sizes):
    generator = random.Random(seed)
    stream = b"".join(create_packets(generator, is_irregular=True))
    assert read_datagrams(divide_stream(stream, generator, sizes)) == (stream, {})


@pytest.mark.parametrize("sizes", [[188], [376], [1316], range(188, 1317, 188)], ids=str)
@pytest.mark.parametrize("table_counter_step", [0, 5])
@pytest.mark.parametrize("seed", range(3))
def test_stream_with_wrong_table_counters_arrives_unchanged(seed, table_counter_step, sizes):
    generator = random.Random(seed)
    stream = b"".join(create_packets(generator, is_irregular=True, table_counter_step=table_counter_step))
    assert read_datagrams(divide_stream(stream, generator, sizes))[0] == stream


@pytest.mark.parametrize(("sizes", "filler_share"), [([188], 0.5), ([1316], 0.5), (range(188, 1505, 188), 0)], ids=str)
@pytest.mark.parametrize("seed", range(5))
def test_loss_changes_no_other_datagram(seed, sizes, filler_share):
    generator = random.Random(seed)
    datagrams = divide_stream(b"".join(create_packets(generator, filler_share)), generator, sizes)
    datagrams = [datagram for index, datagram in enumerate(datagrams) if index % 30 != 29]
    output, counts = read_datagrams(datagrams)
    assert (output, counts.keys()) == (b"".join(datagrams), {"lost_datagrams"})


@pytest.mark.parametrize(
    "positions", [(1, 0), (1, 2, 0), (2, 0, 1), (2, 3, 0, 1), (0, 0, 1), (0, 1, 0), (1, 1, 0)], ids=str
)
@pytest.mark.parametrize("seed", range(3))
def test_displaced_and_duplicate_datagrams_are_repaired_also_in_filler(seed, positions):
    stream = b"".join(create_packets(random.Random(seed), filler_share=1))
    datagrams = split_datagrams(stream)
    for start in reversed(range(20, len(datagrams) - 20, 20)):
        if all(
            datagram[1:3] == datagram[-187:-185] == VIDEO_PID.to_bytes(2) for datagram in datagrams[start : start + 4]
        ):
            datagrams[start : start + max(positions) + 1] = [datagrams[start + position] for position in positions]
    output, counts = read_datagrams(datagrams)
    assert group_by_pid(output) == group_by_pid(stream)
    assert sum(counts.values()) > 20 and "lost_datagrams" not in counts


def create_video_datagrams(packet_counts):
    packets = (
        b"\x47" + (0x4000 | VIDEO_PID).to_bytes(2) + bytes([0x10 | index % 16]) + b"\0\0\1\xe0" + index.to_bytes(180)
        for index in itertools.count()
    )
    return [b"".join(itertools.islice(packets, count)) for count in packet_counts]


def test_late_datagram_that_also_continues_its_predecessors_is_repaired():
    datagrams = create_video_datagrams([7, 7, 7, 2, 6, 7])
    output = read_datagrams([datagrams[index] for index in (0, 2, 3, 1, 4, 5)])
    assert output == (b"".join(datagrams), {"reordered_datagrams": 1})


def test_datagrams_whose_counters_permit_two_orders_pass_unchanged_and_are_counted():
    datagrams = create_video_datagrams([7, 7, 7, 2, 7, 7])
    first, second = ([datagrams[index] for index in order] for order in ((0, 2, 3, 1, 4, 5), (0, 2, 3, 4, 1, 5)))
    assert [datagram[3::188] for datagram in first] == [datagram[3::188] for datagram in second]
    for arrivals in first, second:
        assert read_datagrams(arrivals) == (b"".join(arrivals), {"lost_datagrams": 2})


def test_duplicates_are_removed_before_a_pause_and_after_a_wrong_sync_byte():
    datagrams = create_video_datagrams([7, 7, 7, 7, 1, 7])
    datagrams[1] = b"\0" + datagrams[1][1:]
    arrivals = [*datagrams[:4], datagrams[3], 0.1, datagrams[4], *datagrams[4:]]
    assert read_datagrams(arrivals) == (b"".join(datagrams), {"duplicate_datagrams": 2})


@pytest.mark.parametrize(("step", "expected_counts"), [(20_000, {}), (-500, {}), (700, {"lost_datagrams": 700})])
def test_jump_of_rtp_numbers_after_a_silence_discards_nothing(step, expected_counts):
    stream = b"".join(create_video_datagrams([7] * 600))
    datagrams = [*split_datagrams(stream, "rtp", 0), 2.0, *split_datagrams(stream, "rtp", 600 + step)]
    assert read_datagrams(datagrams, is_rtp=True) == (2 * stream, expected_counts)


@pytest.mark.xfail(reason="IG16", strict=True, raises=AssertionError)
def test_late_datagram_with_the_counters_of_a_later_one_is_repaired():
    datagrams = create_video_datagrams([7, 7, 7, 2, 7, 7])
    assert read_datagrams([datagrams[index] for index in (0, 2, 3, 4, 1, 5)])[0] == b"".join(datagrams)


@pytest.mark.xfail(reason="IG16", strict=True, raises=AssertionError)
def test_late_first_datagram_of_a_pes_packet_of_16_packets_is_repaired():
    """Like ffmpeg's audio. The second gap appears only with the next PES packet, after the reorder timeout."""
    data = b"\0\0\1\xc0" + (16 * 184 - 6).to_bytes(2) + random.Random(0).randbytes(16 * 184 - 6)
    packets = [create_packet(AUDIO_PID, index, data[index * 184 :][:184], not index) for index in range(16)]
    first, second, third = split_datagrams(b"".join(packets))
    arrivals = [first, second, third, 0.3, second, third, first, 0.3, first, second, third]
    suffixes = iter([b"a"] * 3 + [b"b"] * 3 + [b"c"] * 3)  # No datagram is a copy.
    arrivals = [item[:-1] + next(suffixes) if isinstance(item, bytes) else item for item in arrivals]
    assert read_datagrams(arrivals)[0] == b"".join(arrivals[index] for index in (0, 1, 2, 6, 4, 5, 8, 9, 10))


def create_picture_datagrams(generator):
    """Like ffmpeg with pkt_size=1316, end a datagram with each picture."""
    packets = [packet for _ in range(12) for packet in create_packets(generator, filler_share=0) if packet[3] & 0x10]
    counters, datagrams = Counter(), []
    for packet in (packet for packet in packets if packet != NULL_PACKET):
        if not datagrams or len(datagrams[-1]) == 1316 or packet[1:3] == (0x4000 | VIDEO_PID).to_bytes(2):
            datagrams.append(b"")
        counters[read_pid(packet)] += 1
        datagrams[-1] += set_counter(packet, counters[read_pid(packet)])
    return datagrams


def is_continuous(datagrams):
    counters = {}
    for packet in split_packets(b"".join(datagrams)):
        if (packet[3] - counters.get(read_pid(packet), packet[3] - 1)) % 16 != 1:
            return False
        counters[read_pid(packet)] = packet[3]
    return True


def has_other_valid_order(previous_datagrams, datagrams, next_datagrams):
    """Search all orders of `datagrams` for another stream that has the same surroundings and no continuity error."""

    def search_orders(ordered, remaining):
        if not is_continuous([*previous_datagrams, *ordered, *([] if remaining else next_datagrams)]):
            return False
        if not remaining:
            return group_by_pid(b"".join(ordered)) != group_by_pid(b"".join(datagrams))
        return any(search_orders([*ordered, each], [item for item in remaining if item != each]) for each in remaining)

    return search_orders([], datagrams)


@pytest.mark.parametrize(("seed", "max_unrepaired_count"), [(0, 9), (1, 11), (2, 8)])
def test_datagram_that_is_2_to_4_positions_late_is_repaired_unless_two_orders_are_valid(seed, max_unrepaired_count):
    """Many repaired cases have a second order too, so `max_unrepaired_count` limits what that excuses."""
    datagrams, repaired_count = create_picture_datagrams(random.Random(seed)), 0
    indexes = range(40, len(datagrams) - 40, 20)
    for index, distance in zip(indexes, itertools.cycle([2, 3, 4])):
        sent = datagrams[index - 30 : index + 20]
        positions = [*range(30), *range(31, 31 + distance), 30, *range(31 + distance, 50)]
        headers = (b"\x80\x21" + position.to_bytes(2) + bytes(8) for position in positions)
        arrivals = [sent[position] for position in positions]
        rtp_result = read_datagrams(list(map(bytes.__add__, headers, arrivals)), is_rtp=True)
        assert rtp_result == (b"".join(sent), {"reordered_datagrams": 1})
        output, counts = read_datagrams(arrivals)
        if group_by_pid(output) == group_by_pid(b"".join(sent)):
            assert "lost_datagrams" not in counts
            repaired_count += 1
        else:
            assert has_other_valid_order(sent[:30], sent[30:42], sent[42:]), index
            assert output == b"".join(arrivals) and counts.get("lost_datagrams"), index
    assert repaired_count >= len(indexes) - max_unrepaired_count > 0.9 * len(indexes) > 100


def has_other_late_datagram(sent, arrivals):
    """Return whether `arrivals` are also another valid stream, with one late datagram among the 12 from index 30."""
    for target_index, late_index in itertools.combinations(range(30, 42), 2):
        ordered = list(arrivals)
        ordered.insert(target_index, ordered.pop(late_index))
        if is_continuous(ordered) and group_by_pid(b"".join(ordered)) != group_by_pid(b"".join(sent)):
            return True
    return False


@pytest.mark.xfail(reason="IG16", strict=True, raises=AssertionError)
def test_late_datagram_is_repaired_unless_another_late_datagram_explains_the_arrivals():
    for seed in range(3):
        datagrams = create_picture_datagrams(random.Random(seed))
        for index, distance in zip(range(40, len(datagrams) - 40, 20), itertools.cycle([2, 3, 4])):
            sent = datagrams[index - 30 : index + 20]
            arrivals = [*sent[:30], *sent[31 : 31 + distance], sent[30], *sent[31 + distance :]]
            is_repaired = group_by_pid(read_datagrams(arrivals)[0]) == group_by_pid(b"".join(sent))
            assert is_repaired or has_other_late_datagram(sent, arrivals), (seed, index)
