"""A publisher that writes its frames in batches, on the virtual clock."""

import math
from functools import partial

import pytest

from tests.support.forwarding.cluster import SimulatedCluster
from tests.support.forwarding.small_clusters import list_late_times_s, start_cluster
from tests.support.planning import create_trunk


@pytest.mark.parametrize(
    "interval_s", [2, pytest.param(3, marks=pytest.mark.xfail(reason="XF4", strict=True, raises=AssertionError))]
)
def test_recurring_batches_are_on_time_behind_an_idle_trunk(monkeypatch, interval_s):
    def schedule_batched_frame(cluster, channel, index):
        time_s = math.ceil(cluster._streams[channel].get_time_s(index) / interval_s) * interval_s
        cluster.network.schedule(time_s + index * 1e-6, None, partial(cluster._publish_frame, channel, index))

    monkeypatch.setattr(SimulatedCluster, "_schedule_frame", schedule_batched_frame)
    cluster = start_cluster([1], [create_trunk(0, 1, delay_ms=45)], bitrate_kbps=3000)
    sinks = cluster.add_viewers(0, 1)
    cluster.network.run_for(40.0)
    assert sinks[-1].frame_count > 0
    assert [time_s for time_s in list_late_times_s(sinks) if time_s > 20] == []
