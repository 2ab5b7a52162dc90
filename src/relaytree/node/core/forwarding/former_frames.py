"""Fetches the frames of a former origin for a resume at an edge whose present path lacks them.

The planner keeps the links of the former tree until those frames have expired. A *search* uses them without a
subscription, so it has no watermark and cannot close a loop. See journal/bugs/SW3-resume-across-switchover.md.

1. `FindFrames` climbs the former primary and backup parents. Each node takes part once in a search.
2. A node that has every frame holds them, and answers with `FrameOffer`. A relay passes on the first offer.
3. `FetchFrames` follows that offer upwards. The frames return like any resume's, within each link's reservation.

After a failover the last frame is unknown. A node then offers the consecutive frames that it has from the first one on,
and the edge searches again for the next frame. See journal/bugs/E3-resume-across-failover.md.
"""

import math
from itertools import takewhile

from relaytree.model.node_plan import NO_NODE
from relaytree.model.rate_requests import Purpose
from relaytree.node.core.buffers.ranges import FrameRange
from relaytree.node.core.forwarding import clock_notices, frames
from relaytree.node.core.forwarding.replays import MAX_RANGE_LENGTH
from relaytree.node.core.state import Channel, FrameSearch, IncomingLink, NodeState, OutgoingLink
from relaytree.node.core.wire import FRAME_ROUTING_HEADER, FetchFrames, FindFrames, FrameOffer
from relaytree.node.interface import Buffer
from relaytree.node.timing import ADMISSION_TIMEOUT_S, FAILOVER_SEARCH_TIMEOUT_S, MIN_RETRY_DELAY_S

# A node with this many searches of a channel sends no further one with `accepts_prefix`. That bounds the messages on
# a link during a failover's repair, for any number of viewers and edges below it.
MAX_SEARCH_COUNT = 16


def fetch_frames(node: NodeState, channel: Channel, sequences: range) -> bool:
    """Implements `DataPlane.fetch_former_frames`."""
    now_s, stop = node.clock(), channel.buffer.find_contiguous_start(sequences.stop - 1)
    if (start := next((each for each in range(sequences.start, stop) if each not in channel.buffer), None)) is None:
        return False
    searches = node.frame_searches.get(channel.index, {})
    for search in searches.values():
        if search.receiver is not channel or now_s >= search.deadline_s:
            continue
        if not (search.source or search.pending_links):
            if search.sequences.start == start:
                return False
        elif start in search.sequences:
            return True
        elif search.sequences.start > start:
            stop = min(stop, search.sequences.start)
    accepts_prefix = node.plan.get_assignment(channel.index).is_failover
    if accepts_prefix and len(searches) >= MAX_SEARCH_COUNT:
        return True  # The resume retries at the next frame, until its timeout.
    deadline_s = now_s + (FAILOVER_SEARCH_TIMEOUT_S if accepts_prefix else ADMISSION_TIMEOUT_S)
    search_id = node.generator.getrandbits(62)
    search = FrameSearch(search_id, channel.index, range(start, stop), deadline_s, channel, accepts_prefix)
    node.frame_searches.setdefault(channel.index, {})[search_id] = search
    _query_sources(node, search)
    return bool(search.pending_links)


def handle_request(node: NodeState, link: OutgoingLink, request: FindFrames | FetchFrames) -> None:
    search = node.frame_searches.get(request.channel, {}).get(request.search_id)
    if isinstance(request, FetchFrames):
        if search is not None and search.receiver is link:
            _start_transfer(node, search)
        return
    sequences = range(*request.sequences)
    is_oversized = not request.accepts_prefix and sequences.stop > sequences.start + MAX_RANGE_LENGTH
    if search is not None or not sequences or is_oversized:
        node.send_to_child(link, FrameOffer(request.channel, request.search_id))
        return
    deadline_s = node.clock() + request.timeout_ms / 1000
    search = FrameSearch(request.search_id, request.channel, sequences, deadline_s, link, request.accepts_prefix)
    searches = node.frame_searches.setdefault(request.channel, {})
    searches[request.search_id] = search
    link.frame_searches[search] = None
    channel = node.channels.get(request.channel)
    prefix = [] if channel is None else list(takewhile(channel.buffer.__contains__, sequences))
    if channel is not None and prefix and (request.accepts_prefix or prefix[-1] == sequences[-1]):
        search.frames = [channel.buffer[sequence] for sequence in prefix]
        offsets_ms = {first: offset for first, offset in channel.clocks.offsets_ms.items() if first < sequences.stop}
        size_bytes = sum(map(len, search.frames))
        node.send_to_child(link, FrameOffer(request.channel, search.search_id, size_bytes, offsets_ms))
    elif request.accepts_prefix and len(searches) > MAX_SEARCH_COUNT:
        _fail_search(node, search)
    else:
        _query_sources(node, search, link.target)


def handle_offer(node: NodeState, link: IncomingLink, offer: FrameOffer) -> None:
    search = node.frame_searches.get(offer.channel, {}).get(offer.search_id)
    if search is None or link not in search.pending_links:
        return
    search.pending_links.remove(link)
    if not offer.size_bytes:
        if not search.pending_links:
            _fail_search(node, search)
        return
    search.pending_links.clear()
    search.source, search.awaited_bytes = link, offer.size_bytes
    offsets_ms = {first: offset + link.clock.offset_ms for first, offset in offer.clock_offsets_ms.items()}
    if (channel := node.channels.get(search.channel)) is not None:
        clock_notices.record_offsets(node, channel, offsets_ms | channel.clocks.offsets_ms)
    if isinstance(search.receiver, Channel):
        _start_transfer(node, search)
    elif search in search.receiver.frame_searches:
        node.send_to_child(search.receiver, FrameOffer(search.channel, search.search_id, offer.size_bytes, offsets_ms))


def receive_fragment(node: NodeState, link: IncomingLink, fragment: bytes) -> None:
    """Take a fragment of a requested frame, if it belongs to a search. A subscription on `link` may require it too."""
    _, index, _, _, _, sequence = FRAME_ROUTING_HEADER.unpack_from(fragment)
    for search in list(node.frame_searches.get(index, {}).values()):
        if search.source is not link or not search.is_fetched or sequence not in search.sequences:
            continue
        if sequence in search.received_sequences or (frame := search.assembler.add_fragment(fragment)[1]) is None:
            continue
        search.received_sequences.add(sequence)
        if not isinstance(search.receiver, Channel):
            _queue_frame(search, search.receiver, frame)
        elif node.channels.get(index) is search.receiver:
            search.awaited_bytes -= len(frame)
            if search.accepts_prefix and search.awaited_bytes <= 0:
                search.deadline_s = node.clock()  # Another node may have the frames after this prefix.
            frames.receive_replayed_frame(node, search.receiver, frame)


def expire_searches(node: NodeState, now_s: float) -> float:
    """Return the next deadline."""
    deadline_s = math.inf
    for index, searches in list(node.frame_searches.items()):
        for search in list(searches.values()):
            if now_s < search.deadline_s:
                deadline_s = min(deadline_s, search.deadline_s)
                continue
            del searches[search.search_id]
            if isinstance(search.receiver, OutgoingLink):
                search.receiver.frame_searches.pop(search, None)
        if not searches:
            del node.frame_searches[index]
    return deadline_s


def _query_sources(node: NodeState, search: FrameSearch, requester: int = NO_NODE) -> None:
    """Under overload, a viewer's replay would delay running streams, so no such link is asked."""
    now_s, sequences = node.clock(), (search.sequences.start, search.sequences.stop)
    timeout_ms = math.floor(1000 * max(0.0, search.deadline_s - now_s))
    request = FindFrames(search.channel, search.search_id, sequences, timeout_ms, search.accepts_prefix)
    sources = node.plan.former_parents.get(search.channel, node.incoming_links)  # A restarted edge has none.
    links = filter(None, map(node.incoming_links.get, sorted(set(sources) - {requester})))
    for link in () if node.overload.is_ingress_limited(now_s) else links:
        if link.row.limit_kbps and link.is_reachable and not (link.is_slow(now_s) or link.capacity.is_overloaded):
            link.outbox += node.create_ping(link)  # Its answer gives the clock offset of an idle link.
            node.send_to_parent(link, request)
            search.pending_links.add(link)
    if not search.pending_links:
        _fail_search(node, search)


def _fail_search(node: NodeState, search: FrameSearch) -> None:
    if isinstance(search.receiver, Channel):
        search.deadline_s = node.clock() + MIN_RETRY_DELAY_S  # Until then, it answers the resumes of its first frame.
        if search.receiver.viewers.listener is not None:
            search.receiver.viewers.listener.handle_replay_limit()
    elif search in search.receiver.frame_searches:
        node.send_to_child(search.receiver, FrameOffer(search.channel, search.search_id))


def _start_transfer(node: NodeState, search: FrameSearch) -> None:
    search.is_fetched = True
    if search.source is not None:
        node.send_to_parent(search.source, FetchFrames(search.channel, search.search_id))
    elif isinstance(search.receiver, OutgoingLink):
        held_frames, search.frames = search.frames, []
        for frame in held_frames:
            _queue_frame(search, search.receiver, frame)


def _queue_frame(search: FrameSearch, link: OutgoingLink, frame: Buffer) -> None:
    if search in link.frame_searches:  # Otherwise the link has another connection.
        search.awaited_bytes = max(0, search.awaited_bytes - len(frame))
        frame_range = FrameRange(search.sequences.start, search.sequences.stop - 1, Purpose.RESUME, search.deadline_s)
        link.shaper.replay_queue.add_frame(frame, frame_range, 1.0)
        link.shaper.has_backlog = True
