from array import array

import msgspec

from relaytree.controller.planner.report_queue import MAX_BATCH_SIZE_BYTES, MAX_BYTES_PER_S, ReportQueue
from relaytree.model.control_messages import SequencedReport
from relaytree.model.reports import NodeReport

BLOCKED_CHANNELS = list(range(1000, 1300))


def add_report(queue, node, pairs=(), previous=None, is_origin=False, **fields):
    report = SequencedReport(1, 1, NodeReport(node, 1, 7, **fields), array("I", pairs).tobytes())
    queue.add_report(report, previous, is_origin)
    return report


def decode_reports(batch):
    return [msgspec.msgpack.decode(data, type=NodeReport) for data in batch.encoded_reports]


def test_only_a_report_with_a_condition_or_its_end_reaches_the_engine_whole():
    queue, batches = ReportQueue(), []
    for fields in ({"steered_percent": 5}, {"closed_sources": [1]}, {}, {}):
        add_report(queue, 3, **fields)
        batches.append(queue.take_batch(0.0))
    assert [batch.acknowledgements.tolist() for batch in batches] == [[[3, 7, 5]], [], [], [[3, 7, 0]]]
    assert [[report.closed_sources for report in decode_reports(batch)] for batch in batches] == [[], [[1]], [[]], []]


def test_snapshot_ends_only_the_pairs_that_it_omits():
    queue = ReportQueue()
    previous = add_report(ReportQueue(), 3, [10, 1, 11, 2], is_snapshot=True)
    add_report(queue, 3, [11, 4], previous, is_snapshot=True, is_draining=True)
    batch = queue.take_batch()
    assert [column.tolist() for column in batch.demand] == [[10, 11], [3, 3], [0, 4]]
    assert not decode_reports(batch)[0].is_snapshot


def test_storm_delays_no_demand_no_origin_and_no_first_condition_and_starves_no_node():
    queue, edges, served_nodes = ReportQueue(), range(1000), set()
    for step in range(30):
        for node in edges:
            add_report(queue, node, [5, step], blocked_channels=BLOCKED_CHANNELS)
        add_report(queue, 2000, is_origin=True, published_channels=[step])
        add_report(queue, 3000 + step, blocked_channels=[1])
        batch = queue.take_batch(step / 10)
        nodes = {report.node for report in decode_reports(batch)}
        assert batch.demand.viewer_counts.tolist() == [step] * len(edges)
        assert 2000 in nodes
        assert step == 0 or 3000 + step in nodes
        assert sum(map(len, batch.encoded_reports)) <= (MAX_BYTES_PER_S / 10 if step else MAX_BATCH_SIZE_BYTES)
        served_nodes |= nodes
    assert served_nodes >= set(edges)
    assert queue.has_waiting_reports


def test_later_report_replaces_a_waiting_one():
    queue = ReportQueue()
    for node in range(1000):
        add_report(queue, node, blocked_channels=BLOCKED_CHANNELS)
    blocked_nodes = {report.node for report in decode_reports(queue.take_batch(0.0))}
    for node in range(1000):
        add_report(queue, node)
    batch = queue.take_batch(1.0)
    assert decode_reports(batch) == [NodeReport(node, 1, 7) for node in sorted(blocked_nodes)]
    assert set(batch.acknowledgements[:, 0].tolist()) == set(range(1000)) - blocked_nodes
    assert not queue.has_waiting_reports


def test_fields_for_the_operator_take_none_of_the_workers_time():
    queue = ReportQueue()
    add_report(queue, 3, late_delays_ms=bytes(80), refused_requests=((1, "capacity"),))
    add_report(queue, 4, is_origin=True, input_health=bytes(1000))
    batch = queue.take_batch(0.0)
    assert batch.acknowledgements.tolist() == [[3, 7, 0]]
    assert decode_reports(batch) == [NodeReport(4, 1, 7)]


def test_held_report_of_an_origin_delays_no_other_and_leaves_at_its_first_deadline():
    queue = ReportQueue()
    add_report(queue, 0, is_origin=True, stalled_channels=(1,))
    add_report(queue, 1, is_origin=True)
    for end_time_s in (0.1, 0.2):
        queue.hold_report(0, end_time_s)
    assert [report.node for report in decode_reports(queue.take_batch(0.05))] == [1] and queue.has_waiting_reports
    assert [report.stalled_channels for report in decode_reports(queue.take_batch(0.1))] == [(1,)]
    assert not queue.has_waiting_reports
