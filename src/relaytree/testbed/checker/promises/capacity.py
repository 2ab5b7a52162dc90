"""In every saved epoch, reservations fit the capacity of each trunk and the egress of each node."""

from collections import Counter
from collections.abc import Iterator

from relaytree.testbed.checker.observations import Observations
from relaytree.testbed.checker.timelines.epochs import LinkKey
from relaytree.testbed.checker.violations import Kind, Violation

_ROUNDING_KBPS = 1e-3


def check_capacities(observations: Observations) -> Iterator[Violation]:
    nodes, sites = observations.topology.nodes, observations.topology.sites
    capacities_mbps = {f"the egress of {node.name}": node.egress_mbps for node in nodes} | {
        f"trunk {sites[trunk.source_site].name}/{sites[trunk.target_site].name}": trunk.capacity_mbps
        for trunk in observations.topology.trunks
    }
    link_kbps: Counter[LinkKey] = Counter()
    resource_kbps: Counter[str] = Counter()
    for epoch in observations.epochs.saved_epochs:
        raised_resources = set()
        for (source, target), reserved_kbps in epoch.changed_links_kbps.items():
            increase_kbps = reserved_kbps - link_kbps[source, target]
            link_kbps[source, target] = reserved_kbps
            resources = [f"the egress of {nodes[source].name}"]
            if nodes[source].site != nodes[target].site:
                resources.append(f"trunk {sites[nodes[source].site].name}/{sites[nodes[target].site].name}")
            for resource in resources:
                resource_kbps[resource] += increase_kbps
                if increase_kbps > 0:
                    raised_resources.add(resource)
        for resource in sorted(raised_resources):
            capacity_mbps = capacities_mbps.get(resource, 0.0)
            if resource_kbps[resource] > capacity_mbps * 1000 + _ROUNDING_KBPS:
                yield Violation(
                    Kind.CAPACITY,
                    epoch.save_time_s,
                    f"epoch {epoch.number} reserves {resource_kbps[resource] / 1000:.3f} Mbit/s on {resource}; "
                    f"the capacity is {capacity_mbps:g} Mbit/s",
                    f"events/{epoch.event.process}.jsonl, epoch_saved {epoch.number}",
                )
