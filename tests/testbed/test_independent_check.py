"""Records without a planner majority that the independent check must reject, each beside one that it must accept."""

import dataclasses
import itertools

import numpy as np
import pytest

from benchmarks.independent_check.check_streams import check_join_headroom, check_outcome, classify_refusal
from benchmarks.independent_check.network import Channel, Network
from benchmarks.independent_check.record import (
    SENT_ROW,
    CpuSample,
    Fault,
    Observations,
    Publication,
    PublisherConnection,
    Record,
    Request,
)
from benchmarks.independent_check.timeline import Timeline

EDGES = ["a", "b", "c"]  # Each is alone in the site of its name.
PLANNERS = ["planner-1", "planner-2", "planner-3"]
THROTTLE = Fault("throttle", "trunk", [], ("cloud", "a"), 12, 40, level=0.5)


def create_record(faults: list[Fault], requests: list[Request], detour_kbps: int = 0) -> Record:
    """The origin feeds each edge directly. The link from b to a is idle, and has `detour_kbps`."""
    channel = Channel("news", "origin", 1000, 25, 2, 5, 0.4, None)
    node_sites = {"origin": "cloud"} | {edge: edge for edge in EDGES}
    capacities_mbps = dict.fromkeys(itertools.permutations(node_sites.values(), 2), 100.0)
    network = Network(node_sites, EDGES, {}, capacities_mbps, {"news": channel}, {})
    rows = np.zeros(1000, SENT_ROW)
    rows["time_s"] = np.arange(len(rows)) / channel.fps
    links = [*(("origin", edge, 2000) for edge in EDGES), ("b", "a", detour_kbps)]
    events = [
        {"event": "epoch_saved", "process": "planner-1", "time_s": 0, "epoch": 1, "is_snapshot": True, "links": links}
    ]
    grant = {"event": "subscription_granted", "time_s": 1, "channel": "news", "parent": "origin", "subscription": 1}
    events += [grant | {"child": edge} for edge in "ab"]
    publications = [Publication("news", [PublisherConnection(0, 40)], rows)]
    observations = Observations(0, 40, requests, publications, faults)
    return Record(network, observations, events, np.empty(0))


def create_request(edge: str, start_time_s: float, close_time_s: float, outcome: str) -> Request:
    error = {} if outcome == "left" else {"reason": "capacity"}
    return Request("news", edge, "steady", None, False, start_time_s, close_time_s, outcome=outcome, error=error)


def find_outcome_violations(record: Record) -> list[str]:
    return [violation.kind for violation in check_outcome(record.observations.requests[0], Timeline(record))]


@pytest.mark.parametrize(
    ("faults", "detour_kbps", "expected_kinds"),
    [
        ([THROTTLE], 4000, ["interruption"]),
        ([THROTTLE], 900, []),
        ([THROTTLE, Fault("kill", "edge", ["c"], None, 13, 40)], 4000, ["interruption"]),
        ([THROTTLE, Fault("kill", "edge", ["b"], None, 13, 40)], 4000, []),
        ([THROTTLE, Fault("cut", "trunk", [], ("a", "b"), 13, 40)], 4000, []),
    ],
)
def test_end_without_planners_is_excused_only_without_a_reserved_path(faults, detour_kbps, expected_kinds):
    outage = Fault("pause", "planner:all", PLANNERS, None, 10, 30)
    record = create_record([outage, *faults], [create_request("a", 1, 17, "ended")], detour_kbps)
    assert find_outcome_violations(record) == expected_kinds


@pytest.mark.parametrize(("end_time_s", "expected_kinds"), [(18.9, []), (19.1, ["interruption"])])
def test_saturated_machine_does_not_extend_the_start_of_a_replica(end_time_s, expected_kinds):
    """The replicas start at 15 s, count toward the majority 2 s later, and then have 2 s to plan."""
    outage = Fault("kill", "planner:all", PLANNERS, None, 10, 15)
    throttle = dataclasses.replace(THROTTLE, start_time_s=17.5)
    record = create_record([outage, throttle], [create_request("a", 1, end_time_s, "ended")])
    record.observations.cpu_samples = [CpuSample(time_s, 0.25, 0.0, {}) for time_s in np.arange(15, 30, 0.25)]
    assert find_outcome_violations(record) == expected_kinds


@pytest.mark.parametrize(("refusal_count", "expected_kinds"), [(8, []), (9, ["join_headroom"])])
def test_share_of_refused_joins_without_planners_is_limited(refusal_count, expected_kinds):
    requests = [create_request("c", 15, 16, "refused" if index < refusal_count else "left") for index in range(200)]
    record = create_record([Fault("pause", "planner:all", PLANNERS, None, 10, 30)], requests)
    assert [violation.kind for violation in check_join_headroom(record, Timeline(record))] == expected_kinds


@pytest.mark.parametrize(("site", "expected"), [("c", "no_planner_majority"), ("a", None)])
def test_without_planners_only_a_cut_on_the_path_of_a_join_excuses_its_refusal(site, expected):
    faults = [Fault("pause", "planner:all", PLANNERS, None, 10, 30), Fault("cut", "trunk", [], ("cloud", site), 12, 40)]
    request = dataclasses.replace(create_request("c", 16, 17, "refused"), error={"reason": "unreachable"})
    assert classify_refusal(request, Timeline(create_record(faults, [request]))) == expected


@pytest.mark.parametrize(("site", "expected_kinds"), [("b", []), ("c", ["interruption"])])
def test_unrelated_cut_does_not_excuse_an_end_after_the_loss_of_one_relay(site, expected_kinds):
    faults = [
        Fault("pause", "planner:all", PLANNERS, None, 10, 30),
        Fault("cut", "trunk", [], ("cloud", site), 12, 40),
        Fault("kill", "edge", ["b"], None, 16, 40),
    ]
    record = create_record(faults, [create_request("a", 1, 17, "ended")], detour_kbps=4000)
    record.events[1]["parent"] = "b"
    assert find_outcome_violations(record) == expected_kinds


@pytest.mark.parametrize(("detour_kbps", "expected"), [(4000, None), (900, "no_planner_majority")])
@pytest.mark.parametrize("is_cut", [True, False], ids=["cut trunk", "two lost edges"])
def test_refusal_without_planners_is_excused_only_without_a_reserved_path(is_cut, detour_kbps, expected):
    kills = [Fault("kill", "edge", [edge], None, 12, 40) for edge in "cd"]
    faults = [Fault("cut", "trunk", [], ("cloud", "a"), 12, 40)] if is_cut else kills
    request = dataclasses.replace(create_request("a", 16, 17, "refused"), error={"reason": "unreachable"})
    record = create_record([Fault("pause", "planner:all", PLANNERS, None, 10, 30), *faults], [request], detour_kbps)
    if not is_cut:  # The planned path is origin, c, d, a.
        record.network.node_sites["d"] = "c"
        record.network = dataclasses.replace(record.network, edges=[*EDGES, "d"])
        record.events[0]["links"][:1] = [("c", "d", 2000), ("d", "a", 2000)]
        grant, path = record.events.pop(1), ("origin", "c", "d", "a")
        record.events += [grant | {"parent": parent, "child": child} for parent, child in itertools.pairwise(path)]
    assert classify_refusal(request, Timeline(record)) == expected
