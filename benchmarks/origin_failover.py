"""Times the epoch that moves a whole origin site's channels to their backups: python -m benchmarks.origin_failover."""

import time

import typer
from msgspec.structs import replace

from relaytree.model.plan import create_empty_plan
from relaytree.model.plan_delta import compute_delta, encode_delta
from relaytree.model.reports import NodeReport
from relaytree.model.sizing import Descriptor
from relaytree.planning.bill import compute_bill
from relaytree.planning.engine import PlanningEngine, compile_kernels
from relaytree.testbed.builtin_scenarios import load_scenario

VIDEO_BURST_S, VIDEO_DEVIATION_SHARE = 0.25, 0.25


def main(scenario_name: str = "curlew", variable_bitrate: bool = True) -> None:
    scenario = load_scenario(scenario_name)
    nodes, demand = scenario.topology.nodes, scenario.get_demand_at(0)
    origins = [index for index, node in enumerate(nodes) if node.role == "origin"]
    backups = {origin: origins[index - len(origins) // 2] for index, origin in enumerate(origins)}
    channels = tuple(replace(channel, backup_origin=backups[channel.origin]) for channel in scenario.topology.channels)
    compile_kernels()
    for site in sorted({nodes[origin].site for origin in origins}):
        engine = PlanningEngine(create_empty_plan(replace(scenario.topology, channels=channels)))
        engine.update_demand(demand["channel"], demand["edge"], demand["viewers"])
        rates_kbps = {index: channel.bitrate_kbps for index, channel in enumerate(channels) if variable_bitrate}
        engine.set_descriptors(
            {
                key: Descriptor(rate, VIDEO_BURST_S * rate, VIDEO_DEVIATION_SHARE * rate)
                for key, rate in rates_kbps.items()
            }
        )
        for origin in origins:
            engine.handle_report(NodeReport(origin, 1, 0, published_channels=list(range(len(channels)))))
        engine.compute_plan(0)
        engine.acknowledge_epoch(1)
        engine.set_lost(frozenset(origin for origin in origins if nodes[origin].site == site), frozenset())
        old_plan, start_time_s = engine.plan, time.perf_counter()
        statistics = engine.compute_plan(1).statistics
        size_kib = len(encode_delta(compute_delta(old_plan, engine.plan))) // 1024
        old_bill, bill = (compute_bill(plan.topology, plan.links).total for plan in (old_plan, engine.plan))
        print(
            f"{scenario.topology.sites[site].name}: {len(engine.plan.origin_assignments)} channels in "
            f"{time.perf_counter() - start_time_s:.2f} s, {size_kib} KiB, bill {old_bill:,.0f} to {bill:,.0f}, "
            f"{statistics.refused_pair_count} refused pairs"
        )


if __name__ == "__main__":
    typer.run(main)
