import dataclasses

import numpy as np
import pytest

from relaytree.controller.admin.bill_report import BillQuery, create_bill_report
from relaytree.controller.admin.ledger import Ledger
from relaytree.model.plan import LEASE_DTYPE
from tests.controller.test_admin import NEW_YEAR_S, create_plan


def create_leased_plan(rates_kbps, leases_kbps):
    leases = np.array([(*sites, rate_kbps, 0) for sites, rate_kbps in leases_kbps.items()], LEASE_DTYPE)
    return dataclasses.replace(create_plan(1, rates_kbps), leases=leases)


@pytest.mark.parametrize("grouping", ["link", "trunk", "channel", "interval"])
def test_every_grouping_charges_the_leases(grouping):
    ledger = Ledger()
    for time_s, plan in (
        (0, None),
        (10, create_leased_plan({(0, 1): 3000, (1, 2): 2000}, {(0, 1): 10_000, (1, 2): 5000})),
        (20, create_leased_plan({(0, 1): 13_000, (1, 2): 2000}, {(0, 1): 20_000, (1, 2): 5000})),
    ):
        ledger.charge_until(NEW_YEAR_S + time_s, plan)
        ledger = Ledger.decode(ledger.encode())
    report = create_bill_report(ledger, plan, BillQuery(grouping))
    assert report.total == sum(row["cost"] for row in report.rows) == 15 * 4.0 + 5 * 2.0 + 2 * 0.5
    if grouping == "trunk":
        uses = [(row["reserved_mbps"], row["leased_mbps"], row["cost"]) for row in report.rows]
        assert uses == [(8, 15, 60), (2, None, 1), (0, 5, 10)]
    if grouping == "interval":
        assert [(row["origin"], row["trunk"], row["local"]) for row in report.rows] == [(60, 10, 1)]
