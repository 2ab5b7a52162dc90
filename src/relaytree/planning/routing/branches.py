"""A compact list of every active branch, for the analyses that visit all trees."""

import numpy as np

from relaytree.planning.jit.prefetch import prefetch
from relaytree.planning.routing.admission import order_routes
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import ACTIVE, REQUESTED, Positions, Records, State, entry_kernel

BRANCH_DTYPE = np.dtype(
    [
        ("link", "i4"),
        ("node", "u2"),
        ("parent", "u2"),
        ("channel", "u2"),
        ("size", "u2"),  # Of the subtree, which consists of this row and the rows after it.
        ("is_requested", "?"),
        ("is_relay", "?"),  # The node has children, or receives the channel from another site.
        ("is_unprotected", "?"),
    ]
)


def list_branches(network: Network) -> Records:
    """Return the branches by channel, each tree in preorder."""
    offsets = np.append(0, np.cumsum(network.state.channels["branch_count"], dtype=np.int64))
    branches = np.zeros(offsets[-1], BRANCH_DTYPE)
    network.run_kernel(_write_branches, len(offsets) - 1, offsets, branches)
    return branches


@entry_kernel
def _write_branches(state: State, channels: Positions, offsets: Positions, branches: Records) -> None:
    work = state.node_work
    for channel_index in channels:
        count, origin = order_routes(state, channel_index, ACTIVE), state.channels[channel_index].origin
        for position in range(count):
            node = work[position].order
            work[node].slot_count = 1
            prefetch(state.link_indexes[state.parents[channel_index, node]], node)
        for position in range(count - 1, -1, -1):
            node = work[position].order
            work[state.parents[channel_index, node]].slot_count += work[node].slot_count
        # `slot_count` changes from the size of the subtree to the index of its next unwritten branch.
        work[origin].slot_count = offsets[channel_index]
        for position in range(count):
            node = work[position].order
            parent, size = state.parents[channel_index, node], work[node].slot_count
            parent_item = work[parent]
            branch = branches[parent_item.slot_count]
            branch.node, branch.parent, branch.channel, branch.size = node, parent, channel_index, size
            branch.is_relay = size > 1 or state.nodes[parent].site != state.nodes[node].site
            branch.link = state.link_indexes[parent, node]
            branch.is_requested = state.flags[channel_index, node] & REQUESTED != 0
            work[node].slot_count = parent_item.slot_count + 1
            parent_item.slot_count += size
