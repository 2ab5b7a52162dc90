"""Derives from a record what was true at each time: faults, subscriptions, reachability and publishers."""

import functools
import itertools
from collections import Counter, defaultdict

import numpy as np

from .record import FRAME, SLOWDOWN_ACTIONS, Fault, Record

DEADLINE_S = 2.0
MAX_RECOVERY_S = DEADLINE_S
PLANNER_COUNT = 3
SIGNAL_LAG_S = 0.1  # A fault takes effect after its recorded start, and is undone before its recorded end.
EPSILON_S = 1e-5
INFINITY = float("inf")


class Timeline:
    def __init__(self, record: Record) -> None:
        self.network = record.network
        self.faults = record.observations.faults
        self.publications = {publication.channel: publication for publication in record.observations.publications}
        self.events: dict[str, list[dict]] = defaultdict(list)
        for event in record.events:
            self.events[event["event"]].append(event)
        self.planners = {f"planner-{index + 1}" for index in range(PLANNER_COUNT)}
        self.save_times_s = {event["epoch"]: event["time_s"] for event in reversed(self.events["epoch_saved"])}
        self.adoptions: dict[str, list[tuple[int, float]]] = defaultdict(list)  # By node: (epoch, time).
        for event in self.events["epoch_adopted"]:
            self.adoptions[event["process"]].append((event["epoch"], event["time_s"]))
        self.data_faults = [fault for fault in self.faults if not fault.target.startswith("planner")]
        self.outages = self.find_outages()
        self.heal_times_s = {fault: self.find_heal_times(fault) for fault in self.data_faults}
        self.subscriptions = self.collect_subscriptions()
        self.get_upstream_faults = functools.cache(self.find_upstream_faults)
        self.get_reachable_edges = functools.cache(self.find_reachable_edges)
        # Per channel, the distinct (sequence, frame number) rows that any viewer received.
        parts = defaultdict(list)
        for request in record.observations.requests:
            frames = request.rows[request.rows["kind"] == FRAME]
            parts[request.channel].append(frames)
        self.numberings = {}
        for channel, arrays in parts.items():
            frames = np.concatenate(arrays)
            frames = frames[np.lexsort((frames["number"], frames["sequence"]))][["sequence", "number"]]
            self.numberings[channel] = frames[np.r_[True, frames[1:] != frames[:-1]][: len(frames)]]
        self.active_origins = {channel: self.find_active_origins(channel) for channel in self.numberings}

    def find_active_origins(self, channel: str) -> list[tuple[float, str]]:
        """Return (send time, origin) of each first delivered frame after a change of the origin."""
        origins, publication = self.network.channels[channel].origins, self.publications[channel]
        sent = publication.rows[self.numberings[channel]["number"]]
        indexes = np.array([int(connection.is_backup) for connection in publication.connections])[sent["connection"]]
        # A backup can begin with a keyframe that is older than the previous origin's last frame.
        times_s = np.maximum.accumulate(sent["time_s"])
        changes = np.flatnonzero(np.diff(indexes, prepend=0))
        return [(-INFINITY, origins[0]), *((times_s[index], origins[indexes[index]]) for index in changes)]

    def get_active_origin(self, channel: str, time_s: float) -> str:
        return next(origin for start_s, origin in reversed(self.active_origins[channel]) if start_s <= time_s)

    def find_recovery_time(self, planner: str, kill: Fault, kind: str) -> float:
        """Return when the restarted replica logged `kind`, at most MAX_RECOVERY_S after the faults that hindered it."""
        limit_s = kill.end_time_s + MAX_RECOVERY_S
        for fault in self.faults:
            if (fault.trunk or self.planners.intersection(fault.processes)) and fault.start_time_s < limit_s:
                limit_s = max(limit_s, fault.end_time_s + MAX_RECOVERY_S)
        # A replica logs its old epochs again while it applies them.
        epoch = max(epoch for epoch, time_s in self.save_times_s.items() if time_s < kill.start_time_s)
        events = (event for event in self.events[kind] if event["process"] == planner)
        times_s = (event["time_s"] for event in events if event.get("epoch", epoch) >= epoch)
        # The old process can still log between the fault's start time and the signal.
        return min([limit_s, *(time_s for time_s in times_s if time_s > kill.start_time_s + SIGNAL_LAG_S)])

    def find_outages(self) -> list[tuple[float, float]]:
        """Return the periods without two connected replicas that have caught up, one of which can plan."""
        # planner-K is in the site with the K-th most edges.
        site_counts = Counter(self.network.node_sites[edge] for edge in self.network.edges).most_common(PLANNER_COUNT)
        sites = {f"planner-{index + 1}": site for index, (site, _) in enumerate(site_counts)}
        periods = []  # (start, end, what is unavailable)
        for fault in self.faults:
            # Replicas that have not restarted reach each other around a cut trunk.
            if fault.action == "cut" and any(
                kill.action.startswith("kill") and kill.start_time_s < fault.end_time_s and sites[name] in fault.trunk
                for kill in self.faults
                for name in self.planners.intersection(kill.processes)
            ):
                periods.append((fault.start_time_s, fault.end_time_s, frozenset(fault.trunk)))
            for name in self.planners.intersection(fault.processes):
                periods.append((fault.start_time_s, fault.end_time_s, name))
                if fault.action.startswith("kill"):
                    periods.append((fault.start_time_s, self.find_recovery_time(name, fault, "epoch_saved"), name))
                    ready_time_s = self.find_recovery_time(name, fault, "worker_ready")
                    periods.append((fault.start_time_s, ready_time_s, f"{name} worker"))
        outages: list[tuple[float, float]] = []
        for start_s, end_s in itertools.pairwise(sorted({time_s for period in periods for time_s in period[:2]})):
            unavailable = {what for first_s, last_s, what in periods if first_s <= start_s < last_s}
            if all(
                unavailable & {leader, f"{leader} worker", other, frozenset((sites[leader], sites[other]))}
                for leader, other in itertools.permutations(sites, 2)
            ):
                outages.append((outages.pop()[0] if outages and outages[-1][1] == start_s else start_s, end_s))
        return outages

    def find_heal_times(self, fault: Fault) -> dict[str, float]:
        """Return when `fault` ended for each of its processes. A kill ends with the next start that it logged."""
        times_s = dict.fromkeys(fault.processes, fault.end_time_s)
        for event in self.events["process_started"] if fault.action == "kill" else []:
            if event["process"] in times_s and fault.start_time_s < event["time_s"] < fault.end_time_s:
                times_s[event["process"]] = event["time_s"]
        return times_s

    def collect_subscriptions(self) -> dict[tuple[str, str], list[tuple[str, float, float]]]:
        """Return (parent, grant time, close time) by (channel, child). The death of either end also closes."""
        close_times_s, downtimes_s = defaultdict(list), defaultdict(list)
        fields = ("channel", "parent", "child", "subscription")
        for event in self.events["subscription_closed"]:
            close_times_s[tuple(event[name] for name in fields)].append(event["time_s"])
        for fault, times_s in self.heal_times_s.items():
            for name in fault.processes if fault.action == "kill" else []:
                downtimes_s[name].append((fault.start_time_s, times_s[name]))
        subscriptions = defaultdict(list)
        for event in self.events["subscription_granted"]:
            channel, parent, child, _ = key = tuple(event[name] for name in fields)
            grant_time_s = event["time_s"]
            # A close precedes the grant if the child left while its request was in flight.
            # A grant follows the start of a kill if the signal, or the child's reset, had not arrived yet.
            ends_s = close_times_s[key] + [
                max(kill_time_s, grant_time_s + EPSILON_S)
                for kill_time_s, restart_time_s in downtimes_s[parent] + downtimes_s[child]
                if grant_time_s < restart_time_s
            ]
            subscriptions[channel, child].append((parent, grant_time_s, min(ends_s, default=INFINITY)))
        return dict(subscriptions)

    def find_upstream_faults(self, channel: str, edge: str) -> list[Fault]:
        """Return the faults on the pair's chain of subscriptions, as it was in each fault's first DEADLINE_S."""
        faults, sites = [], self.network.node_sites
        for fault in self.data_faults:
            nodes, pending, trunks = {edge, self.get_active_origin(channel, fault.start_time_s)}, [edge], []
            while pending:
                child = pending.pop()
                for parent, grant_time_s, close_time_s in self.subscriptions.get((channel, child), []):
                    if grant_time_s <= fault.start_time_s + DEADLINE_S and close_time_s >= fault.start_time_s:
                        trunks.append({sites[parent], sites[child]})
                        if parent not in nodes:
                            nodes.add(parent)
                            pending.append(parent)
            if nodes.intersection(fault.processes) or set(fault.trunk or ()) in trunks:
                faults.append(fault)
        return faults

    def find_reachable_edges(self, origin: str, failed_nodes: frozenset[str], trunks: tuple) -> set[str]:
        if origin in failed_nodes:
            return set()
        site_edges = defaultdict(set)
        for edge in set(self.network.edges) - failed_nodes:
            site_edges[self.network.node_sites[edge]].add(edge)
        cut_trunks = [set(trunk) for trunk in trunks]
        sites = [self.network.node_sites[origin]]
        for site in sites:
            for source, target in self.network.trunk_capacities_mbps:
                if source == site and target not in sites and site_edges[target] and {source, target} not in cut_trunks:
                    sites.append(target)
        return set().union(*(site_edges[site] for site in sites))

    def is_cut_off(self, channel: str, edge: str, time_s: float, is_certain: bool = False) -> bool:
        """Return whether the pair may, or if `is_certain` must, be without a path from its active origin.

        A slowdown may or may not carry a stream. A backup must replace a failed origin only if it has a publisher
        and a planner can act.
        """
        faults = [fault for fault in self.data_faults if fault.start_time_s <= time_s <= fault.end_time_s]
        faults = [fault for fault in faults if not (is_certain and fault.action in SLOWDOWN_ACTIONS)]
        nodes = frozenset(
            name for fault in faults for name, end_s in self.heal_times_s[fault].items() if time_s <= end_s
        )
        trunks, origins = tuple(fault.trunk for fault in faults if fault.trunk), self.network.channels[channel].origins
        lost_origins = {origin for origin in origins if edge not in self.get_reachable_edges(origin, nodes, trunks)}
        if is_certain or len(lost_origins) in (0, len(origins)):
            return len(lost_origins) == len(origins)
        if (origin := self.get_active_origin(channel, time_s)) not in lost_origins:
            return False
        has_failed = any(origin in fault.processes and fault.action not in SLOWDOWN_ACTIONS for fault in faults)
        (other_origin,) = set(origins) - lost_origins
        has_publisher = self.get_longest_silence_s(channel, time_s - DEADLINE_S, time_s, other_origin) < 1
        return not (has_failed and has_publisher) or self.has_outage(time_s - DEADLINE_S, time_s)

    def sample_cut_off(
        self, channel: str, edge: str, start_time_s: float, end_time_s: float, is_certain: bool = False
    ) -> list[bool]:
        """Return `is_cut_off` for each state of the cluster within the interval."""
        changes_s = [fault.start_time_s for fault in self.data_faults] + [time_s for time_s, _ in self.list_heals()]
        times_s = [start_time_s, *(time_s + EPSILON_S for time_s in changes_s if start_time_s < time_s < end_time_s)]
        return [self.is_cut_off(channel, edge, time_s, is_certain) for time_s in times_s]

    def is_cut_off_throughout(self, channel: str, edge: str, start_time_s: float, end_time_s: float) -> bool:
        return all(self.sample_cut_off(channel, edge, start_time_s, end_time_s, is_certain=True))

    def has_outage(self, start_time_s: float, end_time_s: float) -> bool:
        return any(first_s <= end_time_s and start_time_s <= last_s for first_s, last_s in self.outages)

    def extend_deadline(self, edge: str, deadline_s: float) -> float:
        """A `slow` edge may be stopped at `deadline_s`, and then cannot write until its next period."""
        faults = self.list_faults(edge, "slow")
        return deadline_s + sum(each.period_s for each in faults if each.start_time_s <= deadline_s <= each.end_time_s)

    def list_origin_changes(self, channel: str) -> list[tuple[float, float]]:
        """Return the periods that each explain one skip of the sequence numbers: a restart or a failover."""
        origins, connections = self.network.channels[channel].origins, self.publications[channel].connections
        faults = [fault for fault in self.data_faults if set(origins).intersection(fault.processes)]
        if len(origins) == 1:
            return [(fault.start_time_s, fault.end_time_s) for fault in faults if fault.action == "kill"]
        periods_s = [(fault.start_time_s, fault.end_time_s + DEADLINE_S) for fault in faults]
        for first, second in itertools.pairwise(each for each in connections if not each.is_backup):
            if second.start_time_s - first.close_time_s > 1:
                periods_s.append((first.close_time_s, second.start_time_s))
        return sorted(periods_s)

    def list_heals(self) -> list[tuple[float, Fault]]:
        return [
            (time_s, fault)
            for fault, times_s in self.heal_times_s.items()
            for time_s in set(times_s.values()) or [fault.end_time_s]
        ]

    def list_recovery_windows(self, channel: str, edge: str) -> list[tuple[float, float]]:
        """Return the first DEADLINE_S of each fault upstream."""
        faults = self.get_upstream_faults(channel, edge)
        return [(fault.start_time_s, fault.start_time_s + DEADLINE_S) for fault in faults]

    def has_upstream_fault(self, channel: str, edge: str, time_s: float) -> bool:
        faults = self.get_upstream_faults(channel, edge)
        return any(
            each.start_time_s <= time_s <= max(each.start_time_s + DEADLINE_S, each.end_time_s) for each in faults
        )

    def select_keyframe_times(self, channel: str, time_s: float) -> np.ndarray:
        """Return the keyframes' send times, from the publisher connection that is active at `time_s` onward.

        Earlier keyframes were rejected, were lost with the origin's buffer, or were sent while it stood by.
        """
        publication, origins = self.publications[channel], self.network.channels[channel].origins
        start_s, origin = next(each for each in reversed(self.active_origins[channel]) if each[0] <= time_s)
        indexes = [index for index, each in enumerate(publication.connections) if origins[each.is_backup] == origin]
        rows = publication.rows[np.isin(publication.rows["connection"], indexes)]
        rows = rows[rows["connection"] >= rows["connection"][rows["time_s"] <= time_s].max(initial=0)]
        return rows["time_s"][(rows["flags"] == 1) & (rows["time_s"] >= start_s)]

    def list_planner_absences(self) -> list[tuple[float, float]]:
        """Return the periods without a majority, and the instants at which the leader failed."""
        faults = [fault for fault in self.faults if fault.target.endswith(":leader")]
        return self.outages + [(fault.start_time_s, fault.start_time_s) for fault in faults]

    def find_majority_time(self, name: str, kill: Fault) -> float:
        """Return the node's restart time, or the end of the planner absences that delayed its first epoch."""
        time_s = self.heal_times_s[kill][name]
        adoption_time_s = next((t for _, t in self.adoptions[name] if t > time_s), INFINITY)
        for start_s, end_s in sorted(self.list_planner_absences()):
            if start_s <= min(time_s + DEADLINE_S, adoption_time_s):
                time_s = max(time_s, end_s)
        return time_s

    def list_faults(self, name: str, action: str) -> list[Fault]:
        return [fault for fault in self.faults if fault.action == action and name in fault.processes]

    def get_longest_silence_s(
        self, channel: str, start_time_s: float, end_time_s: float, origin: str | None = None
    ) -> float:
        """Return the longest time within the interval in which no publisher sent a frame to `origin`, or to any."""
        publication = self.publications[channel]
        times_s = publication.rows["time_s"]
        if origin:
            origins = self.network.channels[channel].origins
            is_selected = np.array([origins[each.is_backup] == origin for each in publication.connections])
            times_s = times_s[is_selected[publication.rows["connection"]]]
        first, last = np.searchsorted(times_s, [start_time_s, end_time_s])
        return float(np.diff(np.r_[start_time_s, times_s[first:last], end_time_s]).max())

    def get_send_time_s(self, channel: str, sequence: int, side: str) -> float:
        """Return the send time of the nearest received frame up to (side "before") or from ("after") `sequence`."""
        numbering = self.numberings[channel]
        index = np.searchsorted(numbering["sequence"], sequence + (side == "before")) - (side == "before")
        if not 0 <= index < len(numbering):
            return -INFINITY if side == "before" else INFINITY
        return float(self.publications[channel].rows["time_s"][numbering["number"][index]])
