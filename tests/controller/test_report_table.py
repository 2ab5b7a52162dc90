import math
import random
from array import array
from itertools import chain

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from relaytree.controller.report_table import ReportTable, compute_current_demand, find_report_error
from relaytree.model.control_messages import SequencedReport
from relaytree.model.reports import NodeReport
from relaytree.model.sizing import Descriptor
from tests.support.plans import create_topology

EDGE = 1


def create_report(sequence=1, counts=(), is_snapshot=False, start_epoch=1, node=EDGE, **fields) -> SequencedReport:
    state = NodeReport(node, incarnation=7, epoch=1, is_snapshot=is_snapshot, **fields)
    return SequencedReport(start_epoch, sequence, state, array("I", chain(*dict(counts).items())).tobytes())


def get_counts(table: ReportTable) -> dict[int, int]:
    demand = compute_current_demand(list(table.reports.values()))
    return dict(zip(demand.channels.tolist(), demand.viewer_counts.tolist(), strict=True))


@settings(deadline=None, max_examples=50)
@given(st.randoms(use_true_random=True))
def test_interleaved_streams_of_two_frontends_give_the_latest_demand(generator: random.Random):
    counts, reports = {}, []
    for sequence in range(1, 100):
        changes = {generator.randrange(300): generator.randrange(3) for _ in range(generator.randrange(20))}
        counts = {channel: count for channel, count in (counts | changes).items() if count}
        is_snapshot = sequence in (1, 30)
        reports.append(create_report(sequence, counts if is_snapshot else changes, is_snapshot))
    streams, table = [reports[:60], reports[29:]], ReportTable()
    while streams := [stream for stream in streams if stream]:
        report = generator.choice(streams).pop(0)
        if table.is_next(report):
            table.add_report(report)
    assert get_counts(table) == counts


def test_merged_report_continues_each_report_that_it_overlaps():
    reports = [create_report(sequence, {sequence: 1}, is_snapshot=sequence == 1) for sequence in range(1, 7)]
    merged_table, table, continued_sequences = ReportTable(), ReportTable(), []
    for report in reports[2:5]:
        merged_table.add_report(report)
    for report in reports:
        table.add_report(report)
        continued_sequences += [report.sequence] * table.is_next(merged_table.reports[EDGE])
    assert continued_sequences == [2, 3, 4]


def test_delayed_snapshot_of_an_earlier_process_is_outdated():
    table = ReportTable()
    table.add_report(create_report(1, is_snapshot=True, start_epoch=9))
    assert not table.is_next(create_report(500, is_snapshot=True, start_epoch=4))
    assert not table.is_next(create_report(2, start_epoch=4))
    assert table.is_next(create_report(1, is_snapshot=True, start_epoch=10))


def test_repeated_changes_do_not_grow_the_table():
    table = ReportTable()
    for sequence in range(1, 10_000):
        table.add_report(create_report(sequence, {sequence % 5: sequence}, is_snapshot=sequence == 1))
    assert len(table.reports[EDGE].viewer_counts) <= 2048
    assert get_counts(table) == {sequence % 5: sequence for sequence in range(9995, 10_000)}


def test_compaction_of_changes_keeps_the_end_of_a_demand():
    table = ReportTable()
    table.add_report(create_report(1, {9: 0}))
    table.add_report(create_report(2, dict.fromkeys(range(10, 400), 1)))
    assert array("I", table.take_reports()[0].viewer_counts)[:2].tolist() == [9, 0]


@pytest.mark.parametrize(
    ("report", "expected_error"),
    [
        (create_report(node=2), "node=2; expected 1"),
        (create_report(counts={6: 1}), "channel index"),
        (create_report(counts={0: 1 << 31}), "count"),
        (create_report(viewer_counts={0: 1}), "packed"),
        (SequencedReport(1, 1, NodeReport(EDGE, 1, 1), b"123"), "packed"),
        (create_report(blocked_channels=[-1]), "channel index"),
        (create_report(suspected_sources=[8]), "node index"),
        (create_report(excess_kbps={2: -5}), "count"),
        (create_report(slow_sources_ms={2: math.nan}), "not a number"),
        (create_report(descriptors={0: Descriptor(1, 1, 1)}), "an edge reports a descriptor"),
    ],
)
def test_invalid_report_is_described(report, expected_error):
    assert expected_error in find_report_error(report, EDGE, create_topology())


def test_valid_report_has_no_error():
    report = create_report(counts={5: 9}, blocked_channels=[5], suspected_sources=[7], slow_sources_ms={0: 3.5})
    report.state.epoch = 1 << 32
    assert find_report_error(report, EDGE, create_topology()) is None
