"""The owner of the planner's arrays: it creates them from a topology, and grows and compacts the link table."""

from collections.abc import Callable, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.model.admission import TYPICAL_QUEUE_DELAY_MS
from relaytree.model.node_plan import NO_NODE
from relaytree.model.plan import Table, sort_distinct
from relaytree.model.sizing import LOAD_FIELDS, Descriptor, compute_channel_load, compute_declared_descriptor
from relaytree.model.topology import Topology
from relaytree.planning.cpu_model import (
    IDLE_SCHEDULING_DELAY_MS,
    RECEIVE_DELAY_MS,
    compute_input_cores,
    compute_preferred_outputs_kbps,
    compute_scheduling_delays_ms,
)
from relaytree.planning.jit.parallel import MAX_THREAD_COUNT, count_threads, create_filled_array, run_threads
from relaytree.planning.tables import state as layout
from relaytree.planning.tables.links import compute_hop_delay_ms, find_channels_on_links
from relaytree.planning.tables.state import (
    ACTIVE,
    LINK_COUNT,
    NO_INDEX,
    NO_LINK,
    OVERLAP_COUNT,
    UNUSABLE,
    Records,
    State,
)
from relaytree.planning.tariffs import Tariffs

_ORIGIN_COPY_UTILIZATION = 0.7
_INITIAL_LINKS_PER_NODE = 160  # Unused rows take no physical memory, but growing the tables delays an epoch.
_MIN_ROUTES_PER_THREAD = 30_000  # Channels times nodes.
_LINK_TABLES = ("links", "headrooms", "ledger")
_LOAD_TABLES = ("nodes", "hops", "counters", "node_work", "exposures_kbps", "exposure_norms", "local_rates_kbps")
_CHANNEL_TABLES = ("channels", "parents", "flags", "backup_sources", "route_states")

Snapshot = dict[str, tuple[Any, NDArray[Any]]]  # By field of `State`: the index of some rows, and their values.


def _create_nodes(topology: Topology) -> Records:
    nodes = np.zeros(len(topology.nodes), layout.NODE_DTYPE)
    nodes["egress_kbps"] = np.floor([node.egress_mbps * 1000 for node in topology.nodes])
    nodes["site"] = [node.site for node in topology.nodes]
    nodes["is_edge"] = [node.role == "edge" for node in topology.nodes]
    nodes["scheduling_ms"] = IDLE_SCHEDULING_DELAY_MS + _compute_receive_delays_ms(nodes)
    nodes["local_backup"] = nodes["join_relay"] = NO_NODE
    return nodes


def _compute_receive_delays_ms(nodes: Records) -> NDArray[np.float64]:
    """Delays depend on sites only, so an origin in a site with edges gets theirs."""
    return np.where(np.isin(nodes["site"], nodes["site"][nodes["is_edge"]]), RECEIVE_DELAY_MS, 0.0)


def _create_hops(topology: Topology) -> Records:
    trunk_count, site_count = len(topology.trunks), len(topology.sites)
    hops = np.zeros(trunk_count + site_count + 1, layout.HOP_DTYPE)
    trunks, local_hops = hops[:trunk_count], hops[trunk_count:-1]
    hops["capacity_kbps"] = np.inf
    for field in ("source_site", "target_site", "delay_ms"):
        trunks[field] = [getattr(trunk, field) for trunk in topology.trunks]
    trunks["price"] = [trunk.price_per_mbps for trunk in topology.trunks]
    trunks["capacity_kbps"] = np.floor([trunk.capacity_mbps * 1000 for trunk in topology.trunks])
    local_hops["source_site"] = local_hops["target_site"] = np.arange(site_count)
    local_hops["price"] = [site.local_price_per_mbps for site in topology.sites]
    local_hops["delay_ms"] = [site.local_delay_ms for site in topology.sites]
    hops["cost"] = hops["price"]
    hops["is_usable"][:-1], hops["target_site"][-1] = True, NO_INDEX
    return hops


def _grow_table(table: Records, used_count: int, row_count: int) -> Records:
    grown_table = np.zeros(row_count, table.dtype)
    grown_table.view(np.uint8)[: used_count * table.itemsize] = table[:used_count].view(np.uint8)
    return grown_table


class Network:
    """`state` is replaced when a table grows, so do not keep it across a call that can add links."""

    def __init__(self, topology: Topology, descriptors: Mapping[int, Descriptor], has_data_tls: bool = False) -> None:
        self._has_data_tls = has_data_tls
        self.topology, self.has_heal_headroom = topology, False
        node_count, site_count, channel_count = len(topology.nodes), len(topology.sites), len(topology.channels)
        nodes = _create_nodes(topology)
        nodes["preferred_kbps"] = compute_preferred_outputs_kbps(np.zeros(1), np.zeros(1), has_data_tls)
        hops = _create_hops(topology)
        # By node and then by hop: what the floors of correlated channels add to its links, whether that fits or not.
        self.floor_kbps, self.are_floors_held = np.zeros(node_count + len(hops)), True
        # By trunk: the lease within which it reserves; see `capacity.leases`.
        self.tariffs, self.lease_targets_kbps = Tariffs(topology.trunks), np.zeros(len(topology.trunks))
        hop_indexes = np.full((site_count, site_count), len(hops) - 1, np.int32)
        hop_indexes[hops["source_site"][:-1], hops["target_site"][:-1]] = np.arange(len(hops) - 1)
        edges = np.flatnonzero(nodes["is_edge"]).astype(np.int32)
        site_edges = edges[np.argsort(nodes["site"][edges], kind="stable")]
        row_lengths = np.bincount(nodes["site"][edges], minlength=site_count)[nodes["site"][site_edges]]
        nodes["edge_offset"][site_edges] = np.arange(len(edges))
        nodes["local_row"][site_edges] = np.cumsum(row_lengths) - row_lengths
        flag_words = create_filled_array((channel_count, node_count // layout.FLAGS_PER_WORD + 1), 0, np.int64)
        channels = np.zeros(channel_count, layout.CHANNEL_DTYPE)
        for field in ("origin", "delay_bound_ms"):
            channels[field] = [getattr(channel, field) for channel in topology.channels]
        self.origins = np.flatnonzero(~nodes["is_edge"]).astype(np.int32)
        channels["origin_slot"] = np.searchsorted(self.origins, channels["origin"])
        channels["lane"] = np.arange(channel_count) % layout.MAX_LANE_COUNT
        self.is_node_removed = np.array([node.is_removed for node in topology.nodes], np.bool_)
        self.is_channel_removed = np.array([channel.is_removed for channel in topology.channels], np.bool_)
        link_capacity = 1 + node_count * min(node_count, _INITIAL_LINKS_PER_NODE)
        self.state = State(
            nodes=nodes,
            hops=hops,
            links=np.zeros(link_capacity, layout.LINK_DTYPE),
            headrooms=np.zeros(link_capacity, layout.HEADROOM_DTYPE),
            ledger=np.zeros(link_capacity, layout.LEDGER_DTYPE),
            channels=channels,
            overlaps=np.zeros(1, layout.OVERLAP_DTYPE),
            queue_changes=np.zeros((layout.ROWS_PER_NODE + 1) * node_count, layout.QUEUE_CHANGE_DTYPE),
            counters=np.array([1, 0, 0, 0], np.int64),
            site_offsets=np.searchsorted(nodes["site"][site_edges], np.arange(site_count + 1)).astype(np.int32),
            site_edges=site_edges,
            hop_indexes=hop_indexes,
            link_indexes=create_filled_array((node_count, node_count), NO_LINK, np.int32),
            parents=create_filled_array((channel_count, node_count), NO_NODE, np.uint16),
            flags=flag_words.view(np.uint8),
            flag_words=flag_words,
            viewer_counts=create_filled_array((channel_count, node_count), 0, np.uint16),
            standby_sources=np.full((len(self.origins), site_count), NO_NODE, np.uint16),
            entry_sites=np.full((len(self.origins), site_count), NO_INDEX, np.int32),
            backup_sources=np.full((channel_count, site_count), NO_NODE, np.uint16),
            route_states=np.full((channel_count, site_count), layout.STALE, np.uint8),
            heal_offsets=np.full((channel_count, site_count), NO_INDEX, np.int32),
            heal_parents=np.empty(0, np.uint16),
            main_standbys=np.full(site_count, NO_NODE, np.int32),
            lane_gateways=np.full((layout.MAX_LANE_COUNT, site_count), NO_NODE, np.uint16),
            lane_parents=np.full((layout.MAX_LANE_COUNT, node_count), NO_NODE, np.uint16),
            lane_senders=np.full((layout.MAX_LANE_COUNT, len(hops)), NO_NODE, np.uint16),
            exposure_rows=np.full((len(self.origins), site_count), NO_INDEX, np.int32),
            exposures_kbps=np.zeros((0, node_count), np.float32),
            exposure_norms=np.zeros(0),
            local_rates_kbps=np.zeros(row_lengths.sum(), np.float32),
            edge_costs=np.zeros(len(edges), np.float32),
            flagged_nodes=np.zeros(node_count + 1, np.int32),
            node_work=np.zeros(node_count + 1, layout.NODE_WORK_DTYPE),
            site_work=np.zeros(site_count, layout.SITE_WORK_DTYPE),
        )
        self._thread_scratch = [
            {name: getattr(self.state, name).copy() for name in layout.SCRATCH_FIELDS} for _ in range(MAX_THREAD_COUNT)
        ]
        declared_descriptors = enumerate(map(compute_declared_descriptor, topology.channels))
        self.set_descriptors(dict(declared_descriptors) | dict(descriptors))

    @property
    def link_count(self) -> int:
        return int(self.state.counters[LINK_COUNT])

    @property
    def links(self) -> Records:
        """The used rows of the link table, including the empty row `NO_LINK`."""
        return self.state.links[: self.link_count]

    @property
    def overlaps(self) -> Records:
        return self.state.overlaps[: self.state.counters[OVERLAP_COUNT]]

    @property
    def trunks(self) -> Records:
        return self.state.hops[: len(self.topology.trunks)]

    def run_kernel(
        self, kernel: Callable[..., None], item_count: int, *arguments: Any, channels_per_item: int = 1
    ) -> None:
        """Call `kernel(state, positions, *arguments)` in parallel, on interleaved batches of `range(item_count)`.

        Each call has its own `SCRATCH_FIELDS`. It may write nothing that the call for another position reads.
        """
        thread_count = count_threads(item_count * channels_per_item * len(self.state.nodes), _MIN_ROUTES_PER_THREAD)
        thread_count = min(thread_count, max(item_count, 1))

        def run_batch(index: int) -> None:
            state = self.state._replace(**self._thread_scratch[index])
            kernel(state, np.arange(index, item_count, thread_count), *arguments)

        run_threads(run_batch, thread_count)

    def copy_active_routes(self, channels: Any = slice(None)) -> NDArray[np.uint16]:
        """Return `state.parents[channels]` with NO_NODE for every inactive node."""
        is_active = self.state.flags[channels, : len(self.state.nodes)] & ACTIVE
        return np.where(is_active, self.state.parents[channels], NO_NODE)

    def find_moving_channels(self) -> NDArray[np.bool_]:
        """Return whether each channel has a move that the nodes have not acknowledged."""
        is_move = (self.overlaps["epoch"] > 0) | (self.overlaps["expiry_s"] == np.inf)
        return np.bincount(self.overlaps["channel"][is_move], minlength=len(self.state.channels)) > 0

    def create_snapshot(self, channels: NDArray[Any]) -> Snapshot:
        """Return copies of the rows of `state` that a change of the routes of `channels` can modify."""
        rows = dict.fromkeys(_LOAD_TABLES, slice(None)) | dict.fromkeys(_CHANNEL_TABLES, channels)
        rows["links"] = slice(self.link_count)
        return {name: (each, getattr(self.state, name)[each].copy()) for name, each in rows.items()}

    def restore_snapshot(self, snapshot: Snapshot) -> None:
        """Undo the changes of routes since `create_snapshot`. The standby plane must be the same."""
        new_links = self.links[len(snapshot["links"][1]) :]
        self.state.link_indexes[new_links["source"], new_links["target"]] = NO_LINK
        new_links[:] = 0
        for name, (rows, values) in snapshot.items():
            getattr(self.state, name)[rows] = values

    def set_descriptors(self, descriptors: Mapping[int, Descriptor]) -> None:
        """Set the loads of channels that have no active branch."""
        channels, nodes = self.state.channels, self.state.nodes
        loads = np.array([compute_channel_load(descriptor) for descriptor in descriptors.values()]).reshape(-1, 3)
        for field, values in zip(LOAD_FIELDS, loads.T, strict=True):
            channels[field][list(descriptors)] = values
        channels["burst_kbit"][list(descriptors)] = [descriptor.burst_kbit for descriptor in descriptors.values()]
        origin_kbps = np.bincount(channels["origin"], channels["rate_kbps"] * ~self.is_channel_removed, len(nodes))
        copy_counts = _ORIGIN_COPY_UTILIZATION * nodes["egress_kbps"] / origin_kbps.clip(1)
        nodes["max_copy_count"] = copy_counts.clip(1, len(nodes))

    def reserve_rows(self, row_count: int) -> None:
        """Allocate rows for `row_count` more links and as many more overlaps."""
        state, link_count = self.state, self.link_count
        if link_count + row_count > len(state.links):
            tables = {name: getattr(state, name) for name in _LINK_TABLES}
            size = 2 * (link_count + row_count)
            self.state = state._replace(
                **{name: _grow_table(table, link_count, size) for name, table in tables.items()}
            )
        self.reserve_overlaps(row_count)

    def reserve_overlaps(self, row_count: int) -> None:
        state, count = self.state, len(self.overlaps)
        if count + row_count > len(state.overlaps):
            self.state = state._replace(overlaps=_grow_table(state.overlaps, count, 2 * (count + row_count)))

    def add_links(self, sources: NDArray[Any], targets: NDArray[Any]) -> slice:
        """Append rows for these links, which do not exist yet, and return their indexes."""
        self.reserve_rows(len(sources))
        state, rows = self.state, slice(self.link_count, self.link_count + len(sources))
        links, sites = state.links[rows], state.nodes["site"]
        links["source"], links["target"], links["hop"] = (
            sources,
            targets,
            state.hop_indexes[sites[sources], sites[targets]],
        )
        state.link_indexes[sources, targets], state.counters[LINK_COUNT] = np.arange(rows.start, rows.stop), rows.stop
        return rows

    def remove_unused_links(self) -> None:
        """Compact the link table if a quarter of its rows have no branch, headroom or reservation."""
        state, links, old_count = self.state, self.links, self.link_count
        headrooms = state.headrooms[:old_count]
        is_used = (links["branch_count"] > 0) | (state.ledger["reserved_kbps"][:old_count] > 0)
        is_used |= headrooms["protection_kbps"] + headrooms["join_kbps"] + headrooms["deputy_kbps"] > 0
        is_used |= links["extra_delay_ms"] > 0
        is_used[NO_LINK], count = True, int(np.count_nonzero(is_used[1:])) + 1
        if 4 * count > 3 * old_count:
            return
        new_indexes = np.where(is_used, np.cumsum(is_used) - 1, NO_LINK)
        state.link_indexes[links["source"][1:], links["target"][1:]] = new_indexes[1:]
        self.overlaps["link"] = new_indexes[self.overlaps["link"]]
        for table in (state.links, state.headrooms, state.ledger):
            table[:count] = table[:old_count][is_used]
            table[count:old_count] = 0
        state.counters[LINK_COUNT] = count

    def update_scheduling_delays(self) -> None:
        """Give each node the predicted delay of its site's slowest node, so that delays depend on sites only.

        Also update each node's preferred output.
        """
        nodes, links = self.state.nodes, self.links
        child_counts = np.bincount(links["source"], links["branch_count"] > 0, len(nodes))
        input_kbps = np.bincount(links["target"], links["rate_kbps"], len(nodes))
        # The result lasts until the next full plan, so it omits the old branches of moves. A floor adds no frames.
        overlap_counts = np.bincount(links["target"][self.overlaps["link"]], minlength=len(nodes))
        branch_counts = np.bincount(links["target"], links["branch_count"], len(nodes)) - overlap_counts
        input_cores, output_kbps = self._estimate_input_cores(branch_counts), nodes["used_kbps"] - nodes["floor_kbps"]
        tls_kbps = self._has_data_tls * (input_kbps + output_kbps)
        delays_ms = compute_scheduling_delays_ms(input_cores, output_kbps, tls_kbps, child_counts)
        nodes["preferred_kbps"] = compute_preferred_outputs_kbps(input_cores, input_kbps, self._has_data_tls)
        nodes["scheduling_ms"] = self.find_max_by_site(delays_ms)[nodes["site"]] + _compute_receive_delays_ms(nodes)

    def restore_scheduling_delays(self, saved_links: Table) -> None:
        """Predict the delays from the saved plan's links, because the demand may not be known yet."""
        nodes, sources = self.state.nodes, saved_links["source"]
        output_kbps = np.bincount(sources, saved_links["limit_kbps"], len(nodes))
        propagation_ms = self.state.hops["delay_ms"][
            self.state.hop_indexes[nodes["site"][sources], nodes["site"][saved_links["target"]]]
        ]
        saved_ms, receive_ms = np.full(len(self.topology.sites), np.inf), _compute_receive_delays_ms(nodes)
        np.minimum.at(
            saved_ms,
            nodes["site"][sources],
            saved_links["hop_delay_ms"] - saved_links["queue_delay_ms"] - propagation_ms - receive_ms[sources],
        )
        # A changed or slow trunk makes the saved value wrong, so it must lie between the idle and the reserved load's.
        input_cores = self._estimate_input_cores(nodes["is_edge"] * len(self.topology.channels))
        input_kbps = np.bincount(saved_links["target"], saved_links["limit_kbps"], len(nodes))
        tls_kbps, child_counts = (
            self._has_data_tls * (input_kbps + output_kbps),
            np.bincount(sources, minlength=len(nodes)),
        )
        max_ms = self.find_max_by_site(compute_scheduling_delays_ms(input_cores, output_kbps, tls_kbps, child_counts))
        nodes["scheduling_ms"] = saved_ms.round().clip(IDLE_SCHEDULING_DELAY_MS, max_ms)[nodes["site"]] + receive_ms

    def _estimate_input_cores(self, received_channel_counts: NDArray[Any]) -> NDArray[np.float64]:
        """Assume that every channel has a publisher, and that an edge receives channels of the mean frame rate."""
        fps = np.array([channel.fps for channel in self.topology.channels]) * ~self.is_channel_removed
        mean_fps = fps.sum() / max(np.count_nonzero(fps), 1)
        published_fps = np.bincount(self.state.channels["origin"], fps, len(self.state.nodes))
        return compute_input_cores(mean_fps * received_channel_counts, published_fps)

    def find_channels_on(self, nodes: NDArray[Any], trunks: NDArray[Any]) -> NDArray[np.intp]:
        """Return the channels with a branch from one of `nodes`, into an unusable one, or along one of `trunks`."""
        state, links = self.state, self.links
        is_node, is_trunk = np.zeros(len(state.nodes), np.bool_), np.zeros(len(state.hops), np.bool_)
        is_node[nodes], is_trunk[trunks] = True, True
        is_selected = is_trunk[links["hop"]]
        if len(nodes):
            is_selected |= is_node[links["source"]] | (is_node & (state.nodes["rank"] == UNUSABLE))[links["target"]]
        is_selected &= links["branch_count"] > 0
        targets, is_affected = sort_distinct(links["target"][is_selected]), np.zeros(len(state.channels), np.bool_)
        self.run_kernel(find_channels_on_links, len(is_affected), targets, is_selected, is_affected)
        return np.flatnonzero(is_affected)

    def compute_hop_delays_ms(self, links: Records) -> NDArray[np.float64]:
        """Return `Link.typical_delay_ms` of these rows of the link table."""
        queue_delays_ms = links["queue_delay_ms"].clip(max=TYPICAL_QUEUE_DELAY_MS)
        return np.asarray(compute_hop_delay_ms(self.state.nodes, self.state.hops, links, queue_delays_ms))

    def sum_by_trunk(self, link_values: NDArray[Any]) -> NDArray[np.float64]:
        sums = np.bincount(self.links["hop"], link_values, len(self.state.hops))
        return sums[: len(self.topology.trunks)].astype(np.float64)

    def sum_by_site(self, node_values: NDArray[Any]) -> NDArray[np.float64]:
        return np.bincount(self.state.nodes["site"], node_values, len(self.topology.sites)).astype(np.float64)

    def find_max_by_site(self, node_values: NDArray[Any]) -> NDArray[np.float64]:
        """Return the largest of each site's values, which are not negative."""
        site_values = np.zeros(len(self.topology.sites))
        np.maximum.at(site_values, self.state.nodes["site"], node_values.astype(np.float64))
        return site_values
