"""JSON logs on standard error, and the event log that the promise checker reads."""

import contextlib
import io
import logging
import os
import sys
import time
from pathlib import Path
from typing import TextIO, cast

import msgspec
import structlog
from structlog.typing import EventDict, Processor, WrappedLogger


class _LogOutput(io.TextIOBase):
    """Standard error without a buffer, so that a failed write leaves nothing to fail again at exit."""

    def write(self, text: str) -> int:
        _write_or_discard(sys.stderr.fileno(), text.encode(errors="replace"))
        return len(text)


def _write_or_discard(descriptor: int, record: bytes) -> None:
    """A full disk or a closed pipe loses `record`; it must not stop the process."""
    with contextlib.suppress(OSError):
        os.write(descriptor, record)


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
    renderer, output = structlog.processors.JSONRenderer(), cast(TextIO, _LogOutput())
    structlog.configure(
        processors=[*processors, renderer],
        wrapper_class=structlog.make_filtering_bound_logger(logging.INFO),
        logger_factory=structlog.WriteLoggerFactory(output),
        cache_logger_on_first_use=True,
    )
    handler = logging.StreamHandler(output)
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
            _write_or_discard(self._descriptor, msgspec.json.encode(record) + b"\n")

    def close(self) -> None:
        if self._descriptor is not None:
            os.close(self._descriptor)
            self._descriptor = None
