"""A node without a data plane, for `node.control.ControlClient`. It adopts epochs and reports what its owner sets."""

import random
import time
from collections.abc import Callable

from relaytree.model.node_plan import NodePlan, NodeUpdate
from relaytree.model.reports import NodeReport


class SimulatedNode:
    def __init__(self, plan: NodePlan, is_reachable: Callable[[int], bool] = lambda _node: True) -> None:
        self.plan = plan
        self.incarnation = random.getrandbits(63)
        self.adoption_times_s: dict[int, float] = {}  # Unix time by epoch.
        self.blocked_channels: list[int] = []
        self.suspected_sources: list[int] = []
        self.request_report: Callable[[], None] = lambda: None
        self._is_reachable = is_reachable
        self.viewer_counts: dict[int, int] = {}
        self._changed_viewer_counts: dict[int, int] = {}

    def set_viewer_count(self, channel: int, viewer_count: int) -> None:
        self.viewer_counts[channel] = self._changed_viewer_counts[channel] = viewer_count
        if not viewer_count:
            del self.viewer_counts[channel]

    def apply_update(self, update: NodeUpdate) -> None:
        if update.base_epoch is None:
            assert self.plan.epoch is None or update.epoch > self.plan.epoch
        else:
            assert update.base_epoch == self.plan.epoch
        self.plan.apply_update(update)
        self.adoption_times_s[update.epoch] = time.time()

    def create_report(self, is_snapshot: bool) -> NodeReport:
        assert self.plan.epoch is not None
        viewer_counts = dict(self.viewer_counts) if is_snapshot else self._changed_viewer_counts
        self._changed_viewer_counts = {}
        return NodeReport(
            self.plan.index,
            self.incarnation,
            self.plan.epoch,
            is_snapshot,
            viewer_counts,
            blocked_channels=self.blocked_channels,
            suspected_sources=self.suspected_sources,
        )

    def record_silent_site(self, site: int) -> None:
        pass

    def set_leader_contact(self, has_leader: bool) -> None:
        self.has_leader = has_leader

    def set_report_callback(self, callback: Callable[[], None]) -> None:
        self.request_report = callback

    def is_peer_refusing(self, node: int) -> bool:
        return False

    async def probe_peer(self, node: int, timeout_s: float) -> bool:
        return self._is_reachable(node)
