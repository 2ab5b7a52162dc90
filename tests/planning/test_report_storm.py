"""The planner does not answer an overload with more rate or more work."""

import numpy as np

from relaytree.model.reports import NodeReport
from relaytree.planning.bill import compute_bill
from relaytree.planning.capacity.temporary_rates import STREAM_SHARE
from tests.support.planning import EngineDriver, create_channel, create_topology, create_trunk

CHANNEL_COUNT, EDGES = 2500, range(1, 9)


def start_network():
    channels = [create_channel(index, bitrate_kbps=100) for index in range(CHANNEL_COUNT)]
    topology = create_topology([4, 4], [create_trunk(0, 1), create_trunk(1, 2)], channels)
    driver = EngineDriver(topology, [(channel, edge) for channel in range(CHANNEL_COUNT) for edge in EDGES])
    driver.run_for(3)
    return driver, compute_bill(topology, driver.plan.links).total


def list_bill_ratios(results, standing_bill):
    return [compute_bill(result.plan.topology, result.plan.links).total / standing_bill for result in results]


def test_lasting_requests_of_every_link_get_a_quarter_of_the_bill():
    driver, standing_bill = start_network()
    links, results = driver.plan.links, []
    for step in range(40):
        for source in np.unique(links["source"]).tolist():
            rows = links[links["source"] == source][["target", "limit_kbps"]].tolist()
            driver.engine.set_rate_requests(source, {target: (6 * limit + step, 0, 0) for target, limit in rows})
        results += driver.run_for(0.5)
    ratios = list_bill_ratios(results, standing_bill)
    assert 1.9 < max(ratios) < 2.05
    assert max(ratios[-10:]) < 1.05 + STREAM_SHARE


def test_blocked_reports_of_every_pair_raise_the_bill_little():
    driver, standing_bill = start_network()
    results = []
    for _ in range(20):
        for edge in EDGES:
            driver.engine.handle_report(
                NodeReport(edge, 1, driver.plan.epoch, blocked_channels=[*range(CHANNEL_COUNT)])
            )
        results += driver.run_for(0.2)
    assert 1 < max(list_bill_ratios(results, standing_bill)) < 1.2
