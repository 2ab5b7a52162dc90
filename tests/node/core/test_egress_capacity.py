"""The measured egress capacity of a node does not depend on the links that it once had."""

import pytest

from tests.node.core.test_overload import start_overlay


def test_deletion_of_a_link_does_not_lower_the_measured_egress_capacity():
    overlay = start_overlay({1: (0, 0), 2: (0, 0)}, 8, 20_000)
    network, sender = overlay.network, overlay.get_process(0).core.state
    former_sinks = [overlay.add_viewer(2, channel) for channel in range(8)]
    for channel in range(8):
        overlay.add_viewer(1, channel)
    network.run_for(4.0)
    for sink in former_sinks:
        overlay.remove_viewer(sink)
    overlay.set_plan([{1: (0, 0)}] * 8, 20_000)
    network.run_for(1.0)
    network.throttle_path((0, 1), level=0.8, duration_s=5.0)
    network.run_for(0.55)
    capacity_kbps = sender.overload.egress.capacity_kbps
    overlay.release_reservations()
    network.run_for(0.06)
    assert (list(sender.outgoing_links), sender.overload.egress.has_queue) == ([1], True)
    assert sender.overload.egress.capacity_kbps == pytest.approx(capacity_kbps, rel=0.3)
