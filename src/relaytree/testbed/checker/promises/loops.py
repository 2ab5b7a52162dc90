"""The union of a channel's active subscriptions is acyclic at every instant."""

from collections import defaultdict
from collections.abc import Iterator

from relaytree.testbed.checker.observations import Observations
from relaytree.testbed.checker.timelines.subscriptions import Subscription
from relaytree.testbed.checker.violations import Kind, Violation


def check_loops(observations: Observations) -> Iterator[Violation]:
    """Replay the grants in time order; only a grant can close a cycle."""
    active_by_child: dict[tuple[int, int], list[Subscription]] = defaultdict(list)
    for grant in observations.subscriptions.subscriptions:
        # A subscription is certainly active at the grant only if it was closed more than the clock offset later.
        time_s = grant.grant_time_s + observations.clock_offset_s
        if grant.close_time_s <= time_s:
            continue
        paths, visited_nodes = [[grant.parent]], set()
        while paths:
            path = paths.pop()
            if path[0] == grant.child:
                names = [observations.topology.nodes[node].name for node in (*path, grant.child)]
                message = f"{observations.topology.channels[grant.channel].name} has the loop {' -> '.join(names)}"
                evidence = f"events/{names[-2]}.jsonl, subscription_granted to {names[-1]}"
                yield Violation(Kind.LOOP, grant.grant_time_s, message, evidence)
                break
            if path[0] not in visited_nodes:
                visited_nodes.add(path[0])
                active = active_by_child[grant.channel, path[0]]
                active[:] = [each for each in active if each.close_time_s > time_s]
                paths.extend([each.parent, *path] for each in active)
        active_by_child[grant.channel, grant.child].append(grant)
