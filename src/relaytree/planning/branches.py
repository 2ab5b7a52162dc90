"""A compact list of every active branch, for the analyses that visit all trees."""

import numpy as np

from relaytree.planning.admission import order_routes
from relaytree.planning.state import REQUESTED, Records, State, entry_kernel

_BRANCH_DTYPE = np.dtype(
    [
        ("link", "i4"),
        ("node", "u2"),
        ("channel", "u2"),
        ("size", "u2"),  # Of the subtree, which consists of this row and the rows after it.
        ("is_requested", "?"),
        ("is_unprotected", "?"),
    ]
)


def list_branches(state: State) -> Records:
    """Return the branches by channel, each tree in preorder."""
    branches = np.zeros(state.channels["branch_count"].sum(), _BRANCH_DTYPE)
    _write_branches(state, branches)
    return branches


@entry_kernel
def _write_branches(state: State, branches: Records) -> None:
    work, end = state.node_work, 0
    for channel_index in range(len(state.channels)):
        count, origin = order_routes(state, channel_index, 0), state.channels[channel_index].origin
        for position in range(count):
            work[work[position].order].slot_count = 1
        for position in range(count - 1, -1, -1):
            node = work[position].order
            work[state.parents[channel_index, node]].slot_count += work[node].slot_count
        # `slot_count` changes from the size of the subtree to the index of its next unwritten branch.
        work[origin].slot_count, end = end, end + count
        for position in range(count):
            node = work[position].order
            parent_item, size = work[state.parents[channel_index, node]], work[node].slot_count
            branch = branches[parent_item.slot_count]
            branch.node, branch.channel, branch.size = node, channel_index, size
            branch.link = state.link_indexes[state.parents[channel_index, node], node]
            branch.is_requested = state.flags[channel_index, node] & REQUESTED != 0
            work[node].slot_count = parent_item.slot_count + 1
            parent_item.slot_count += size
