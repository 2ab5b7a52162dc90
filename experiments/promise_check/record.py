"""A run's record, and which pairs each fault affected."""

import collections
import json
import math
import pickle

import numpy as np
from video import create_picture, remove_tables
from workload import SCARCE_SITE

DEADLINE_S, DELAY_BOUND_S = 2, 0.4
LINK_ROW = np.dtype([("source", "<u2"), ("target", "<u2"), ("size", "<u4"), ("earliest_s", "<f8"), ("read_s", "<f8")])


def read_rows(path, row_type):
    return np.fromfile(path, row_type, path.stat().st_size // row_type.itemsize)


class Record:
    def __init__(self, directory):
        vars(self).update(pickle.loads((directory / "run.pickle").read_bytes()))
        self.requests, self.publishers, self.sessions, self.lags, self.client_errors = [], [], [], [], []
        self.payloads, self.media = {}, {}
        for path in sorted(directory.glob("clients-*.pickle")):
            for key, value in pickle.loads(path.read_bytes()).items():
                getattr(self, key).update(value) if isinstance(value, dict) else getattr(self, key).extend(value)
        self.publishers.sort(key=lambda publisher: publisher["index"])
        lines = (line for path in directory.glob("history/events/*") for line in path.read_text().split("\n")[:-1])
        self.events = sorted(map(json.loads, lines), key=lambda event: event["time_s"])
        self.link_rows = np.concatenate([read_rows(path, LINK_ROW) for path in directory.glob("history/links/*")])
        for path in directory.glob("history/lag/*"):
            self.lags += read_rows(path, np.dtype("<f8,<f4")).tolist()
        self.lags = np.array([row for row in self.lags if self.zero_s + 4 < row[0] < self.end_s])
        self.logs = {path.stem: path.read_text(errors="replace") for path in directory.glob("state/logs/*")}
        self.sites = {name: process["site"] for name, process in self.processes.items()}
        self.origins = {row["channel"]: {row["origin"], row["backup_origin"]} - {""} for row in self.tables["channels"]}
        starts = [event for event in self.events if event["event"] == "process_started"]
        for fault in self.faults:
            if "exit_s" in fault:  # A killed process heals when it starts.
                times_s = [event["time_s"] for event in starts if event["process"] in fault["names"]]
                fault["end_s"] = max((t for t in times_s if t < fault["end_s"] + 2), default=fault["end_s"])
            # A restarted origin has a channel again at its publisher's next keyframe.
            fault["heals_s"] = {
                publisher["channel"]: next(
                    (t for t in publisher["send_times_s"].values() if t > fault["end_s"]), math.inf
                )
                for publisher in self.publishers
                if "exit_s" in fault and publisher["origin"] in fault["names"]
            }
        is_control = [fault["names"][0].startswith(("planner", "frontend")) for fault in self.faults]
        self.outages = [
            fault for fault, flag in zip(self.faults, is_control, strict=True) if flag and fault["names"][1:]
        ]
        self.data_faults = [fault for fault, flag in zip(self.faults, is_control, strict=True) if not flag]
        self.data_faults = [fault for fault in self.data_faults if not fault["is_drained"]]
        self.index_subscriptions()
        self.streams, self.picture_offsets = [], []
        for publisher in self.publishers:
            times_s = publisher["send_times_s"]
            pictures = [remove_tables(create_picture(publisher, i)) * (i in times_s) for i in range(max(times_s) + 1)]
            self.streams.append(b"".join(pictures))
            self.picture_offsets.append(np.cumsum([0, *map(len, pictures)]).tolist())

    def index_subscriptions(self):
        def get_key(event):
            return event["channel"], event["parent"], event["child"], event["subscription"]

        closes_s = {get_key(event): event["time_s"] for event in self.events[::-1] if event["event"].endswith("closed")}
        self.parents = collections.defaultdict(list)
        for event in self.events:
            if event["event"] == "subscription_granted":
                exits_s = [
                    fault["exit_s"]
                    for fault in self.data_faults
                    if fault.get("exit_s", 0) > event["time_s"]
                    and {event["parent"], event["child"]} & {*fault["names"]}
                ]
                close_s = min([closes_s.get(get_key(event), math.inf), *exits_s])
                self.parents[event["channel"], event["child"]].append((event["time_s"], close_s, event["parent"]))

    def list_upstream_links(self, channel, edge, first_s, last_s):
        links, pending = set(), [edge]
        while pending:
            child = pending.pop()
            for grant_s, close_s, parent in self.parents.get((channel, child), ()):
                if grant_s <= last_s and close_s > first_s and (parent, child) not in links:
                    links.add((parent, child))
                    pending.append(parent)
        return links

    def is_downstream(self, request, fault):
        names = set(fault["names"])
        links = self.list_upstream_links(request["channel"], request["edge"], fault["start_s"], fault["start_s"] + 2)
        is_on_path = any(parent in names or {self.sites[parent], self.sites[child]} == names for parent, child in links)
        return request["edge"] in names or (is_on_path and fault["action"] != "terminate")

    def list_recent_faults(self, request, time_s, duration_s=DEADLINE_S):
        """Return the faults upstream of the pair that began in the `duration_s` before `time_s`."""
        faults = [fault for fault in self.data_faults if 0 <= time_s - fault["start_s"] <= duration_s]
        return [fault for fault in faults if self.is_downstream(request, fault)]

    def list_cutoffs(self, request, first_s, last_s):
        """Return the faults of the interval that leave the pair no healthy path. Any metro has a second trunk."""
        channel, edge_faults, origin_faults = request["channel"], [], []
        for fault in self.data_faults:
            if fault["start_s"] <= last_s and fault["heals_s"].get(channel, fault["end_s"]) >= first_s:
                edge_faults += [fault] * (request["edge"] in fault["names"])
                origin_faults += [fault] * (fault["names"][0] in self.origins[channel])
        return edge_faults + origin_faults * (self.origins[channel] == {fault["names"][0] for fault in origin_faults})

    def may_affect_request(self, request, fault):
        """Return whether `fault` can be upstream of a request that has no subscription yet."""
        names, site = set(fault["names"]), self.sites[request["edge"]]
        if names & self.origins[request["channel"]] or site in {self.sites.get(name, name) for name in names}:
            return True
        # The plan may route a join through any node that has the channel.
        return any(
            grant_s <= fault["end_s"] + DEADLINE_S
            and close_s > fault["start_s"]
            and bool({parent, child} & names or {self.sites[parent], self.sites[child]} == names)
            for (channel, child), grants in self.parents.items()
            if channel == request["channel"]
            for grant_s, close_s, parent in grants
        )

    def is_outage(self, time_s):
        """A restarted replica counts 2 s after its start, and the exemptions last for 2 s more."""
        return any(f["start_s"] <= time_s <= f["end_s"] + DEADLINE_S * (1 + ("exit_s" in f)) for f in self.outages)

    def is_low_priority(self, request):
        return self.sites[request["edge"]] == SCARCE_SITE and request["channel"].startswith("low")

    def format_context(self, time_s):
        faults = [
            f"{fault['action']}:{'/'.join(fault['names'][:2])}{time_s - fault['start_s']:+.2f}"
            + f"(heal{time_s - fault['end_s']:+.2f})" * bool(time_s > fault["end_s"])
            for fault in self.faults
            if fault["start_s"] <= time_s <= fault["end_s"] + 4
        ]
        operations = [
            " ".join(operation["arguments"][:2])
            for operation in self.operations
            if operation["start_s"] <= time_s <= operation["end_s"] + 4 and operation["arguments"][0] != "cluster"
        ]
        lags_s = self.lags[(self.lags[:, 0] > time_s - 2) & (self.lags[:, 0] < time_s + 0.3), 1]
        return f"{faults + operations} lag={lags_s.max(initial=0) * 1000:.0f} ms"
