"""Check the record of run.py against the promises. With --plant-errors, show that each check can fail."""

import argparse
import bisect
import collections
import itertools
import json
import math
import sys
from pathlib import Path

import numpy as np
from record import DEADLINE_S, DELAY_BOUND_S, Record
from video import GOP_SIZE, STAMP, STAMP_PID, STAMP_PREFIX, VIDEO_PID, get_pid, remove_tables, split_packets
from workload import HIGH_CHANNEL, SLOWDOWNS

Location = collections.namedtuple("Location", "publisher start end picture is_picture_start send_s")
MAX_LATENESS_S = 10
MAX_P99_LAG_S, MAX_LAG_S = 0.1, 0.4  # Later timers of the clients or emulators make a run invalid.


class Checker:
    """A kind in parentheses is an observation that the guarantees permit."""

    def __init__(self, record):
        self.record, self.results, self.counts = record, collections.defaultdict(list), collections.Counter()
        self.locations, self.delays_s, self.audio_streams = {}, [], {}

    def add_result(self, kind, time_s, message, request=None):
        if request:
            age_s = time_s - request["start_s"]
            message = f"{request['channel']}@{request['edge']} age={age_s:.2f} {request.get('query', 'HLS')} {message}"
        self.results[kind].append((time_s, message))

    def locate_bytes(self, channel, data, previous=None):
        """Return where a publisher of `channel` sent `data`, which has no tables, or None."""
        record, stamp_index = self.record, data.find(STAMP_PREFIX)
        if stamp_index >= 0:
            publisher, picture = STAMP.unpack_from(data, stamp_index + len(STAMP_PREFIX))
            start = (
                record.streams[publisher].find(STAMP_PREFIX, record.picture_offsets[publisher][picture]) - stamp_index
            )
        elif previous:
            publisher, start = previous.publisher, previous.end
        else:
            return None
        if record.publishers[publisher]["channel"] != channel or not record.streams[publisher].startswith(data, start):
            return None
        offsets = record.picture_offsets[publisher]
        first, last = (bisect.bisect(offsets, offset) - 1 for offset in (start, start + max(len(data) - 1, 0)))
        send_s = record.publishers[publisher]["send_times_s"][last]
        return Location(publisher, start, start + len(data), first, start - offsets[first] <= 188, send_s)

    def is_audio_before_keyframe(self, channel, data):
        """An origin discards a publisher's video, and the stamps, up to its first keyframe. The rest is unchanged."""

        def remove_video(data):
            return b"".join(packet for packet in split_packets(data) if get_pid(packet) not in (VIDEO_PID, STAMP_PID))

        if any(get_pid(packet) == VIDEO_PID for packet in split_packets(data)):
            return False
        for publisher in self.record.publishers:
            if publisher["channel"] == channel:
                if (index := publisher["index"]) not in self.audio_streams:
                    self.audio_streams[index] = remove_video(self.record.streams[index])
                if remove_video(data) in self.audio_streams[index]:
                    return True
        return False

    def check_payloads(self):
        """Each number has one payload, which continues its publisher's bytes from the previous number."""
        record, previous_key, previous, positions = self.record, (None, None), None, {}
        for (channel, sequence, checksum), (flags, payload) in sorted(record.payloads.items()):
            name, data = f"{channel} sequence={sequence}", remove_tables(bytes(payload))
            time_s = previous.send_s if previous else record.zero_s
            if (channel, sequence) == previous_key:
                self.add_result("1 numbering", time_s, f"{name} has two payloads")
            previous = previous if previous_key == (channel, sequence - 1) else None
            if previous_key[0] != channel or sequence - previous_key[1] > 10**6:  # Another incarnation.
                has_keyframe = False
            has_keyframe |= bool(flags & 1)
            if not has_keyframe and self.is_audio_before_keyframe(channel, data):
                self.counts["audio frames before a first keyframe"] += 1
                previous_key, previous = (channel, sequence), None
                continue
            location = self.locations[channel, sequence, checksum] = self.locate_bytes(channel, data, previous)
            if location is None and (previous or STAMP_PREFIX in data):
                self.add_result("1 payload", time_s, f"{name} has {len(data)} bytes that were not published")
            elif location:
                is_keyframe = location.is_picture_start and location.picture % GOP_SIZE == 0 and STAMP_PREFIX in data
                if bool(flags & 1) != is_keyframe and STAMP_PREFIX in data:
                    self.add_result("1 keyframe_flag", location.send_s, f"{name} flags={flags} {location}")
                if previous and previous.publisher != location.publisher:
                    kind = "(switchover)" if is_keyframe else "1 switch_inside_gop"
                    self.add_result(kind, location.send_s, f"{name} picture {previous.picture} to {location.picture}")
                elif previous and previous.end != location.start:
                    self.add_result("1 unmarked_loss", location.send_s, f"{name} {previous} then {location}")
                elif location.start < positions.get(location.publisher, 0):
                    self.add_result("1 numbering", location.send_s, f"{name} repeats earlier bytes: {location}")
                positions[location.publisher] = location.end
            self.counts["distinct frames" if location else "unlocated frames"] += 1
            previous_key, previous = (channel, sequence), location
        self.send_times_s = {key[:2]: location.send_s for key, location in self.locations.items() if location}

    def check_order(self, request):
        ranges = [(index, 1, sequence, sequence) for index, sequence in enumerate(request["sequences"])]
        ranges += [(row[0], 0, row[3], row[4]["last_sequence"]) for row in request["records"] if row[2] == 1]
        expected = request["query"]["after"] + 1 if "after" in request["query"] else None
        for _, _, first, last in sorted(ranges):
            if expected not in (None, first) or last < first:
                self.add_result("1 order", request["start_s"], f"{first} to {last}, expected {expected}", request)
            expected = last + 1

    def check_answer(self, request):
        record, start_s, answer_s = self.record, request["start_s"], request["answer_s"] or request["close_s"]
        edges = request["asked_edges"]
        if len(edges) > 4 or len(set(edges)) < len(edges) or len({record.sites[edge] for edge in edges}) > 1:
            self.add_result("1 redirect", answer_s, str(edges), request)
        for (time_s, edge), fault in itertools.product(request["redirects"], record.data_faults):
            if (
                edge in fault["names"]
                and fault["action"] not in ("isolate", *SLOWDOWNS)
                and fault["start_s"] + 2 < time_s < fault["end_s"]
            ):
                self.add_result("1 redirect", time_s, f"to {edge}, which is down", request)
        cutoffs = [f for edge in edges for f in record.list_cutoffs(request | {"edge": edge}, start_s - 2, answer_s)]
        if any(f["action"] not in ("isolate", *SLOWDOWNS) and set(edges) & set(f["names"]) for f in cutoffs):
            return
        if request["status"] == 200:
            for fault in record.list_cutoffs(request, answer_s, answer_s):
                is_overdue = start_s > fault["start_s"] + DEADLINE_S and answer_s < fault["end_s"]
                if is_overdue and fault["action"] not in SLOWDOWNS:
                    self.add_result("1 cut_off_edge_admits", answer_s, "", request)
        if answer_s - start_s > DEADLINE_S:
            self.add_result("2 slow_answer", answer_s, f"status={request['status']}", request)
        if request["outcome"] == "unconnected" or (request["outcome"] == "broken" and not request["status"]):
            self.add_result("2 no_answer", answer_s, str(request["error"]), request)
        if request["outcome"] == "refused":
            reason = request["error"]["reason"]
            faults = [
                fault
                for fault in record.data_faults
                if any(start_s - DEADLINE_S <= fault[key] <= answer_s for key in ("start_s", "end_s"))
                and fault["action"] != "terminate"
            ]
            if request["status"] != 503 or not request["error"]["message"]:
                kind = "2 wrong_refusal"
            elif cutoffs:
                kind = "(refusal while cut off)"
            elif record.is_low_priority(request) and reason == "capacity":
                kind = "(refusal behind the full trunk)"
            elif record.is_outage(answer_s) and reason in ("capacity", "not_ready"):
                kind = f"({reason} without a planner majority)"
            elif any(record.may_affect_request(request, fault) for fault in faults):
                kind = "(refusal within 2 s of a fault or heal)"
            else:
                kind = "2 priority" if request["channel"] == HIGH_CHANNEL else "2 feasible_refusal"
            self.add_result(kind, answer_s, str(request["error"]), request)

    def check_gap(self, request, frame_count, time_s, sequence, detail):
        record, message = self.record, f"{detail['last_sequence'] - sequence + 1} frames, {detail['reason']}"
        after_s = self.send_times_s.get((request["channel"], sequence - 1), 0)
        is_resume = frame_count == 0 and "after" in request["query"]
        origin_faults = [f for f in record.data_faults if record.origins[request["channel"]] & set(f["names"])]
        if is_resume and request["start_s"] - after_s > 3:
            kind = "(gap of an expired resume)"
        elif detail["last_sequence"] - sequence > 10**6 and any(
            after_s - 1 < f["start_s"] < time_s for f in origin_faults
        ):
            is_restart = detail["reason"] == "origin_restart" and len(record.origins[request["channel"]]) == 1
            is_timely = is_resume or is_restart or record.list_recent_faults(request, time_s)
            kind = "(gap of an origin's failover or restart)" if is_timely else "1 gap"
        elif record.list_recent_faults(request, time_s):
            kind = "(gap within 2 s of a fault)"
        elif any(f["action"] in ("pause", "slow") for f in record.list_cutoffs(request, time_s - 0.5, time_s)):
            kind = "(gap of a paused edge)"
        else:
            kind = "1 gap"
        self.add_result(
            kind, time_s, message + f", after is {request['start_s'] - after_s:.2f} s old" * is_resume, request
        )

    def check_liveness(self, request, live_times_s):
        record = self.record
        times_s = np.array([request["answer_s"], *live_times_s, request["close_s"]])
        for index in np.flatnonzero(np.diff(times_s) > 1):
            first_s, last_s = times_s[index : index + 2]
            faults = record.list_recent_faults(request, first_s + 0.3, 0.8)
            deadline_s = max(min((fault["start_s"] for fault in faults), default=first_s), first_s - 0.3) + DEADLINE_S
            for fault in record.list_cutoffs(request, first_s, last_s):
                if fault["action"] == "pause" and request["edge"] in fault["names"]:
                    deadline_s = max(deadline_s, fault["end_s"] + 0.5)
            kind = "1 stall" if last_s > deadline_s else "(no live frame for over 1 s)"
            self.add_result(kind, last_s, f"no live frame for {last_s - first_s:.2f} s", request)

    def check_end(self, request):
        record, close_s = self.record, request["close_s"]
        if request["outcome"] not in ("end", "broken"):
            return
        if record.list_cutoffs(request, close_s - DEADLINE_S, close_s):
            kind = "(end while cut off)"
        elif record.is_low_priority(request) and "priority" in str(request["error"]):
            kind = "(preempted)"
        else:
            kind = "1 interruption"
        self.add_result(kind, close_s, f"{request['outcome']} {request['error']}", request)

    def check_viewer_failover(self, request):
        """A steered viewer of a killed edge is live within 2 s. Its gaps are judged like any other."""
        previous = request["previous"]
        if previous and previous["outcome"] == "broken" and request["is_steered"]:
            is_late = request["answer_s"] - previous["close_s"] > DEADLINE_S
            is_late = is_late and not self.record.is_outage(request["start_s"])
            kind = "1 viewer_failover" if is_late else "(viewer failover)"
            self.add_result(kind, request["answer_s"], f"{request['answer_s'] - previous['close_s']:.2f} s", request)

    def check_delays(self, request):
        record, channel, times_s = self.record, request["channel"], np.array(request["times_s"])
        keys = [(channel, *key) for key in zip(request["sequences"], request["checksums"], strict=True)]
        sends_s = np.array([self.send_times_s.get(key[:2], math.nan) for key in keys])
        is_keyframe = np.array([record.payloads[key][0] & 1 for key in keys], bool)
        delays_s = times_s - sends_s
        is_counted = sends_s >= request["answer_s"] if {"after", "start"} & set(request["query"]) else sends_s > 0
        self.check_liveness(request, times_s[delays_s < DELAY_BOUND_S])
        if keys and "start" in request["query"] and not is_keyframe[0]:
            self.add_result("1 keyframe_start", times_s[0], "", request)
        late_records = [(row[0], row[4]["is_late"]) for row in request["records"] if row[2] == 5]
        late_start_s = unmarked_start_s = previous_s = -math.inf
        for index in np.flatnonzero(is_counted & (delays_s >= DELAY_BOUND_S)):
            time_s, message = times_s[index], f"delay {delays_s[index]:.2f} s"
            is_consecutive = index > 0 and times_s[index - 1] == previous_s
            if not is_consecutive and time_s - previous_s >= 0.5:  # Only 0.5 s of timely frames end a lateness.
                late_start_s = unmarked_start_s = time_s
            previous_s = time_s
            if time_s - late_start_s > MAX_LATENESS_S:
                self.add_result("2 lasting_lateness", time_s, message, request)
            if time_s - late_start_s > 1:
                self.late_intervals_s[channel, request["edge"]][late_start_s + 1] = time_s
            is_marked = next((is_late for frame_count, is_late in late_records[::-1] if frame_count <= index), False)
            unmarked_start_s = math.inf if is_marked else min(unmarked_start_s, time_s)
            if time_s - unmarked_start_s > 1:
                self.add_result("2 silent_lateness", time_s, message, request)
            cutoffs = record.list_cutoffs(request, time_s - DEADLINE_S, time_s)
            if delays_s[index] > 2 and any(request["edge"] in fault["names"] for fault in cutoffs):
                self.add_result("1 stale_backlog", time_s, message, request)
            is_counted[index] = not cutoffs and not record.list_recent_faults(request, time_s)
        pair = self.pairs[channel, request["edge"]]
        pair.append(np.stack([times_s, delays_s, is_keyframe], 1)[is_counted])

    def check_late_admission(self, request):
        """A pair that has been late for 1 s admits no new viewer. A resume is not new."""
        intervals_s = self.late_intervals_s[request["channel"], request["edge"]].items()
        if "after" not in request["query"] and any(
            first_s < request["start_s"] and request["answer_s"] < last_s for first_s, last_s in intervals_s
        ):
            self.add_result("2 late_admission", request["answer_s"], "", request)

    def check_transport_stream(self, request):
        """The bytes begin at a keyframe, and skip only to a later keyframe after a fault."""
        data, previous, live_times_s = b"", None, []
        for time_s, chunk in request["chunks"]:
            data += chunk
            packets, data = split_packets(remove_tables(data[: len(data) // 188 * 188])), data[len(data) // 188 * 188 :]
            starts = [i for i, packet in enumerate(packets) if get_pid(packet) == VIDEO_PID and packet[1] & 64]
            if not starts:
                data = b"".join(packets) + data
                continue
            data = b"".join(packets[starts[-1] :]) + data
            for first, last in itertools.pairwise(starts):
                picture = b"".join(packets[first:last])
                if get_pid(picture[-188:]) == 17:  # The SDT can belong to the next picture, of another publisher.
                    picture = picture[:-188]
                if not (location := self.locate_bytes(request["channel"], picture)):
                    self.add_result("1 payload", time_s, "stream.ts", request)
                    continue
                self.counts["stream.ts pictures"] += 1
                if not previous or (previous.publisher, previous.picture + 1) != (location.publisher, location.picture):
                    is_same = previous and previous.publisher == location.publisher
                    is_excused = self.record.list_recent_faults(request, time_s, 4.1) or not is_same
                    is_excused = is_excused or self.record.list_cutoffs(request, time_s - 4.1, time_s)
                    if location.picture % GOP_SIZE or not is_excused or (is_same and location.start < previous.end):
                        self.add_result("1 order", time_s, f"stream.ts {previous} then {location}", request)
                previous = location
                live_times_s.append(time_s)
        for first_s, last_s in itertools.pairwise([request["answer_s"], *live_times_s, request["close_s"]]):
            allowance_s = 2 * bool(self.record.list_recent_faults(request, first_s + 0.3, 0.8))  # The next keyframe.
            if last_s - first_s > DEADLINE_S + allowance_s and not self.record.list_cutoffs(request, first_s, last_s):
                self.add_result("1 stall", last_s, f"stream.ts for {last_s - first_s:.2f} s", request)

    def check_requests(self):
        self.pairs, self.late_intervals_s = collections.defaultdict(list), collections.defaultdict(dict)
        for request in self.record.requests:
            self.counts.update(requests=1, frames=len(request["sequences"]), redirects=len(request["redirects"]))
            self.check_answer(request)
            if request["status"] != 200:
                continue
            self.check_end(request)
            if request["format"] != "frames":
                self.check_transport_stream(request)
                continue
            self.check_order(request)
            self.check_viewer_failover(request)
            self.check_delays(request)
            for frame_count, time_s, kind, sequence, detail in request["records"]:
                if kind == 1:
                    self.check_gap(request, frame_count, time_s, sequence, detail)
                elif kind == 5 and detail["is_late"]:
                    self.add_result("(late record)", time_s, str(detail), request)
        for request in self.record.requests:
            if request["status"] == 200:
                self.check_late_admission(request)
        for (channel, edge), parts in self.pairs.items():
            rows = np.concatenate(parts)
            self.delays_s.append(rows[:, 1])
            for kind, selected in (("2 delay", rows), ("2 keyframe_delay", rows[rows[:, 2] > 0])):
                if len(late := selected[selected[:, 1] >= DELAY_BOUND_S]) > len(selected) // 100:
                    time_s, delay_s, _ = late[late[:, 1].argmax()]
                    self.add_result(kind, time_s, f"{channel}@{edge} {len(late)} of {len(selected)}, {delay_s:.2f} s")
        if not self.results["(preempted)"] or not self.pairs[HIGH_CHANNEL, "scarce-1"]:
            self.add_result("2 priority", self.record.zero_s + 25, "the high priority displaced no channel")

    def check_hls(self):
        record, variants = self.record, collections.defaultdict(dict)
        for session in record.sessions:
            channel, previous, is_marked, previous_s = session["channel"], None, False, session["start_s"]

            parts = [row for row in session["media"] if row[1].count(".") == 2]
            indexes = [int(row[1].partition(".")[0]) for row in parts]
            first_names = {
                parts[i][1] for i in range(2, len(parts)) if parts[i][4] and indexes[i - 1] > indexes[i - 2] + 1
            }

            def is_excused(time_s, duration_s, session=session):
                cutoffs = record.list_cutoffs(session, time_s - duration_s, time_s)
                return cutoffs or record.list_recent_faults(session, time_s, duration_s)

            for time_s, name, checksum, is_gap, is_discontinuous in session["media"]:
                is_part, is_marked = name.count(".") == 2, is_marked or is_gap or is_discontinuous
                self.counts["HLS parts" if is_part else "HLS segments"] += 1
                # A new origin's first playlist begins with a gap that stands for no frame.
                if is_gap and f"{int(name.partition('.')[0]) + 1}.0.ts" in first_names:
                    self.add_result("(HLS placeholder)", time_s, name, session)
                    continue
                if is_gap:
                    kind = "(HLS gap)" if is_excused(time_s, 8 if is_part else 12) else "1 hls_gap"
                    self.add_result(kind, time_s, name, session)
                    continue
                variants[channel, name][checksum] = time_s, session
                location = self.locate_bytes(channel, remove_tables(record.media[channel, name, checksum]), previous)
                if not location and (is_part or not is_excused(time_s, 12)):
                    self.add_result("1 hls_payload", time_s, name, session)
                if is_part and location:
                    if previous and not is_marked and location[:2] != (previous.publisher, previous.end):
                        self.add_result("1 hls_order", time_s, f"{name} {previous} then {location}", session)
                    if previous is None and time_s - previous_s > 2:
                        kind = "(HLS start of over 2 s)" if time_s - previous_s < 10 else "1 hls_stall"
                        self.add_result(kind, time_s, name, session)
                    elif time_s - previous_s > (4 if is_excused(time_s, 8) else 2) and not is_excused(time_s, 4):
                        self.add_result("1 hls_stall", time_s, f"{name} after {time_s - previous_s:.2f} s", session)
                    is_late = time_s - location.send_s > DELAY_BOUND_S + 0.14  # 100 ms after the next picture.
                    if is_late and time_s > session["media"][0][0] + 1 and not is_excused(time_s, 4):
                        self.add_result("(late HLS part)", time_s, f"{name} {time_s - location.send_s:.2f} s", session)
                    previous, previous_s, is_marked = location, time_s, False
            if session["error"]:
                kind = (
                    "(HLS error while cut off)"
                    if record.list_cutoffs(session, previous_s - 2, session["close_s"])
                    else ""
                )
                kind = kind or ("(HLS refusal without a majority)" if record.is_outage(session["close_s"]) else "")
                kind = kind if kind and (previous is None or "cut" in kind) else "1 hls_error"
                self.add_result(kind, session["close_s"], session["error"], session)
            elif session["close_s"] - previous_s > 4:
                self.add_result("1 hls_stall", session["close_s"], "until the end of the run", session)
        for (channel, name), checksums in variants.items():
            full_checksum = max(checksums, key=lambda checksum: len(record.media[channel, name, checksum]))
            for checksum, (time_s, session) in checksums.items():
                if checksum != full_checksum:
                    is_faulty = record.list_recent_faults(session, time_s, 12) or record.list_cutoffs(
                        session, time_s - 12, time_s
                    )
                    is_shorter = len(record.media[channel, name, checksum]) < len(
                        record.media[channel, name, full_checksum]
                    )
                    self.add_result(
                        "(shorter HLS media)" if is_faulty and is_shorter else "1 hls_numbering", time_s, name, session
                    )
        if len(self.results["(late HLS part)"]) > self.counts["HLS parts"] // 100:
            self.add_result("2 hls_delay", record.end_s, "over 1% of the parts are late")

    def check_epochs(self):
        record, hashes, latest, stores, saved = self.record, {}, {}, collections.defaultdict(set), {}
        self.link_changes, self.adoptions = collections.defaultdict(list), collections.defaultdict(list)
        for event in record.events:
            if event["event"] == "epoch_stored":
                stores[event["epoch"], event["epoch_hash"]].add(event["process"])
            elif event["event"] in ("epoch_saved", "epoch_adopted"):
                if hashes.setdefault(event["epoch"], event["epoch_hash"]) != event["epoch_hash"]:
                    self.add_result("3 epoch_conflict", event["time_s"], str(event)[:200])
                if len(stores[event["epoch"], event["epoch_hash"]]) < 2:
                    self.add_result("3 unsaved_epoch", event["time_s"], str(event)[:200])
                if event["event"] == "epoch_saved":
                    saved.setdefault(event["epoch"], event)
                    continue
                if event["epoch"] < latest.get(event["process"], 0):
                    self.add_result("3 epoch_order", event["time_s"], str(event))
                latest[event["process"]] = event["epoch"]
                self.adoptions[event["process"]].append((event["epoch"], event["time_s"]))
        for name, epoch, reported_hash, final_hash in record.stored_hashes:
            if reported_hash != final_hash:
                self.add_result("3 lost_epoch", record.end_s, f"{name} has {final_hash} for epoch {epoch}")
        capacities = {(row["source_site"], row["target_site"]): row["capacity_mbps"] for row in record.tables["trunks"]}
        capacities |= {row["node"]: row["egress_mbps"] for row in record.tables["nodes"]}
        links, sums_kbps = collections.Counter(), collections.Counter()
        for epoch, event in sorted(saved.items()):
            changes = dict.fromkeys(links if event["is_snapshot"] else (), 0) | {
                (s, t): r for s, t, r in event["links"]
            }
            for (source, target), rate_kbps in changes.items():
                self.link_changes[source, target].append((epoch, event["time_s"], rate_kbps))
                sites = record.sites[source], record.sites[target]
                for key in (source, sites) if sites[0] != sites[1] else (source,):
                    sums_kbps[key] += rate_kbps - links[source, target]
                links[source, target] = rate_kbps
            for key, rate_kbps in sums_kbps.items():
                if rate_kbps > float(capacities.get(key, 0)) * 1000:
                    self.add_result("4 capacity", event["time_s"], f"{key} has {rate_kbps} kbit/s in epoch {epoch}")
        self.counts["epochs"] = len(saved)

    def check_byte_limits(self):
        record, names = self.record, [row["node"] for row in self.record.tables["nodes"]]
        rows = record.link_rows[np.lexsort([record.link_rows[key] for key in ("read_s", "target", "source")])]
        keys = rows["source"].astype(int) << 16 | rows["target"]
        for reads in np.split(rows, np.flatnonzero(np.diff(keys)) + 1):
            link, totals = (names[reads["source"][0]], names[reads["target"][0]]), np.cumsum(reads["size"], dtype=float)
            epochs, saves_s, rates = np.array([(0, record.zero_s - 999, 0), *self.link_changes[link]]).T
            adoptions = np.array([(0, saves_s[0]), *self.adoptions[link[0]], (math.inf, record.end_s + 999)])
            self.counts["links"] += 1
            for view, times_s in (
                ("saved", saves_s),
                ("sender's", adoptions[np.searchsorted(adoptions[:, 0], epochs), 1]),
            ):
                integrals = np.cumsum([0, *(rates[:-1] * 125 * np.diff(times_s))])
                levels = []
                for key in ("earliest_s", "read_s"):
                    indexes = np.searchsorted(times_s, reads[key], "right") - 1
                    levels.append(totals - integrals[indexes] - rates[indexes] * 125 * (reads[key] - times_s[indexes]))
                start_levels = levels[0] - reads["size"]
                excesses = levels[1] - np.minimum.accumulate(start_levels) - 65537
                for last in np.flatnonzero(excesses > rates[indexes] * 125 * 0.05):
                    first_s = reads["earliest_s"][start_levels[: last + 1].argmin()]
                    max_rate = rates[np.searchsorted(times_s, first_s, "right") - 1 : indexes[last] + 1].max()
                    if (excess := excesses[last] - max_rate * 125 * 0.05) > 0:
                        self.add_result(
                            "4 byte_limit", reads["read_s"][last], f"{link} {excess:.0f} over the {view} epoch"
                        )
                        break

    def check_loops(self):
        for (channel, child), grants in self.record.parents.items():
            for grant_s, close_s, parent in grants:
                self.counts["subscriptions"] += 1
                links = self.record.list_upstream_links(channel, parent, grant_s, grant_s)
                if close_s > grant_s and any(link[0] == child for link in links):
                    self.add_result("4 loop", grant_s, f"{channel} {parent} to {child}")

    def check_operations(self):
        record = self.record
        for operation in record.operations:
            if operation["exit_status"] or (
                operation["arguments"][0] == "event" and "final" not in operation["output"]
            ):
                self.add_result("operation", operation["end_s"], f"{operation['arguments']} {operation['output']}")
        for table, columns in (
            ("trunks", ("source_site", "target_site", "price_per_mbps")),
            ("channels", ("channel", "origin")),
        ):
            applied, exported = (
                {tuple(str(row[column]).removesuffix(".0") for column in columns) for row in tables[table]}
                for tables in (record.tables, record.exported)
            )
            if applied != exported:
                self.add_result("3 lost_change", record.end_s, f"{table} {sorted(applied ^ exported)[:4]}")
        for publisher in record.publishers:
            faults = [fault for fault in record.data_faults if publisher["origin"] in fault["names"]]
            for time_s, message in publisher["errors"]:
                if not any(fault["start_s"] <= time_s <= fault["end_s"] + DEADLINE_S for fault in faults):
                    self.add_result("1 publisher_interruption", time_s, f"{publisher['channel']} {message}")
        for name in [*record.exited, *(name for name, text in record.logs.items() if "Traceback" in text)]:
            self.add_result("process", record.end_s, f"{name} {record.logs[name].partition('Traceback')[2][:1500]}")
        for name, token in itertools.product(record.logs, record.tokens.values()):
            if token in record.logs[name]:
                self.add_result("token", record.end_s, f"{name} logged a token")
        if any(expected != status for expected, status in record.token_results):
            self.add_result("token", record.end_s, str(record.token_results))
        for message in record.client_errors:
            self.add_result("client_error", record.end_s, message)

    def check_validity(self):
        record = self.record
        p99_lag_s, max_lag_s = np.percentile(record.lags[:, 1], [99, 100])
        if p99_lag_s > MAX_P99_LAG_S or max_lag_s > MAX_LAG_S:
            message = f"the machine was overloaded: timer lag p99 {p99_lag_s:.3f} s, worst {max_lag_s:.3f} s"
            self.add_result("invalid_run", record.lags[record.lags[:, 1].argmax(), 0], message)
        if record.skipped_steps:
            self.add_result("invalid_run", record.end_s, f"not played within --max-duration-s: {record.skipped_steps}")

    def check_record(self):
        for name in ("payloads", "requests", "hls", "epochs", "byte_limits", "loops", "operations", "validity"):
            getattr(self, f"check_{name}")()
        self.results = {kind: sorted(rows) for kind, rows in sorted(self.results.items()) if rows}
        return self

    def print_report(self, example_count):
        record, samples = self.record, np.diff(self.record.cpu_samples, axis=0)
        busy_shares = 1 - samples[:, 1] / samples[:, 2]
        print(
            f"{len(record.processes)} processes, {record.end_s - record.zero_s:.0f} s, {len(record.faults)} faults,",
            end=" ",
        )
        print(len(self.pairs), "pairs,", json.dumps(self.counts, default=int))
        print(
            "delay p50, p99, p99.9, ms:", np.percentile(np.concatenate(self.delays_s), [50, 99, 99.9]).round(3) * 1000
        )
        print(f"CPUs busy: mean {busy_shares.mean():.0%}, worst second {busy_shares.max():.0%};", end=" ")
        print("timer lag p99, worst, ms:", np.percentile(record.lags[:, 1], [99, 100]).round(3) * 1000)
        for kind, rows in self.results.items():
            print(f"{kind}: {len(rows)}")
            for time_s, message in rows[
                :: math.ceil(len(rows) / (example_count if kind[0] != "(" else example_count // 4 or 1))
            ]:
                print(f"    t={time_s - record.zero_s:.2f} {message[:420]} {record.format_context(time_s)}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--example-count", type=int, default=5)
    parser.add_argument("--plant-errors", action="store_true")
    options = parser.parse_args()
    checker = Checker(Record(options.directory)).check_record()
    if not options.plant_errors:
        checker.print_report(options.example_count)
        return any(kind[0] != "(" for kind in checker.results)
    from planted_errors import plant_errors

    expected_kinds = plant_errors(record := Record(options.directory))
    results = Checker(record).check_record().results
    missed_kinds = [kind for kind in expected_kinds if len(results.get(kind, ())) <= len(checker.results.get(kind, ()))]
    print(f"{len(expected_kinds)} errors planted; missed: {missed_kinds}")
    return bool(missed_kinds)


if __name__ == "__main__":
    sys.exit(main())
