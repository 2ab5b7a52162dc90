"""Schedules in which a replay or a short outage empties a token bucket on a link without spare."""

import pytest

from tests.support.forwarding.outages import run_outages


def test_backlog_of_a_short_outage_is_not_dropped_after_the_recovery_bound():
    run_outages(101764)


@pytest.mark.xfail(reason="K27", strict=False)
@pytest.mark.parametrize("seed", [100087, 100773])
def test_move_during_a_replay_delays_no_frame(seed):
    run_outages(seed)
