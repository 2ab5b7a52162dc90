"""Errors are repeated only if they are over a second apart, wherever the samples fall."""

import pytest

from relaytree.node.ingest import input_monitor
from relaytree.node.ingest.input_monitor import MonitoredInput
from relaytree.node.ingest.mpegts_health import StreamHealth, check_packets
from relaytree.node.ingest.mpegts_packets import create_packet

STEP_S, RARE_PID = 0.05, 0x11


def is_ever_repeated(monkeypatch, loss_steps, sample_phase, is_timed=True):
    """Each step has one datagram. Every 40th also has a packet of `RARE_PID`, and every 18th a sample."""
    monkeypatch.setattr(input_monitor.time, "monotonic", lambda: 0.0)
    monitored, health, samples = MonitoredInput(), StreamHealth(), []
    health.watch_pids([], [])
    with monitored.track_counts(health.get_counts, *[health.take_error_times_s] if is_timed else []):
        for step in range(200):
            datagram = create_packet(0x100, step, b"video") + create_packet(RARE_PID, step // 40, b"") * (not step % 40)
            if step not in loss_steps:
                check_packets(health.state_bytes, datagram, step * STEP_S)
            if step % 18 == sample_phase:
                samples.append(monitored.take_sample(0, "main", "active", step * STEP_S))
    assert samples[-1].recent_errors == ("continuity_errors",)
    return any(sample.has_repeated_errors for sample in samples)


@pytest.mark.parametrize(
    ("loss_steps", "is_expected"), [((40,), False), ((45, 47), False), ((45, 64), False), ((45, 68), True)], ids=str
)
def test_losses_are_repeated_by_their_own_times(monkeypatch, loss_steps, is_expected):
    assert {is_ever_repeated(monkeypatch, loss_steps, phase) for phase in range(18)} == {is_expected}


@pytest.mark.parametrize(("loss_steps", "is_expected"), [((45, 64), False), ((45, 105), True)], ids=str)
def test_counts_without_times_are_repeated_only_if_that_is_certain(monkeypatch, loss_steps, is_expected):
    assert {is_ever_repeated(monkeypatch, loss_steps, phase, is_timed=False) for phase in range(18)} == {is_expected}
