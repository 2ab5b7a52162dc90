"""The input of every check."""

from relaytree.testbed.checker.timelines.epochs import EpochTimeline
from relaytree.testbed.checker.timelines.faults import FaultTimeline
from relaytree.testbed.checker.timelines.operations import OperationTimeline
from relaytree.testbed.checker.timelines.publications import read_publications
from relaytree.testbed.checker.timelines.subscriptions import SubscriptionTimeline
from relaytree.testbed.history.run import RunHistory


class Observations:
    def __init__(self, history: RunHistory) -> None:
        self.history, self.manifest, self.topology = history, history.manifest, history.scenario.topology
        self.clock_offset_s = history.manifest.clock_offset_s
        self.faults = FaultTimeline(history)
        self.operations = OperationTimeline(history)
        self.subscriptions = SubscriptionTimeline(history)
        self.epochs = EpochTimeline(history)
        self.publications = read_publications(history)

    def format_time(self, unix_time_s: float) -> str:
        return f"t={unix_time_s - self.manifest.start_time_s:.3f} s"

    def format_link(self, source: int, target: int) -> str:
        return f"{self.topology.nodes[source].name} -> {self.topology.nodes[target].name}"
