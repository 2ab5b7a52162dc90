"""In every saved epoch, reservations fit the capacity of each trunk and the egress of each node, and are billed."""

import math
from collections import Counter, defaultdict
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


def check_bills(observations: Observations) -> Iterator[Violation]:
    """Price the reservations and leases without the planner's code, whose errors would otherwise confirm themselves."""
    topology = observations.topology
    prices_per_mbps = {(index, index): site.local_price_per_mbps for index, site in enumerate(topology.sites)}
    prices_per_mbps |= {(trunk.source_site, trunk.target_site): trunk.price_per_mbps for trunk in topology.trunks}
    site_indexes = {site.name: index for index, site in enumerate(topology.sites)}
    for bill in observations.manifest.reported_bills:
        link_kbps: dict[LinkKey, int] = {}
        leases: tuple[tuple[str, str, float], ...] = ()
        for epoch in observations.epochs.saved_epochs:
            if epoch.number <= bill.epoch:
                link_kbps |= epoch.changed_links_kbps
                leases = leases if epoch.event.leases is None else epoch.event.leases
        billed_kbps = defaultdict[tuple[int, int], float](float)  # By source and target site.
        for (source, target), reserved_kbps in link_kbps.items():
            billed_kbps[topology.nodes[source].site, topology.nodes[target].site] += reserved_kbps
        for source_name, target_name, leased_kbps in leases:
            sites = site_indexes.get(source_name, -1), site_indexes.get(target_name, -1)
            billed_kbps[sites] = max(billed_kbps[sites], leased_kbps)
        expected_total = sum(kbps / 1000 * prices_per_mbps.get(sites, 0.0) for sites, kbps in billed_kbps.items())
        if not math.isclose(bill.total, expected_total, rel_tol=1e-6):
            message = f"the bill of epoch {bill.epoch} is {bill.total:.4f}; expected {expected_total:.4f}"
            yield Violation(Kind.CAPACITY, observations.manifest.end_time_s, message, "run.json")
