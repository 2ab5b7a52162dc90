"""The months that the ledger keeps when the leader's wall clock is wrong."""

from datetime import datetime

import pytest

from relaytree.controller.admin.bill_report import BillQuery, create_bill_report
from relaytree.controller.admin.ledger import MAX_STORED_MONTH_COUNT, Ledger
from tests.controller.test_admin import create_plan

PLAN = create_plan(1, {(0, 1): 1000})


def parse_date(date):
    return datetime.fromisoformat(f"{date}T00:00Z").timestamp()


@pytest.mark.parametrize("wrong_date", ["1970-01-02", "2031-01-05", "2031-04-05", "2040-01-05"])
def test_wrong_clock_removes_no_month_early(wrong_date):
    ledger = Ledger()
    for date in ("2030-10-01", "2031-03-30"):
        ledger.charge_until(parse_date(date), PLAN)
    for date in (wrong_date, "2031-03-30"):
        ledger.charge_until(parse_date(date), PLAN, elapsed_s=1)
    assert ledger.months["2031-01"].duration_s >= 31 * 86_400
    ledger.charge_until(parse_date("2031-04-30"), PLAN)
    assert ledger.months["2031-02"].duration_s == 28 * 86_400
    ledger.charge_until(parse_date("2031-06-02"), PLAN)
    assert min(ledger.months) == "2031-04"


def test_long_interval_starts_within_its_month():
    ledger = Ledger()
    for date in ("2031-02-20", "2031-03-10"):
        ledger.charge_until(parse_date(date), PLAN)
    rows = create_bill_report(ledger, PLAN, BillQuery("interval", interval_s=7 * 86_400)).rows
    assert [(row["start_time"][:10], row["duration_s"] / 86_400) for row in rows] == [
        ("2031-03-01", 5),
        ("2031-03-06", 4),
    ]


def test_number_of_wrong_months_is_bounded():
    ledger = Ledger()
    for year in range(2031, 2131):
        ledger.charge_until(parse_date(f"{year}-01-05"), PLAN, elapsed_s=1)
    assert len(ledger.months) == MAX_STORED_MONTH_COUNT
