"""The successor's side of a canceled handover. See journal/B5-interrupted-handover.md.

An origin that has reported its final sequence number may publish again only if no other origin will continue from that
number. A *fence* is that promise: an assignment with the number then counts as a failover.
"""

from relaytree.model.node_plan import NodePlan, NodeUpdate
from relaytree.model.origin_assignment import HandoverCancellation, OriginAssignment


class HandoverFences:
    def __init__(self, plan: NodePlan) -> None:
        self._plan, self._epoch = plan, 0
        self._sequences: dict[int, int] = {}  # By channel: the highest fenced final sequence number.
        self._assignments: dict[int, OriginAssignment] = {}  # Of the channels that name this node as an origin.
        # The channels in a handover that may have been canceled without a request to this process.
        self._unverified_channels: set[int] = set()

    def is_fenced(self, index: int, final_sequence: int) -> bool:
        return final_sequence <= self._sequences.get(index, 0)

    def add_fence(self, cancellation: HandoverCancellation) -> bool:
        """Return False if this node may have continued from `cancellation.final_sequence` already."""
        assignment = self._assignments.get(cancellation.channel)
        if assignment is None or assignment.epoch >= cancellation.handover_epoch:
            return False
        self._raise_fence(cancellation.channel, cancellation.final_sequence)
        return True

    def handle_epoch(self, update: NodeUpdate) -> None:
        """Requests go to the origins of a handover's first epoch, so a process that may not have been one fences it."""
        plan, channels, has_directory = self._plan, self._plan.directory.channels, update.directory is not None
        previous_epoch, self._epoch = self._epoch, update.epoch
        if plan.directory.nodes[plan.index].role != "origin":
            return
        for index in range(len(channels)) if has_directory else update.origin_assignments:
            old, new = self._assignments.pop(index, None), plan.get_assignment(index)
            if is_named := plan.index in (channels[index].origin, channels[index].backup_origin):
                self._assignments[index] = new
            if old is not None and (old.epoch, old.handover_epoch) == (new.epoch, new.handover_epoch):
                continue
            is_added, may_have_missed_apply = is_named and old is None, has_directory and new.epoch > previous_epoch + 1
            if is_added or may_have_missed_apply or index in self._unverified_channels:
                self._raise_fence(index, new.last_sequence if new.node == plan.index else 0)
            if not new.handover_epoch:
                self._unverified_channels.discard(index)
            elif is_added or (has_directory and new.handover_epoch < update.epoch):
                self._unverified_channels.add(index)

    def _raise_fence(self, index: int, final_sequence: int) -> None:
        self._sequences[index] = max(final_sequence, self._sequences.get(index, 0))
