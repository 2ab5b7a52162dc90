"""`relaytree order`."""

import math
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from relaytree.cli.admin_client import JsonFlag
from relaytree.cli.admin_output import print_json, print_records
from relaytree.cli.scenario_options import HopMarginOption, ProtectionOption, prepare_output
from relaytree.cli.testbed_options import Seed
from relaytree.cli.video_options import FrameTracesOption, create_video_settings
from relaytree.model.errors import InputError
from relaytree.model.scenario_files import read_trunks, update_commitments, write_trunks
from relaytree.model.topology import Topology
from relaytree.planning.engine import compile_kernels
from relaytree.planning.settings import DEDICATED_HOST_HOP_MARGIN_MS, PlannerSettings, Protection
from relaytree.testbed.bill_model.ordering import Order, OrderSettings, compute_order
from relaytree.testbed.builtin_scenarios import load_scenario
from relaytree.testbed.progress import Progress
from relaytree.testbed.video.settings import VideoKind

_MIN_GROWTH_FACTOR, _MAX_GROWTH_FACTOR = 0.01, 100
_PRINTED_CHANNEL_COUNT = 50


def command(
    scenarios: Annotated[list[str], typer.Argument(help="One scenario for each day. The first has the trunks.")],
    output: Annotated[Path, typer.Option(dir_okay=False, help="Receives trunks.csv with the new committed_mbps.")],
    growth: Annotated[float, typer.Option(help="Order for this multiple of the days' traffic.")] = 1.0,
    budget: Annotated[float | None, typer.Option(help="The most that the commitments may cost per month.")] = None,
    video: Annotated[VideoKind | None, typer.Option(help="The streams' frame sizes.", show_default="vbr")] = None,
    frame_traces: FrameTracesOption = None,
    hop_margin_ms: HopMarginOption = DEDICATED_HOST_HOP_MARGIN_MS,
    protection: ProtectionOption = Protection.EDGE,
    seed: Seed = 1,
    is_json: JsonFlag = False,
) -> None:
    """Write the commitments that serve and protect every given day, at the least cost that the planner finds."""
    if not _MIN_GROWTH_FACTOR <= growth <= _MAX_GROWTH_FACTOR:
        raise InputError(f"--growth is {growth}; expected a factor from {_MIN_GROWTH_FACTOR} to {_MAX_GROWTH_FACTOR}")
    if budget is not None and not budget >= 0:
        raise InputError(f"--budget is {budget}; expected a monthly cost of at least 0")
    settings = OrderSettings(
        PlannerSettings(protection=protection, hop_margin_ms=hop_margin_ms),
        create_video_settings(video or (None if frame_traces else VideoKind.VBR), frame_traces, seed),
        growth,
        math.inf if budget is None else budget,
    )
    with Progress() as progress:
        progress.show_status("Loading the scenarios")
        days = [load_scenario(scenario, seed) for scenario in scenarios]
        if is_update := output.name in ("trunks.csv", "trunks.csv.gz") and output.exists():
            _require_same_trunks(output, days[0].topology, scenarios[0])
        else:
            prepare_output(output)
        progress.show_status("Loading the planner; the first run compiles it")
        compile_kernels()
        topology, order = compute_order(days, settings, progress.show_status)
    if is_update:
        _require_same_trunks(output, topology, scenarios[0])  # The file may have been edited during the computation.
        update_commitments(topology, output)
    else:
        write_trunks(topology, output)
    if is_json:
        print_json(msgspec.to_builtins(order))
    else:
        _print_order(order)
        print(f"Wrote {output}; put it in the network's directory as trunks.csv, and run `relaytree apply`.")


def _require_same_trunks(path: Path, topology: Topology, scenario: str) -> None:
    """The trunks at `path` may differ from those of `topology` only in their commitments."""
    stored, ordered = (
        {msgspec.structs.replace(trunk, committed_mbps=0.0) for trunk in trunks}
        for trunks in (read_trunks(path, topology), topology.trunks)
    )
    if differing_sites := [trunk.sites for trunk in stored ^ ordered]:
        raise InputError(
            f"{path}: trunk {topology.format_trunk(min(differing_sites))} differs from that of the first scenario, "
            f"{scenario}; name {path.parent} first to order for this file, or choose another --output"
        )


def _print_order(order: Order) -> None:
    print_records(msgspec.to_builtins(order.trunks))
    trunk_count = sum(trunk.committed_mbps > 0 for trunk in order.trunks)
    change = order.monthly_cost - order.previous_monthly_cost
    print(f"\n{trunk_count:,} trunks cost {order.monthly_cost:,.2f} per month, {change:+,.2f} from today's contract.")
    if order.refused_pair_count or order.unprotected_pair_count:
        print(
            f"On these commitments, up to {order.refused_pair_count:,} pairs of a peak are refused and "
            f"{order.unprotected_pair_count:,} are unprotected; `relaytree plan` names the reasons."
        )
    if order.exceeded_trunk_count:
        print(f"The plan of a peak still exceeds the commitments of {order.exceeded_trunk_count:,} trunks.")
    if channels := order.refused_channels:
        print(
            f"\nAll demand costs {order.unlimited_monthly_cost:,.2f}. Within the budget, {len(channels):,} channels "
            f"with {sum(channel.viewer_count for channel in channels):,} viewers would be refused, "
            "lowest priority first:"
        )
        print_records(msgspec.to_builtins(channels[:_PRINTED_CHANNEL_COUNT]))
        if len(channels) > _PRINTED_CHANNEL_COUNT:
            print(f"--json lists the other {len(channels) - _PRINTED_CHANNEL_COUNT:,}.")
