"""A topology with its demand and faults."""

from dataclasses import dataclass
from typing import Any, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from relaytree.model.topology import Topology

DEMAND_DTYPE = np.dtype([("time_s", "f8"), ("channel", "i4"), ("edge", "i4"), ("viewers", "i4")])

FaultAction = Literal["kill", "kill_wipe", "kill_rollback", "pause", "isolate", "cut", "slow", "throttle"]
SLOWDOWN_ACTIONS = ("slow", "throttle")
# The period of a Linux CPU quota.
DEFAULT_SLOW_PERIOD_S = 0.1

OperationAction = Literal["drain", "terminate", "set_price", "swap_origins", "event", "stall"]


class Fault(msgspec.Struct, frozen=True):
    time_s: float
    action: FaultAction
    target: str  # As in faults.csv, such as "node:chicago-001".
    duration_s: float | None  # None: never undone.
    level: float | None = None  # For SLOWDOWN_ACTIONS: the share of the time, or of the traffic, that remains.
    period_s: float | None = None  # For `slow`: the target stops once in each period. None: the default period.


class Operation(msgspec.Struct, frozen=True):
    """A row of operations.csv: something that an operator or a publisher does, and that is no failure."""

    time_s: float
    action: OperationAction
    target: str
    duration_s: float | None  # None: never undone.
    value: float | None = None  # The price of `set_price`, or the viewer count of `event`.


@dataclass(frozen=True, eq=False)
class Scenario:
    topology: Topology
    demand: NDArray[Any]  # DEMAND_DTYPE, sorted by time_s; `edge` is a node index.
    faults: tuple[Fault, ...] = ()
    operations: tuple[Operation, ...] = ()
    name: str = ""  # For reports.

    @property
    def duration_s(self) -> float:
        """The time of the last demand row, or of the end of the last fault or operation."""
        end_times_s = [fault.time_s + (fault.duration_s or 0) for fault in self.faults]
        end_times_s += [operation.time_s + (operation.duration_s or 0) for operation in self.operations]
        return float(max([0.0, *self.demand["time_s"][-1:], *end_times_s]))

    def list_stalls_s(self, channel: int) -> list[tuple[float, float]]:
        """Return the start and end time of each stall of the channel's publishers, in order."""
        return sorted(
            (operation.time_s, operation.time_s + (operation.duration_s or 0))
            for operation in self.operations
            if (operation.action, operation.target) == ("stall", f"channel:{self.topology.channels[channel].name}")
        )

    def get_demand_at(self, time_s: float) -> NDArray[Any]:
        """Return the latest row of each (channel, edge) pair that has viewers at `time_s`, sorted by pair."""
        rows = self.demand[: np.searchsorted(self.demand["time_s"], time_s, side="right")]
        keys = rows["channel"].astype(np.int64) * len(self.topology.nodes) + rows["edge"]
        latest_rows: NDArray[Any] = rows[find_last_rows(keys)]
        return latest_rows[latest_rows["viewers"] > 0]


def find_last_rows(keys: NDArray[Any]) -> NDArray[np.intp]:
    """Return the index of the last occurrence of each distinct key, in the order of the keys."""
    return len(keys) - 1 - np.unique(keys[::-1], return_index=True)[1]
