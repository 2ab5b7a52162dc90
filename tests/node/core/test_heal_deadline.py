"""Outages on fully reserved links, in which a restarted edge refuses a buffered resume until it has expired."""

import pytest

from tests.support.forwarding.checks import ViolationError
from tests.support.forwarding.outages import run_outages


@pytest.mark.xfail(reason="K28", strict=True, raises=ViolationError)
def test_restarted_edge_serves_within_two_seconds_of_the_heal():
    for seed in (23, 231, 264, 613, 835, 959, 1044, 1181, 1427, 1830, 1937, 1978, 1993):
        run_outages(seed)
