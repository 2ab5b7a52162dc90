"""`relaytree plan`."""

from collections import Counter

from relaytree.cli.scenario_options import OutputOption, ProtectionOption, format_bill, prepare_output, write_output
from relaytree.cli.testbed_options import ScenarioArgument, Seed
from relaytree.planning.settings import PlannerSettings, Protection
from relaytree.testbed.builtin_scenarios import load_scenario
from relaytree.testbed.progress import Progress
from relaytree.testbed.simulation.snapshot import create_plan_report


def command(
    scenario: ScenarioArgument,
    output: OutputOption = None,
    protection: ProtectionOption = Protection.EDGE,
    seed: Seed = 1,
) -> None:
    """Plan the demand at time 0 with the live planner's code and defaults."""
    with Progress() as progress:
        progress.show_status("Loading the scenario")
        loaded_scenario = load_scenario(scenario, seed)
        prepare_output(output)
        progress.show_status("Planning; the first run also compiles the planner")
        report = create_plan_report(loaded_scenario, PlannerSettings(protection=protection))
    write_output(output, report)
    statistics = report.statistics
    reason_counts = Counter(reason for channel in report.channels.values() for reason in channel.refused.values())
    reasons = "".join(f", {count:,} for {reason}" for reason, count in sorted(reason_counts.items()))
    print(format_bill(report.bill, report.lower_bound))
    print(f"{statistics.pair_count:,} (channel, edge) pairs; {statistics.refused_pair_count:,} refused{reasons}")
    print(f"{statistics.unprotected_pair_count:,} pairs without failure protection")
    print(f"{len(report.links):,} links, planned in {report.planning_time_s:.2f} s")
