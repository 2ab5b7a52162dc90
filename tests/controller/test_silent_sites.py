"""A frontend's early notice of a large site's loss."""

import random
from types import SimpleNamespace

import pytest

from relaytree.controller.frontend.silent_sites import MIN_SESSION_COUNT, OVERDUE_SESSION_COUNT, SilentSiteDetector
from relaytree.controller.timing import TICK_INTERVAL_S
from relaytree.model.control_messages import REPORT_INTERVAL_S

FAULT_TIME_S, TICKS_PER_REPORT = 5.0, round(REPORT_INTERVAL_S / TICK_INTERVAL_S)


def collect_notices(seed, site_size, paused_count, urgent_reports_per_s=0):
    """Return the times and suspects of all notices. The first `paused_count` nodes, of eight sites, stop sending."""
    generator, detector, notices = random.Random(seed), SilentSiteDetector(), []
    nodes = [SimpleNamespace(site=index // site_size) for index in range(8 * site_size)]
    sessions = {node: SimpleNamespace(last_message_time_s=0.0, periodic_time_s=0.0) for node in range(len(nodes))}
    phases = [generator.randrange(TICKS_PER_REPORT) for _ in nodes]
    for tick in range(8 * TICKS_PER_REPORT):
        now_s = tick * TICK_INTERVAL_S
        for node, session in sessions.items():
            is_running = node >= paused_count or now_s < FAULT_TIME_S
            if is_running and tick % TICKS_PER_REPORT == phases[node]:
                session.last_message_time_s = session.periodic_time_s = now_s
            elif is_running and generator.random() < urgent_reports_per_s * TICK_INTERVAL_S:
                session.last_message_time_s = now_s
        if suspects := detector.find_suspects(sessions, nodes, now_s):
            notices.append((now_s, suspects))
    return notices


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("urgent_reports_per_s", [0, 8])
def test_large_site_is_named_once_and_before_a_child_of_a_sparse_link_suspects_it(seed, urgent_reports_per_s):
    [(time_s, suspects)] = collect_notices(seed, 50, 50, urgent_reports_per_s)
    assert FAULT_TIME_S < time_s < FAULT_TIME_S + 0.3
    assert len(suspects) == OVERDUE_SESSION_COUNT and max(suspects) < 50


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize(("site_size", "paused_count"), [(20, 0), (20, 3), (20, 160), (MIN_SESSION_COUNT - 1,) * 2])
def test_working_or_small_site_is_not_named_and_none_in_a_general_silence(seed, site_size, paused_count):
    assert collect_notices(seed, site_size, paused_count) == []
