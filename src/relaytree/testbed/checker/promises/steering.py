"""A redirect leads to a working edge of the same site, and the viewers of a dead edge continue at another one."""

from collections.abc import Iterator

from relaytree.testbed.checker.streams import Stream
from relaytree.testbed.checker.timelines.faults import RECOVERY_LIMIT_S
from relaytree.testbed.checker.violations import Kind, Violation


def check_redirect(stream: Stream) -> Iterator[Violation]:
    if (redirect := stream.redirect) is None:
        return
    pair, observations, time_s = stream.pair, stream.pair.observations, redirect.request.start_time_s
    source, target = (observations.topology.nodes[each.pair.edge] for each in (redirect, stream))
    outages = observations.faults.select_lasting_outages(time_s - RECOVERY_LIMIT_S, stream.request.start_time_s)
    if source.site != target.site:
        yield redirect.create_violation(Kind.WRONG_ANSWER, time_s, f"redirected to {target.name} in another site")
    elif any(pair.edge in each.nodes and (each.is_kill or each in pair.pauses) for each in outages):
        message = f"redirected to {target.name}, which had been down for over {RECOVERY_LIMIT_S:g} s"
        yield redirect.create_violation(Kind.WRONG_ANSWER, time_s, message)


def check_failovers(stream: Stream) -> Iterator[Violation]:
    """After the kill of its edge alone, a steered viewer is live within 2 s and has lost no frame."""
    observations = stream.pair.observations
    if stream.is_continued or not observations.manifest.load.is_steered:
        return
    streams, faults = stream.list_viewer_streams(), observations.faults
    for index, lost_stream in enumerate(streams[:-1]):
        pair, time_s = lost_stream.pair, lost_stream.request.end_time_s
        if lost_stream.request.outcome != "lost" or not len(lost_stream.sequences):
            continue
        outages = faults.select_outages(time_s - RECOVERY_LIMIT_S, time_s + RECOVERY_LIMIT_S)
        kills = [each for each in outages if not each.is_planner_fault]
        if len(kills) != 1 or kills[0].nodes != {pair.edge} or pair.is_site_cut_off(outages):
            continue
        deadline_s = kills[0].start_time_s + RECOVERY_LIMIT_S + observations.clock_offset_s
        for start_time_s, end_time_s in observations.operations.list_stalls_s(pair.channel):
            if start_time_s < deadline_s:  # No live frame exists while the publisher stalls.
                deadline_s = max(deadline_s, end_time_s + pair.delay_bound_s + observations.clock_offset_s)
        later_streams = streams[index + 1 :]
        live_times_s = (time_s for each in later_streams for time_s in each.receive_times_s[each.is_live][:1])
        live_time_s = next(live_times_s, stream.request.end_time_s)
        gaps = [(each, gap) for each in later_streams for gap in each.request.gaps if gap.time_s <= live_time_s]
        if live_time_s > deadline_s or gaps:
            message = (
                f"after the kill of its edge the viewer had no live frame for {live_time_s - time_s:.3f} s, "
                f"and lost {sum(each.count_lost_frames(gap) for each, gap in gaps)} frames"
            )
            yield lost_stream.create_violation(Kind.VIEWER_FAILOVER, time_s, message)
