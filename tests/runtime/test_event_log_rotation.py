"""SIGHUP makes a process reopen its event log."""

import asyncio
import contextlib
import json
import signal

from relaytree.runtime.logs import EventLog, reopen_event_logs_on_sighup


def read_events(path):
    return [json.loads(line)["event"] for line in path.read_text().splitlines()]


async def send_sighup():
    reopen_event_logs_on_sighup()
    signal.raise_signal(signal.SIGHUP)
    await asyncio.sleep(0.05)
    asyncio.get_running_loop().remove_signal_handler(signal.SIGHUP)


async def test_rotation_loses_no_event(tmp_path):
    path = tmp_path / "events.jsonl"
    with contextlib.closing(EventLog(path, "edge")) as event_log:
        event_log.record_event("first")
        rotated_path = path.rename(tmp_path / "events.jsonl.1")
        event_log.record_event("second")
        await send_sighup()
        event_log.record_event("third")
    assert (read_events(rotated_path), read_events(path)) == (["first", "second"], ["third"])


async def test_events_stay_in_the_old_file_if_the_new_one_cannot_be_created(tmp_path):
    (directory := tmp_path / "logs").mkdir()
    with contextlib.closing(EventLog(directory / "events.jsonl", "edge")) as event_log:
        moved_directory = directory.rename(tmp_path / "moved")
        await send_sighup()
        event_log.record_event("first")
    assert read_events(moved_directory / "events.jsonl") == ["first"]
