"""Errors that check.py must find in a record."""

import zlib

import numpy as np
from record import LINK_ROW


def plant_errors(record):
    """Change `record` before its first fault, and return the kinds of violation that must become more frequent."""
    time_s = record.zero_s + 20
    requests = [r for r in record.requests if r["start_s"] < time_s - 5 and len(r["sequences"]) > 1000]
    requests = [request for request in requests if request["times_s"][350] < record.faults[0]["start_s"]]
    requests[0]["sequences"][50] = requests[0]["sequences"][49]
    requests[0]["checksums"][50] = requests[0]["checksums"][49]
    for key in ("times_s", "sequences", "checksums"):
        del requests[1][key][50:52]
        del requests[2][key][50:130]
    last_sequence = requests[1]["sequences"][50] - 1
    gap = {"last_sequence": last_sequence, "reason": "upstream_failure"}
    requests[1]["records"].append((50, requests[1]["times_s"][50], 1, last_sequence - 1, gap))
    for index in range(50, 330):
        requests[3]["times_s"][index] += 0.45
    admission_s = requests[3]["times_s"][150]
    times_s = {"start_s": admission_s, "answer_s": admission_s + 0.1, "close_s": admission_s + 0.2}
    no_output = {key: [] for key in ("times_s", "sequences", "checksums", "records")}
    record.requests.append(requests[3] | times_s | no_output | {"query": {}, "outcome": "left", "previous": None})
    requests[4].update(outcome="end", close_s=time_s, error={"reason": "capacity"})
    refusal = {"status": 503, "outcome": "refused", "error": {"reason": "capacity", "message": "planted"}}
    record.requests.append(requests[5] | refusal | {"start_s": time_s, "answer_s": time_s + 2.1})
    keys = sorted(key for key in record.payloads if key[0] == "c0")
    flags, payload = record.payloads[keys[60]]
    record.payloads[(*keys[60][:2], zlib.crc32(payload) + 1)] = flags, payload[:-1] + bytes([payload[-1] ^ 1])
    record.payloads[keys[80]] = record.payloads[keys[81]]
    record.payloads[keys[110]] = 1 - record.payloads[keys[110]][0], record.payloads[keys[110]][1]
    session = next(session for session in record.sessions if len(session["media"]) > 50)
    indexes = [index for index, row in enumerate(session["media"]) if row[1].count(".") == 2]
    listed_s, name, checksum, *_ = session["media"][indexes[5]]
    record.media[session["channel"], name, 0] = record.media[session["channel"], name, checksum][:-1] + b"?"
    record.sessions.append(session | {"media": [(listed_s, name, 0, False, False)]})
    del session["media"][indexes[20]]
    adoption = [event for event in record.events if event["event"] == "epoch_adopted"][-1]
    record.events.append(adoption | {"epoch": 1})
    saves = [event for event in record.events if event["event"] == "epoch_saved" and event["links"]]
    next(event for event in saves if event["epoch"] == saves[-1]["epoch"])["links"][0][2] = 10**8
    record.stored_hashes.append(("planner-1", 1, "saved", None))
    record.exported["trunks"][0]["price_per_mbps"] = "9"
    row = record.link_rows[len(record.link_rows) // 2].tolist()
    record.link_rows = np.append(record.link_rows, np.array([(*row[:2], 10**6, *row[3:])], LINK_ROW))
    (channel, child), grants = next(item for item in record.parents.items() if item[1][0][1] > item[1][0][0] + 1)
    record.parents[channel, grants[0][2]].append((grants[0][0] + 0.5, grants[0][0] + 0.6, child))
    kinds = {
        1: "order gap stall interruption numbering payload unmarked_loss keyframe_flag "
        "hls_order hls_payload hls_numbering",
        2: "delay keyframe_delay silent_lateness lasting_lateness late_admission feasible_refusal slow_answer",
        3: "epoch_order epoch_conflict unsaved_epoch lost_epoch lost_change",
        4: "capacity byte_limit loop",
    }
    return [f"{promise} {name}" for promise, names in kinds.items() for name in names.split()]
