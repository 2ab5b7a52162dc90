"""Writes the plan entries of a drain between its two epochs, and of a finished one. Run it in a checkout of 5a5796e:

PYTHONPATH=. python PATH/create_handover_entries.py handover-5a5796e.msgpack
"""

import itertools
import sys
from pathlib import Path

import msgspec

from relaytree.model.plan_delta import compute_delta, compute_snapshot, encode_delta
from tests.planning.test_origin_selection import CHANNELS, OriginDriver, create_network


def encode_entries(driver):
    plans = [result.plan for result in driver.results]
    deltas = [compute_snapshot(plans[0]), *itertools.starmap(compute_delta, itertools.pairwise(plans))]
    return [encode_delta(delta) for delta in deltas]


if __name__ == "__main__":
    driver = OriginDriver(create_network(delay_bound_ms=2000))
    driver.drain_origin()
    driver.run_handovers(2)
    assert all(assignment.handover_epoch for assignment in driver.plan.origin_assignments.values())
    idle_driver = OriginDriver(create_network(), publishing_origins=())
    idle_driver.drain_origin()
    idle_driver.engine.close_channels(CHANNELS)
    idle_driver.run_handovers()
    entries = {"interrupted": encode_entries(driver), "safe": encode_entries(idle_driver)}
    Path(sys.argv[1]).write_bytes(msgspec.msgpack.encode(entries))
