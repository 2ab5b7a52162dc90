import json
import select
import subprocess
import sys

BLOCKED_SCRIPT = """
import structlog
from relaytree.runtime.logs import configure_logging

configure_logging("origin-1")
for index in range(2000):
    structlog.get_logger().warning("publisher_rejected", index=index)
print("finished", flush=True)
input()
"""
LOGGING_SCRIPT = """
import logging, resource, sys, structlog
from pathlib import Path
from relaytree.runtime.logs import EventLog, configure_logging

configure_logging("planner-1")
event_log, limits = EventLog(Path(sys.argv[1]), "planner-1"), resource.getrlimit(resource.RLIMIT_FSIZE)
for event, max_size_bytes in (("while_full", 0), ("afterwards", limits[0])):
    resource.setrlimit(resource.RLIMIT_FSIZE, (max_size_bytes, limits[1]))
    structlog.get_logger().error(event)
    logging.error(event)
    event_log.record_event(event)
"""


def test_process_outlasts_log_files_that_cannot_grow(tmp_path):
    log_path, event_log_path = tmp_path / "log", tmp_path / "events"
    with log_path.open("w") as log_file:
        subprocess.run([sys.executable, "-B", "-c", LOGGING_SCRIPT, event_log_path], stderr=log_file, check=True)
    text = log_path.read_text() + event_log_path.read_text()
    assert (text.count("while_full"), text.count("afterwards")) == (0, 3)


def test_stalled_reader_blocks_no_caller_and_later_gets_the_records_in_order():
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    with subprocess.Popen([sys.executable, "-c", BLOCKED_SCRIPT], **pipes) as process:
        assert select.select([process.stdout], [], [], 20)[0]
        assert [json.loads(process.stderr.readline())["index"] for _ in range(2000)] == list(range(2000))
        process.communicate(b"\n")
