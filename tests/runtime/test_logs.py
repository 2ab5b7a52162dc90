import subprocess
import sys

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
