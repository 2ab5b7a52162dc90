"""`event add` confirms an edge only if it fits beside the events that are already scheduled."""

from datetime import UTC, datetime, timedelta
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from relaytree.controller.admin import events
from relaytree.model.directives import AudienceEvent, Directives
from relaytree.model.topology import Node
from tests.support.planning import create_topology, create_trunk


def create_event(name: str, start_time_s: float, end_time_s: float) -> AudienceEvent:
    return AudienceEvent(name, 0, (1,), 1, start_time_s, end_time_s)


@pytest.mark.parametrize(
    ("periods_s", "expected"),
    [
        ({}, [""]),
        ({"a": (0, 940), "b": (2060, 3000), "n": (1000, 2000)}, [""]),
        ({"a": (0, 941), "b": (2059, 3000)}, ["a", "b"]),
        ({"a": (0, 1200), "b": (1100, 1900), "c": (1500, 1600), "d": (1550, 1700)}, ["ab", "bcd"]),
    ],
)
def test_simultaneous_events_include_the_lead_time(periods_s: dict, expected: list[str]) -> None:
    directives = Directives(events=tuple(create_event(name, *period_s) for name, period_s in periods_s.items()))
    event_sets = events.list_simultaneous_events(directives, create_event("n", 1000, 2000), now_s=0)
    assert ["".join(event.name for event in each) for each in event_sets] == expected


@pytest.mark.parametrize(("sites", "expected"), [(None, (1, 3, 4)), ((1,), (1, 3)), ((), (1,))])
def test_event_gains_the_edges_that_are_added_to_its_sites(sites: tuple | None, expected: tuple) -> None:
    topology = create_topology([1, 1], [create_trunk(0, 1)])
    nodes = (*topology.nodes, Node("new-1", 1, "edge", 100), Node("new-2", 2, "edge", 100))
    directives = Directives(events=(replace(create_event("a", 0, 1), sites=sites),))
    assert events.add_new_edges(directives, topology, replace(topology, nodes=nodes)).events[0].edges == expected


def test_added_edge_is_unconfirmed_without_an_estimate() -> None:
    topology = create_topology([1], [create_trunk(0, 1)])
    new_topology = replace(topology, nodes=(*topology.nodes, Node("new-1", 1, "edge", 100)))
    directives = Directives(events=(replace(create_event("a", 0, 1), sites=None),))
    assert events.add_new_edges(directives, topology, new_topology).events[0].list_confirmed_edges() == [1]


def test_repeated_site_of_an_event_is_looked_up_once(monkeypatch):
    topology, now = create_topology([1], []), datetime.now(UTC)
    monkeypatch.setattr(events.names, "find_site_edges", lookup := Mock(return_value=[1]))
    request = events.EventRequest(topology.channels[0].name, 1, now, now + timedelta(1), sites=["site-1"] * 1000)
    assert events.create_event(topology, "final", request, now.timestamp()).edges == (1,)
    assert lookup.call_count == 1
