from relaytree.node.output.reachability import (
    ARRIVAL_TIMEOUT_S,
    EVIDENCE_LIFETIME_S,
    MIN_MISSING_COUNT,
    RETRY_INTERVAL_S,
    ArrivalMonitor,
)


def test_clients_that_ignore_redirects_do_not_exclude_an_edge_at_which_others_arrive():
    monitor = ArrivalMonitor()
    for time_s in range(100):
        if time_s % 4 == 0:
            monitor.record_arrival(time_s)
        monitor.record_redirects(1000, time_s)
        assert not monitor.is_unreachable(time_s + 0.5)


def test_few_missing_viewers_do_not_exclude_an_edge():
    monitor = ArrivalMonitor()
    for time_s in (0, EVIDENCE_LIFETIME_S + 1):
        monitor.record_redirects(MIN_MISSING_COUNT - 1, time_s)
        assert not monitor.is_unreachable(time_s + ARRIVAL_TIMEOUT_S)


def test_unreachable_edge_is_retried_with_one_viewer_and_reported_until_one_arrives():
    def get_state(time_s):
        return monitor.is_unreachable(time_s), monitor.is_avoided(time_s)

    monitor = ArrivalMonitor()
    monitor.record_redirects(MIN_MISSING_COUNT, 0)
    assert get_state(ARRIVAL_TIMEOUT_S / 2) == (False, False)
    assert get_state(ARRIVAL_TIMEOUT_S) == (True, True)
    assert get_state(RETRY_INTERVAL_S) == (True, False)
    monitor.record_redirects(1, RETRY_INTERVAL_S)
    assert get_state(RETRY_INTERVAL_S) == (True, True)
    monitor.record_arrival(2 * RETRY_INTERVAL_S)
    assert get_state(2 * RETRY_INTERVAL_S) == (False, False)
