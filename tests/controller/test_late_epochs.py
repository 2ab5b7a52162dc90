"""Epoch 2 is proposed at 10 s and replaced at 110 s. It changes the prices and the links."""

import asyncio
import dataclasses
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.controller.admin.bill_report import BillQuery, create_bill_report
from relaytree.controller.admin.late_epochs import LateEpochs
from relaytree.controller.admin.ledger import Ledger
from relaytree.controller.frontend.service import Frontend
from relaytree.model.control_messages import EntryChunk, EpochReceipt, NodeHello
from relaytree.model.plan import LINK_DTYPE, create_empty_plan
from relaytree.model.plan_delta import compute_snapshot
from tests.support.planning import create_topology, create_trunk

TIMELY = [EpochReceipt(1, 2, 10), EpochReceipt(2, 3, 110)]
LATE = [EpochReceipt(1, 2, 5100), EpochReceipt(2, 3, 5110)]
CUT_OFF = [EpochReceipt(1, 3, 111)]
RESTARTED = [EpochReceipt(0, 2, 100), EpochReceipt(2, 3, 110)]
# Its nodes had epoch 1 until then, but connected only after the leader.
RESTARTED_IN_OUTAGE = [EpochReceipt(0, 2, 5100), EpochReceipt(2, 3, 5110)]


def create_plan(epoch, price_per_mbps, reserved_kbps):
    topology = create_topology([1], [replace(create_trunk(0, 1), price_per_mbps=price_per_mbps)])
    links = np.zeros(1, LINK_DTYPE)
    links["target"], links["reserved_kbps"] = 1, reserved_kbps
    return dataclasses.replace(create_empty_plan(topology), epoch=epoch, links=links)


@pytest.mark.parametrize(
    ("receipts", "expected_duration_s", "estimated_duration_s"),
    [
        ((LATE, LATE), 10, 0),
        ((LATE, CUT_OFF), 10, 0),
        ((CUT_OFF, TIMELY), 100, 0),
        ((RESTARTED, RESTARTED), 100, 0),
        ((LATE, []), 10, 90),
        pytest.param(
            (RESTARTED_IN_OUTAGE, RESTARTED_IN_OUTAGE),
            10,
            0,
            marks=pytest.mark.xfail(reason="U28", strict=True, raises=AssertionError),
        ),
    ],
)
def test_epoch_is_charged_for_as_long_as_a_frontend_held_it(receipts, expected_duration_s, estimated_duration_s):
    ledger, late_epochs, plan = Ledger(), LateEpochs(frontend_count=2), create_plan(2, 2.0, 5000)
    late_epochs.record_charge(ledger.charge_until(10, create_plan(1, 1.0, 1000), 10), 2, now_s=10)
    late_epochs.record_charge(ledger.charge_until(110, plan, 100), 3, now_s=110)
    for now_s in (111, 130, 131):
        if correction := late_epochs.find_correction(dict(zip("ab", receipts, strict=True)), 0, now_s):
            ledger = Ledger.decode(ledger.encode())
            ledger.apply_correction(correction, plan.topology)
    report = create_bill_report(ledger, plan, BillQuery("interval"))
    expected_cost = (10 * expected_duration_s + 110 - expected_duration_s) / 110
    assert (report.total, report.rows[0]["cost"]) == pytest.approx((expected_cost, expected_cost))
    assert (report.duration_s, report.estimated_duration_s) == (110, estimated_duration_s)
    (trunk,), (usage,) = (create_bill_report(ledger, plan, BillQuery(by)).rows for by in ("trunk", "usage"))
    expected_mbps = (5 * expected_duration_s + 110 - expected_duration_s) / 110
    assert [trunk["reserved_mbps"], trunk["p95_mbps"], usage["mean_mbps"]] == pytest.approx([expected_mbps] * 3, 1e-3)


@pytest.mark.parametrize(("node_epochs", "expected_epoch"), [([], 0), ([None, 5, 6], 6), ([6, 7], 7)])
async def test_first_receipt_of_a_frontend_follows_the_latest_epoch_of_its_nodes(node_epochs, expected_epoch):
    frontend, tasks = Frontend([], Mock()), []
    frontend.links = [link := Mock()]
    for index, epoch in enumerate(node_epochs):
        connection = Mock(receive=AsyncMock(return_value=NodeHello(1, epoch)))
        connection.peer.name, connection.dispatch_messages = f"other-{index}", lambda _handler: asyncio.Future()
        tasks.append(asyncio.create_task(frontend.handle_node_connection(connection)))
    await asyncio.sleep(0)
    frontend.handle_delta(compute_snapshot(create_plan(7, 1.0, 1000)), EntryChunk(b"", "hash"))
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)
    (receipt,) = link.pending.receipts.append.call_args.args
    assert (receipt.previous_epoch, receipt.epoch) == (expected_epoch, 7)
