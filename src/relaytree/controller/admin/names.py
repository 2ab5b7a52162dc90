"""Conversion between the names that operators use and the indexes of a topology."""

from collections.abc import Iterable, Sequence

from relaytree.model.errors import InputError
from relaytree.model.topology import Channel, Node, Topology

MAX_LISTED_NAME_COUNT = 5


def find_site(topology: Topology, name: str) -> int:
    for index, site in enumerate(topology.sites):
        if site.name == name:
            return index
    raise InputError(f"site {name!r} is not in the topology")


def find_channel(topology: Topology, name: str) -> int:
    return _find_present("channel", topology.channels, name)


def find_node(topology: Topology, name: str) -> int:
    return _find_present("node", topology.nodes, name)


def find_edge(topology: Topology, name: str) -> int:
    index = find_node(topology, name)
    if topology.nodes[index].role != "edge":
        raise InputError(f"node {name!r} has role {topology.nodes[index].role!r}; expected an edge")
    return index


def find_site_edges(topology: Topology, name: str) -> list[int]:
    site = find_site(topology, name)
    if edges := [edge for edge in list_edges(topology) if topology.nodes[edge].site == site]:
        return edges
    raise InputError(f"site {name!r} has no edge")


def find_trunks(topology: Topology, name: str) -> list[tuple[int, int]]:
    """Return the existing directions of the trunk `SITE_A/SITE_B`. A site's name may itself contain a slash."""
    pairs = {trunk.sites for trunk in topology.trunks}
    if trunks := [pair for pair in pairs if name in (topology.format_trunk(pair), topology.format_trunk(pair[::-1]))]:
        return sorted(trunks)
    raise InputError(f"trunk {name!r} is not in the topology; expected SITE_A/SITE_B")


def list_edges(topology: Topology) -> list[int]:
    return [index for index, node in enumerate(topology.nodes) if node.role == "edge" and not node.is_removed]


def format_name_list(names: Iterable[str]) -> str:
    """Return the first distinct names in sorted order, and the number of the others."""
    sorted_names = sorted(set(names))
    omitted_count = len(sorted_names) - MAX_LISTED_NAME_COUNT
    return ", ".join(sorted_names[:MAX_LISTED_NAME_COUNT]) + (f" and {omitted_count} more" if omitted_count > 0 else "")


def _find_present(kind: str, items: Sequence[Node | Channel], name: str) -> int:
    for index, item in enumerate(items):
        if item.name == name and not item.is_removed:
            return index
    raise InputError(f"{kind} {name!r} is not in the topology")
