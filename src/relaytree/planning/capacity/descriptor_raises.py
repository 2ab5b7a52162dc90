"""A descriptor rises in an epoch only after its links have their reservations. See journal/descriptor-raises.md.

On a full trunk or egress, the raise of a reservation waits for another link's release. Meanwhile the origin must keep
policing the channel to the earlier descriptor, or it could delay the other channels of its links.
"""

import numpy as np
from msgspec.structs import astuple
from numpy.typing import NDArray

from relaytree.model.node_plan import NO_NODE
from relaytree.model.plan import Plan, Table, compute_parents, compute_table_keys
from relaytree.model.sizing import Descriptor
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import NO_LINK, UNUSABLE


class DescriptorRaises:
    def __init__(self) -> None:
        # By channel whose descriptor is withheld: the resources that it waits for. It may have been moved off them.
        self._awaited_resources: dict[int, NDArray[np.intp]] = {}

    def select_descriptors(
        self, network: Network, adopted: dict[int, Descriptor], old_plan: Plan, refusals: Table
    ) -> dict[int, Descriptor]:
        """Return `Plan.descriptors` of the epoch after `old_plan`. Call it after that epoch's `issue_reservations`.

        A withheld descriptor keeps the lower of each field's two values, so that its falls free capacity at once.
        """
        old_resources, self._awaited_resources = self._awaited_resources, {}
        if adopted is old_plan.descriptors or old_plan.topology is not network.topology:
            return adopted
        if not (is_waiting := _find_waiting_resources(network)).any():
            return adopted
        # An edge ends a stream that has outgrown its path if the refusal and the descriptor arrive together.
        is_new = ~np.isin(compute_table_keys(refusals), compute_table_keys(old_plan.refusals))
        changed_channels = [channel for channel, _ in adopted.items() - old_plan.descriptors.items()]
        channels = np.setdiff1d(np.array(changed_channels, np.intp), refusals["channel"][is_new])
        routes = np.stack([compute_parents(old_plan, channels), network.copy_active_routes(channels)], axis=1)
        withheld: dict[int, Descriptor] = {}
        for channel, parents in zip(channels.tolist(), routes, strict=True):
            resources = np.union1d(_list_resources(network, parents), old_resources.get(channel, channels[:0]))
            if is_waiting[resources].any():
                self._awaited_resources[channel] = resources[is_waiting[resources]]
                fields = astuple(adopted[channel]), astuple(old_plan.get_descriptor(channel))
                withheld[channel] = Descriptor(*map(min, *fields))
        return adopted | withheld if withheld else adopted


def _find_waiting_resources(network: Network) -> NDArray[np.bool_]:
    """Return whether a link of each egress, and then of each hop, has a lower reservation than it requires."""
    nodes, hops, links = network.state.nodes, network.state.hops, network.links
    ledger = network.state.ledger[: len(links)]
    links = links[np.maximum(links["required_kbps"], ledger["excess_kbps"]) > ledger["reserved_kbps"]]
    is_usable = nodes["rank"] < UNUSABLE
    links = links[is_usable[links["source"]] & is_usable[links["target"]] & hops["is_usable"][links["hop"]]]
    is_waiting = np.zeros(len(nodes) + len(hops), np.bool_)
    is_waiting[links["source"]] = is_waiting[len(nodes) + links["hop"]] = True
    return is_waiting


def _list_resources(network: Network, parents: NDArray[np.uint16]) -> NDArray[np.intp]:
    """Return the egresses and hops of the routes in `parents`, which is indexed by [route, node]."""
    rows, nodes = np.nonzero(parents != NO_NODE)
    indexes = network.state.link_indexes[parents[rows, nodes], nodes]
    links = network.links[indexes[indexes != NO_LINK]]
    return np.append(links["source"], len(network.state.nodes) + links["hop"]).astype(np.intp)
