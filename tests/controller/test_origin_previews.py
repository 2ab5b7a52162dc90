"""What `apply` and `drain` say about a change of origin."""

import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.controller.admin import drains
from relaytree.controller.admin.estimates import Change, estimate_change
from relaytree.controller.report_table import DemandRows
from relaytree.model.reports import NodeReport
from relaytree.planning.settings import PlannerSettings
from tests.controller.test_previews import create_preview
from tests.planning.test_origin_selection import BACKUP, BACKUP_SITE, CHANNELS, OriginDriver, create_network
from tests.support.planning import LARGE_MBPS, ORIGIN


@pytest.mark.parametrize("egress_mbps", [LARGE_MBPS, 1])
async def test_preview_has_the_bill_of_a_new_origin_or_names_the_channels_that_stay(egress_mbps):
    topology = create_network(backup_egress_mbps=egress_mbps)
    trunks = (replace(each, price_per_mbps=10) if each.source_site == BACKUP_SITE else each for each in topology.trunks)
    driver = OriginDriver(replace(topology, trunks=tuple(trunks)))
    channels = tuple(replace(channel, origin=BACKUP, backup_origin=None) for channel in topology.channels)
    preview = await create_preview(driver, Change(replace(driver.plan.topology, channels=channels)))
    is_feasible = egress_mbps == LARGE_MBPS
    assert (preview.after.bill.total > 10 * preview.before.bill.total) == is_feasible
    assert preview.blocked_channels == ([] if is_feasible else [channel.name for channel in channels])
    assert preview.ended_viewer_count == 0


def test_drain_has_no_alternative_if_the_backup_lacks_capacity():
    driver = OriginDriver(create_network(backup_egress_mbps=12))
    driver.drain_origin()
    driver.run_switchovers()
    epoch = driver.plan.epoch
    reports = {node: NodeReport(node, 1, epoch, published_channels=list(CHANNELS)) for node in (ORIGIN, BACKUP)}
    message, has_no_alternative = drains.describe_remaining_channels(driver.plan, ORIGIN, reports, set(CHANNELS), epoch)
    assert has_no_alternative and "capacity" in message


@pytest.mark.parametrize(("backup_channels", "is_ended"), [(CHANNELS, False), ((), True)])
async def test_preview_lets_a_backup_origin_with_publishers_replace_removed_trunks(backup_channels, is_ended):
    driver = OriginDriver(topology := create_network())
    trunks = tuple(each for each in topology.trunks if each.source_site != ORIGIN)
    channels, edges = np.array(sorted(driver.pairs), np.int32).T
    demand, publishers = (
        DemandRows(channels, edges, channels + 1),
        {ORIGIN: set(CHANNELS), BACKUP: set(backup_channels)},
    )
    change = Change(replace(driver.plan.topology, trunks=trunks))
    preview, _ = await estimate_change(driver.plan, demand, change, PlannerSettings(), publishers)
    assert preview.ended_pair_count == len(driver.pairs) * is_ended
