"""Only a higher priority that takes a resource of the pair's path excuses an end without a fault."""

import pytest
from msgspec.structs import replace

from tests.support.history import TOPOLOGY

SHARED_LINK, OTHER_LINK = ("origin", "west-1"), ("east-1", "east-2")


@pytest.mark.parametrize(
    ("priority", "link", "grant_time_s", "reason", "capacity_mbps", "is_excused"),
    [
        pytest.param(1, SHARED_LINK, 5.1, "capacity", 2, True, id="preemption"),
        pytest.param(0, SHARED_LINK, 5.1, "capacity", 2, False, id="equal priority"),
        pytest.param(1, OTHER_LINK, 5.1, "capacity", 2, False, id="other resource"),
        pytest.param(1, SHARED_LINK, 2.0, "capacity", 2, False, id="earlier grant"),
        pytest.param(1, SHARED_LINK, 5.1, "unreachable", 2, False, id="other reason"),
        pytest.param(1, SHARED_LINK, 5.1, "capacity", 80, False, id="free capacity"),
    ],
)
def test_end_without_a_fault(history, priority, link, grant_time_s, reason, capacity_mbps, is_excused):
    west_trunks = [trunk for trunk in TOPOLOGY.trunks if trunk.target_site == 2]
    trunks = [trunk for trunk in TOPOLOGY.trunks if trunk not in west_trunks]
    history.topology = replace(TOPOLOGY, trunks=(*trunks, replace(west_trunks[0], capacity_mbps=capacity_mbps)))
    history.add_channel("sport", priority=priority)
    history.events = [event for event in history.events if event.child != "west-1"]
    history.subscribe(*SHARED_LINK, -2, 5)
    history.subscribe(*link, grant_time_s, channel="sport")
    if link != SHARED_LINK:  # An earlier viewer fills the trunk.
        history.subscribe(*SHARED_LINK, -1, channel="sport")
    history.west.end(5, 6.7)
    history.west.request.reason = reason
    assert ("interruption" not in history.check()) == is_excused
