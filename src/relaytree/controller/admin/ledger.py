"""The bill's history. It is a function of the saved epochs alone, so every replica and every backup has the same.

An epoch's reservations are charged until the next epoch. That duration comes from the leader's monotonic clock, and its
date from the wall clock. Amounts are integrals over time: a monthly cost times seconds. The history outlives the
compacted entries, at a resolution that keeps its size bounded. A later entry can move part of a charge to the
epoch before (see `late_epochs`). A charge is *estimated* if its duration or the reservations in force are uncertain.
"""

from collections.abc import Iterator
from dataclasses import dataclass, field
from datetime import UTC, datetime
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from relaytree.controller.admin.usage_history import DAY_S, SavedUsage, UsageHistory
from relaytree.model.plan import LINK_DTYPE, Plan, Table, compute_pair_keys, compute_table_keys, find_keys
from relaytree.model.plan_delta import select_rows
from relaytree.model.topology import Topology
from relaytree.planning.bill import LOCAL, LinkPricing

INTERVAL_S = 60
MAX_INTERVAL_COUNT = 35 * 24 * 60
MAX_MONTH_COUNT = 3
MAX_STORED_MONTH_COUNT = 24  # With those that only a wrong wall clock has charged.

LINK_USAGE_DTYPE = np.dtype([("source", "<u2"), ("target", "<u2"), ("kbps_s", "<f8"), ("cost_s", "<f8")])
# `source` and `target` are sites. The cost is that of the part of the lease that no link reserves.
LEASE_RATE_DTYPE = np.dtype([("source", "<u2"), ("target", "<u2"), ("leased_kbps", "<f8"), ("unused_cost", "<f8")])
TRUNK_PEAK_DTYPE = np.dtype([("source_site", "<u2"), ("target_site", "<u2"), ("peak_kbps", "<f8")])
_COST_FIELDS = [("duration_s", "<f8"), ("costs_s", "<f8", LOCAL + 1)]  # The costs are by planning.bill's categories.
INTERVAL_DTYPE = np.dtype(
    [("start_s", "<i8"), ("first_epoch", "<u8"), ("last_epoch", "<u8"), *_COST_FIELDS, ("estimated_duration_s", "<f8")]
)
_VERSION_1_INTERVAL_DTYPE = np.dtype([("start_s", "<i8"), ("first_epoch", "<u4"), ("last_epoch", "<u4"), *_COST_FIELDS])
_VERSION = 2


class Rates(NamedTuple):
    """The monthly costs of one epoch."""

    epoch: int
    links: bytes  # `Plan.links`.
    link_costs: bytes  # float64 by row of `links`.
    category_costs: list[float]
    channel_shares: bytes  # `Ledger.channel_shares`.
    leases: bytes = b""  # LEASE_RATE_DTYPE.


class Charge(NamedTuple):
    start_time_s: float  # Unix time.
    end_time_s: float
    rates: Rates
    is_estimated: bool


class Correction(NamedTuple):
    """The period of `refund` is charged at `rates` instead."""

    refund: Charge
    rates: Rates
    is_estimated: bool


@dataclass
class Month:
    duration_s: float = 0.0
    links: Table = field(default_factory=lambda: np.empty(0, LINK_USAGE_DTYPE))
    channel_costs_s: NDArray[np.float64] = field(default_factory=lambda: np.empty(0))
    trunk_peaks: Table = field(default_factory=lambda: np.empty(0, TRUNK_PEAK_DTYPE))
    estimated_duration_s: float = 0.0
    leases: Table = field(default_factory=lambda: np.empty(0, LINK_USAGE_DTYPE))  # The integrals of `Rates.leases`.

    def sum_costs_s(self) -> float:
        return float(self.links["cost_s"].sum() + self.leases["cost_s"].sum())


class _EncodedLedger(msgspec.Struct, frozen=True, array_like=True):
    time_s: float | None
    channel_shares: bytes
    intervals: bytes
    months: dict[str, tuple[float, bytes, bytes]]
    trunk_peaks: dict[str, bytes] = {}  # By month.
    version: int = 1
    estimated_durations_s: dict[str, float] = {}  # By month.
    corrected_epoch: int = 0
    leases: dict[str, bytes] = {}  # By month.
    usage: SavedUsage = SavedUsage()


class Ledger:
    def __init__(self) -> None:
        self.time_s: float | None = None  # The Unix time at which the last charge ended.
        self.channel_shares: NDArray[np.float32] = np.empty(0, np.float32)  # Of the bill, by channel.
        self.intervals: NDArray[Any] = np.empty(0, INTERVAL_DTYPE)
        self.months: dict[str, Month] = {}  # By YYYY-MM in UTC, in the order of their last charge.
        self.corrected_epoch = 0  # Of the latest refund.
        self.usage = UsageHistory()
        self._pricing: tuple[object, LinkPricing] | None = None

    def charge_until(
        self, time_s: float, plan: Plan | None, elapsed_s: float | None = None, is_estimated: bool = False
    ) -> Charge | None:
        """Charge the reservations of `plan` for the `elapsed_s` before `time_s`.

        Without `elapsed_s`, as after a restore, charge the time since the previous call, if it is positive.
        """
        if elapsed_s is not None:
            self.time_s = time_s - elapsed_s
        if plan is None or self.time_s is None:
            self.time_s = time_s
            return None
        if self._pricing is None or self._pricing[0] is not plan.topology:
            self._pricing = plan.topology, LinkPricing(plan.topology)
        sources, targets, pricing = plan.links["source"], plan.links["target"], self._pricing[1]
        costs = pricing.compute_costs(sources, targets, plan.links["reserved_kbps"])
        unused_costs = pricing.compute_unused_costs(plan.links, plan.leases)
        leases = plan.leases.astype(LEASE_RATE_DTYPE)
        leases["unused_cost"] = unused_costs.sum(axis=1)
        rates = Rates(
            plan.epoch,
            plan.links.tobytes(),
            costs.astype(np.float64).tobytes(),
            (pricing.sum_by_category(sources, targets, costs) + unused_costs.sum(axis=0)).tolist(),
            self.channel_shares.tobytes(),
            leases.tobytes(),
        )
        charge = Charge(self.time_s, max(time_s, self.time_s), rates, is_estimated or elapsed_s is None)
        trunks, trunk_kbps = _sum_by_sites(plan.links, pricing.node_sites)
        # A long duration from wall clocks may be a wrong date, whose samples would displace the real ones.
        if elapsed_s is not None or charge.end_time_s - charge.start_time_s <= DAY_S:
            is_trunk = trunks >> 16 != trunks & 0xFFFF
            self.usage.record_reservations(
                charge.start_time_s, charge.end_time_s, trunks[is_trunk], trunk_kbps[is_trunk]
            )
        for name, _ in _split_by_month(charge):
            month = self.months[name] = self.months.pop(name, Month())
            added_channel_count = len(plan.topology.channels) - len(month.channel_costs_s)
            month.channel_costs_s = np.pad(month.channel_costs_s, (0, added_channel_count))
            month.trunk_peaks, rows = _insert_missing_rows(month.trunk_peaks, trunks)
            month.trunk_peaks["peak_kbps"][rows] = np.maximum(month.trunk_peaks["peak_kbps"][rows], trunk_kbps)
        self._add_charge(charge, 1)
        self.time_s = charge.end_time_s
        expired_names = set(filter(self._is_expired, list(self.months)[:-MAX_MONTH_COUNT]))
        names = [name for name in self.months if name not in expired_names]
        self.months = {name: self.months[name] for name in names[-MAX_STORED_MONTH_COUNT:]}
        return charge

    def apply_correction(self, correction: Correction, topology: Topology) -> None:
        """`topology` has the nodes of both epochs of `correction`."""
        refund = correction.refund
        if refund.rates.epoch > self.corrected_epoch:  # Successive entries may have the same correction.
            self.corrected_epoch = refund.rates.epoch
            self._add_charge(refund, -1)
            self._add_charge(refund._replace(rates=correction.rates, is_estimated=correction.is_estimated), 1)
            node_sites = np.array([node.site for node in topology.nodes], np.intp)
            for rates, sign in ((refund.rates, -1), (correction.rates, 1)):
                trunks, trunk_kbps = _sum_by_sites(np.frombuffer(rates.links, LINK_DTYPE), node_sites)
                is_trunk = trunks >> 16 != trunks & 0xFFFF
                self.usage.correct_reservations(
                    refund.start_time_s, refund.end_time_s, trunks[is_trunk], sign * trunk_kbps[is_trunk]
                )

    def encode(self) -> bytes:
        months = {
            name: (month.duration_s, month.links.tobytes(), month.channel_costs_s.tobytes())
            for name, month in self.months.items()
        }
        peaks = {name: month.trunk_peaks.tobytes() for name, month in self.months.items()}
        durations_s = {name: month.estimated_duration_s for name, month in self.months.items()}
        encoded = _EncodedLedger(
            self.time_s,
            self.channel_shares.tobytes(),
            self.intervals.tobytes(),
            months,
            peaks,
            _VERSION,
            durations_s,
            self.corrected_epoch,
            {name: month.leases.tobytes() for name, month in self.months.items()},
            self.usage.create_saved_usage(),
        )
        return msgspec.msgpack.encode(encoded)

    @classmethod
    def decode(cls, data: bytes) -> "Ledger":
        encoded, ledger = msgspec.msgpack.decode(data, type=_EncodedLedger), cls()
        ledger.time_s, ledger.channel_shares = encoded.time_s, np.frombuffer(encoded.channel_shares, np.float32)
        intervals = np.frombuffer(
            encoded.intervals, INTERVAL_DTYPE if encoded.version > 1 else _VERSION_1_INTERVAL_DTYPE
        )
        ledger.intervals, ledger.corrected_epoch = np.zeros(len(intervals), INTERVAL_DTYPE), encoded.corrected_epoch
        ledger.intervals[list(intervals.dtype.names or ())] = intervals
        ledger.months = {
            name: Month(duration_s, np.frombuffer(links, LINK_USAGE_DTYPE).copy(), np.frombuffer(costs_s).copy())
            for name, (duration_s, links, costs_s) in encoded.months.items()
        }
        for name, peaks in encoded.trunk_peaks.items():
            ledger.months[name].trunk_peaks = np.frombuffer(peaks, TRUNK_PEAK_DTYPE).copy()
        for name, duration_s in encoded.estimated_durations_s.items():
            ledger.months[name].estimated_duration_s = duration_s
        for name, leases in encoded.leases.items():
            ledger.months[name].leases = np.frombuffer(leases, LINK_USAGE_DTYPE).copy()
        ledger.usage = UsageHistory(encoded.usage)
        return ledger

    def _is_expired(self, name: str) -> bool:
        """The age of the month `name` is the time charged to later ones, which no step of the wall clock increases."""
        next_month = np.datetime64(name) + 1
        start, end = np.array([next_month, next_month + MAX_MONTH_COUNT - 1]).astype("datetime64[s]")
        age_s = sum(month.duration_s for other_name, month in self.months.items() if other_name > name)
        return bool(age_s > (end - start) / np.timedelta64(1, "s"))

    def _add_charge(self, charge: Charge, sign: int) -> None:
        if charge.end_time_s > charge.start_time_s:
            self._charge_intervals(charge, sign)
        for name, duration_s in _split_by_month(charge):
            if name in self.months:  # A refund may be older than every stored month.
                _charge_month(self.months[name], sign * duration_s, charge)

    def _charge_intervals(self, charge: Charge, sign: int) -> None:
        start_s, end_s, epoch = charge.start_time_s, charge.end_time_s, charge.rates.epoch
        last_number = int(end_s // INTERVAL_S)
        numbers = np.arange(max(int(start_s // INTERVAL_S), last_number - MAX_INTERVAL_COUNT), last_number + 1)
        rows = np.zeros(len(numbers), INTERVAL_DTYPE)
        rows["start_s"], rows["first_epoch"], rows["last_epoch"] = numbers * INTERVAL_S, epoch, epoch
        rows["duration_s"] = np.minimum(rows["start_s"] + INTERVAL_S, end_s) - np.maximum(rows["start_s"], start_s)
        rows = rows[rows["duration_s"] > 0]
        rows["duration_s"] *= sign
        rows["costs_s"] = rows["duration_s"][:, None] * charge.rates.category_costs
        rows["estimated_duration_s"] = rows["duration_s"] * charge.is_estimated
        positions = np.searchsorted(self.intervals["start_s"], rows["start_s"])
        is_known = positions < np.searchsorted(self.intervals["start_s"], rows["start_s"], "right")
        np.minimum.at(self.intervals["first_epoch"], positions[is_known], np.uint64(epoch))
        np.maximum.at(self.intervals["last_epoch"], positions[is_known], np.uint64(epoch))
        for column in ("duration_s", "costs_s", "estimated_duration_s"):
            self.intervals[column][positions[is_known]] += rows[column][is_known]
        if not is_known.all():
            self.intervals = np.insert(self.intervals, positions[~is_known], rows[~is_known])[-MAX_INTERVAL_COUNT:]


def _split_by_month(charge: Charge) -> Iterator[tuple[str, float]]:
    """Yield the name of each month that `charge` covers, and its seconds in that month."""
    time_s = charge.start_time_s
    while time_s < charge.end_time_s:
        start = datetime.fromtimestamp(time_s, UTC)
        next_month = datetime(start.year + start.month // 12, start.month % 12 + 1, 1, tzinfo=UTC)
        end_s = min(charge.end_time_s, next_month.timestamp())
        yield f"{start:%Y-%m}", end_s - time_s
        time_s = end_s


def _charge_month(month: Month, duration_s: float, charge: Charge) -> None:
    links, costs = np.frombuffer(charge.rates.links, LINK_DTYPE), np.frombuffer(charge.rates.link_costs)
    channel_shares = np.frombuffer(charge.rates.channel_shares, np.float32)
    month.links, positions = _insert_missing_rows(month.links, compute_table_keys(links))
    month.duration_s += duration_s
    month.estimated_duration_s += duration_s * charge.is_estimated
    month.links["kbps_s"][positions] += links["reserved_kbps"] * float(duration_s)
    month.links["cost_s"][positions] += costs * duration_s
    month.channel_costs_s[: len(channel_shares)] += channel_shares * (costs.sum() * duration_s)
    leases = np.frombuffer(charge.rates.leases, LEASE_RATE_DTYPE)
    month.leases, positions = _insert_missing_rows(month.leases, compute_table_keys(leases))
    month.leases["kbps_s"][positions] += leases["leased_kbps"] * duration_s
    month.leases["cost_s"][positions] += leases["unused_cost"] * duration_s


def _sum_by_sites(links: Table, node_sites: NDArray[np.intp]) -> tuple[NDArray[np.uint32], NDArray[Any]]:
    """Return the sorted keys of the pairs of sites that have a reservation, and the sums of those reservations."""
    site_count = int(node_sites.max(initial=0)) + 1
    cells = node_sites[links["source"]] * site_count + node_sites[links["target"]]
    rates_kbps = np.bincount(cells, links["reserved_kbps"])
    cells = np.flatnonzero(rates_kbps)
    return compute_pair_keys(*np.divmod(cells, site_count)), rates_kbps[cells]


def _insert_missing_rows(table: Table, keys: NDArray[np.uint32]) -> tuple[Table, NDArray[np.intp]]:
    """Return `table` with a row for each of the sorted `keys`, and the positions of those rows."""
    positions, is_known = find_keys(compute_table_keys(table), keys)
    if is_known.all():
        return table, positions
    new_rows, _ = select_rows(table[:0], keys[~is_known])
    return np.insert(table, positions[~is_known], new_rows), positions + np.cumsum(~is_known) - ~is_known
