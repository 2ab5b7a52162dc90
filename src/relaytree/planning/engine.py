"""The planner as a sans-I/O state machine. The live worker, `plan` and `simulate` all drive this class."""

from typing import Any

from numpy.typing import NDArray

from relaytree.model.directives import Directives
from relaytree.model.plan import Plan
from relaytree.model.reports import NodeReport
from relaytree.model.topology import Topology
from relaytree.planning.result import PlanResult
from relaytree.planning.settings import PlannerSettings


class PlanningEngine:
    """Turns reports and operator input into successive plans.

    Every plan that `compute_plan` returns is the base of the next one. If it cannot be saved, discard the engine and
    create another from the latest saved plan. `now_s` never decreases, and is on the scale of Unix time if the
    directives contain audience events. Input methods only record; all planning happens in `compute_plan`.
    """

    def __init__(self, saved_plan: Plan, settings: PlannerSettings | None = None) -> None:
        """Continue from `saved_plan`, which is `create_empty_plan(topology)` for a new cluster."""
        self.plan = saved_plan

    def handle_report(self, report: NodeReport) -> None:
        """Record a node's demand, blocked channels, acknowledgements, slow links, envelopes and drain request."""

    def update_demand(self, channels: NDArray[Any], edges: NDArray[Any], viewer_counts: NDArray[Any]) -> None:
        """Set the viewer count of each (channel, edge) pair; the last row of a pair wins."""

    def report_blocked(self, channels: NDArray[Any], edges: NDArray[Any]) -> None:
        """Record pairs with viewers that no parent admitted; the array form of `NodeReport.blocked_channels`."""

    def acknowledge_epoch(self, epoch: int, excess_kbps: dict[tuple[int, int], int] | None = None) -> None:
        """Record that every node adopted `epoch`; `excess_kbps` is `NodeReport.excess_kbps` by (source, target)."""

    def set_lost(self, nodes: frozenset[int], trunks: frozenset[tuple[int, int]]) -> None:
        """Replace the sets of lost nodes and lost (source_site, target_site) trunks. The caller decides what is lost."""

    def set_directives(self, directives: Directives) -> None:
        """Replace the operator's directives."""

    def set_topology(self, topology: Topology) -> None:
        """Replace the topology by one with the same site, node and channel indexes, and possibly more."""

    def register_origin(self, node: int, incarnation: int) -> None:
        """Make the next plan name `incarnation` in `origin_starts`, unless the current plan does."""

    def get_deadline_s(self) -> float:
        """Return the time at which `compute_plan` is next due; any input can move it. It may be -inf."""
        raise NotImplementedError

    def compute_plan(self, now_s: float) -> PlanResult | None:
        """Return the next epoch, or None if the deadline is in the future or nothing would change."""
        raise NotImplementedError


def compile_kernels() -> None:
    """Plan a tiny topology, so that numba has compiled or loaded every kernel before the first real plan."""
