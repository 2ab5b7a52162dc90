"""JSON logs on standard error, and the event log that the promise checker reads."""

import logging
import os
import sys
import time
from pathlib import Path

import msgspec
import structlog
from structlog.typing import EventDict, Processor, WrappedLogger


def configure_logging(process_name: str) -> None:
    """Write the records of structlog and of the standard library as JSON lines. Log with `structlog.get_logger()`."""

    def add_process_name(_logger: WrappedLogger, _method_name: str, record: EventDict) -> EventDict:
        record["process"] = process_name
        return record

    processors: list[Processor] = [
        structlog.processors.add_log_level,
        structlog.processors.TimeStamper(fmt="iso"),
        add_process_name,
        structlog.processors.format_exc_info,
    ]
    renderer = structlog.processors.JSONRenderer()
    structlog.configure(
        processors=[*processors, renderer],
        wrapper_class=structlog.make_filtering_bound_logger(logging.INFO),
        logger_factory=structlog.WriteLoggerFactory(sys.stderr),
        cache_logger_on_first_use=True,
    )
    handler = logging.StreamHandler(sys.stderr)
    handler.setFormatter(structlog.stdlib.ProcessorFormatter(processor=renderer, foreign_pre_chain=processors))
    logging.basicConfig(handlers=[handler], level=logging.WARNING, force=True)


class EventLog:
    """Appends each event with one unbuffered write, so that it survives SIGKILL. With no `path` it records nothing."""

    def __init__(self, path: Path | None, process_name: str) -> None:
        self._process_name = process_name
        self._descriptor = None if path is None else os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)

    @property
    def is_enabled(self) -> bool:
        return self._descriptor is not None

    def record_event(self, event: str, **fields: object) -> None:
        if self._descriptor is not None:
            record = {"event": event, "time_s": time.time(), "process": self._process_name, **fields}
            os.write(self._descriptor, msgspec.json.encode(record) + b"\n")

    def close(self) -> None:
        if self._descriptor is not None:
            os.close(self._descriptor)
            self._descriptor = None
