"""The checks of the forwarding simulation. They use only what is visible outside a node."""

import math
from collections import defaultdict
from collections.abc import Callable

from relaytree.model.records import RECORD_HEADER, LatePayload
from relaytree.model.refusal import Refusal
from relaytree.node.core.streams.ordering import Gap
from relaytree.node.interface import RECORD_OFFSET

DELAY_BOUND_S = 0.4
RECOVERY_BOUND_S = 2.0
LATENESS_BOUND_S = 10.0


class ViolationError(AssertionError):
    def __init__(self, kind: str, message: str) -> None:
        super().__init__(f"{kind}: {message}")
        self.kind = kind


def require(condition: object, kind: str, describe: Callable[[], str]) -> None:
    if not condition:
        raise ViolationError(kind, describe())


class LoopChecker:
    """A subscription is active from the parent's grant until either end closes it."""

    def __init__(self) -> None:
        self.active: dict[tuple[object, ...], None] = {}  # (channel, parent, child, subscription)
        self._closed: set[tuple[object, ...]] = set()

    def record_event(self, event: str, fields: dict[str, object]) -> None:
        key = tuple(fields.values())
        if event == "subscription_closed":
            self._closed.add(key)
            self.active.pop(key, None)
        elif event == "subscription_granted" and key not in self._closed:
            self.active[key] = None
            ancestors, frontier = set(), {fields["parent"]}
            while frontier:
                ancestors |= frontier
                edges = [edge for edge in self.active if edge[0] == fields["channel"] and edge[2] in frontier]
                frontier = {edge[1] for edge in edges} - ancestors
            require(fields["child"] not in ancestors, "loop", lambda: f"{key} closes a loop in {list(self.active)}")

    def remove_node(self, name: str) -> None:
        self.active = {key: None for key in self.active if name not in key[1:3]}


class ByteAuditor:
    """Checks every interval against the reservations of the latest saved epoch, with one token bucket per link."""

    def __init__(self) -> None:
        self._rates: dict[tuple[int, int], float] = defaultdict(float)
        self._burst_sizes: dict[tuple[int, int], float] = defaultdict(lambda: 65536.0)
        self._debts: dict[tuple[int, int], tuple[float, float]] = defaultdict(lambda: (0.0, 0.0))

    def set_reservation(self, source: int, target: int, reserved_kbps: int, now_s: float) -> None:
        self.record_bytes(source, target, 0, now_s)
        if not reserved_kbps:  # The link is deleted; a later one between the same nodes is a new reservation.
            del self._debts[source, target]
        self._rates[source, target] = rate = reserved_kbps * 125
        self._burst_sizes[source, target] = max(self._burst_sizes[source, target], rate * 0.05 + 65536)

    def record_bytes(self, source: int, target: int, size: int, now_s: float) -> None:
        key = source, target
        debt, time_s = self._debts[key]
        debt = max(0.0, debt - (now_s - time_s) * self._rates[key]) + size
        self._debts[key] = debt, now_s
        excess = debt - self._burst_sizes[key]
        require(excess <= 0, "bytes", lambda: f"link {key} is {excess:.0f} bytes over its reservation at {now_s:.3f} s")


class RecordingSink:
    """A viewer. It checks that frames and gaps cover every sequence number once, in order, with the right payload."""

    def __init__(self, get_time_s: Callable[[], float], published: dict[int, tuple[float, bytes]]) -> None:
        self._get_time_s, self._published = get_time_s, published
        self.next_sequence: int | None = None
        self.gaps: list[Gap] = []
        self.refusal: Refusal | None = None
        self.frame_count = self.keepalive_count = 0
        self.frame_time_s = -math.inf
        self.max_delay_s = self.max_stall_s = 0.0
        self.frame_times_s: list[tuple[float, float]] = []  # When each frame arrived, and when it was published.
        self.gap_records: list[tuple[float, str]] = []  # When each of `gaps` arrived, and its reason.
        self.late_records: list[tuple[float, LatePayload]] = []
        self.close_time_s = math.inf

    def write_frame(self, frame: bytes) -> None:
        sequence, now_s = RECORD_HEADER.unpack_from(frame, RECORD_OFFSET)[3], self._get_time_s()
        self._advance_sequence(sequence, sequence)
        publish_time_s, payload = self._published[sequence]
        is_intact = frame.endswith(payload) and len(frame) == RECORD_OFFSET + RECORD_HEADER.size + len(payload)
        require(is_intact, "payload", lambda: f"frame {sequence} has changed")
        if self.frame_count:
            self.max_stall_s = max(self.max_stall_s, now_s - self.frame_time_s)
        self.max_delay_s = max(self.max_delay_s, now_s - publish_time_s)
        self.frame_time_s, self.frame_count = now_s, self.frame_count + 1
        self.frame_times_s.append((now_s, publish_time_s))

    def write_gap(self, gap: Gap, reason: str) -> None:
        self._advance_sequence(gap.first_sequence, gap.last_sequence)
        self.gaps.append(gap)
        self.gap_records.append((self._get_time_s(), reason))

    def write_keepalive(self) -> None:
        self.keepalive_count += 1

    def write_lateness(self, lateness: LatePayload) -> None:
        self.late_records.append((self._get_time_s(), lateness))

    def close(self, refusal: Refusal) -> None:
        self.refusal, self.close_time_s = refusal, self._get_time_s()

    def _advance_sequence(self, first: int, last: int) -> None:
        require(self.next_sequence in (None, first), "order", lambda: f"got {first}; expected {self.next_sequence}")
        self.next_sequence = last + 1


def assert_late_then_ended(sink: RecordingSink, reason: str = "capacity") -> None:
    """The stream gets a late record within 1 s of its first late frame, and an end without a gap within 10 s."""
    late_time_s = min(time_s for time_s, send_time_s in sink.frame_times_s if time_s - send_time_s > DELAY_BOUND_S)
    record_time_s, lateness = sink.late_records[0]
    assert lateness.is_late and record_time_s < late_time_s + 1
    assert (sink.gaps, sink.refusal and sink.refusal.reason) == ([], reason)
    assert sink.close_time_s < late_time_s + LATENESS_BOUND_S
