"""Leaves the repairs below a silent site to the planner. See journal/site-loss-repair.md.

No spare is reserved for the loss of a site. Each pair below it would ask its standby and every fallback in vain, which
takes the CPU time that the planned repair requires. So after a frontend's notice, only a new primary parent is asked.

a channel waits for the plan if                     until
its lost parent is in a site that a notice names    the notice expires, unless an epoch has named another primary parent
its parent waits for the plan                       the parent reports another state

A failed request, a plan without a route, or `REPAIR_DURATION_S` ends either wait, and the usual repair begins.
"""

import math

from relaytree.node.core.state import Channel, NodeState
from relaytree.node.core.wire import PathState
from relaytree.node.timing import REPAIR_DURATION_S


def get_notice_end_s(node: NodeState, source: int) -> float:
    """Return when the latest notice of the silence of the site of `source` expires."""
    nodes, end_times_s = node.plan.directory.nodes, node.site_notice_end_times_s
    return end_times_s.get(nodes[source].site, -math.inf) if end_times_s and source < len(nodes) else -math.inf


def compute_wait_end_s(node: NodeState, channel: Channel) -> float:
    """Return until when `channel`, which has no healthy upstream, waits for the plan. The time may have passed."""
    route = channel.route
    has_failed = route.tried_parents or route.is_blocked or route.overload is not None
    if route.loss_time_s is None or has_failed or route.parents[0] not in node.incoming_links:
        return -math.inf
    end_s = route.loss_time_s + REPAIR_DURATION_S
    if route.active is not None and route.active.path_state is PathState.AWAITING_PLAN:
        return end_s
    notice_end_s = get_notice_end_s(node, route.last_parent)
    is_rerouted = route.loss_time_s < notice_end_s and route.parents[0] != route.last_parent
    return end_s if is_rerouted else min(end_s, notice_end_s)
