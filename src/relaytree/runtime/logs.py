"""JSON logs on standard error, and the event log that the promise checker reads."""

import asyncio
import atexit
import contextlib
import io
import logging
import os
import signal
import sys
import threading
import time
import weakref
from collections import deque
from pathlib import Path
from typing import TextIO, cast

import msgspec
import structlog
from structlog.typing import EventDict, Processor, WrappedLogger

from relaytree.model.token_bucket import TokenBucket

_MAX_QUEUED_RECORD_COUNT = 4096
# Callers wait for their records for at most this long at once, and for this share of the time.
_MAX_WAIT_S, _MAX_WAIT_SHARE = 0.1, 0.01
_EXIT_TIMEOUT_S = 1.0


class _LogOutput(io.TextIOBase):
    """Standard error, written by a thread, because a stalled reader or disk must not block the event loop.

    A caller normally waits for its record, so that the record survives a crash that follows it.
    """

    def __init__(self) -> None:
        self._records: deque[bytes] = deque()
        self._condition = threading.Condition()
        self._wait_budget = TokenBucket(time.monotonic(), _MAX_WAIT_S)
        self._wait_budget.rate = _MAX_WAIT_SHARE
        threading.Thread(target=self._write_records, name="log-output", daemon=True).start()
        _outputs.append(self)

    def write(self, text: str) -> int:
        with self._condition:
            if len(self._records) < _MAX_QUEUED_RECORD_COUNT:
                self._records.append(text.encode(errors="replace"))
                self._condition.notify_all()
            if len(self._records) == 1:
                start_time_s = time.monotonic()
                self._wait_for_output(self._wait_budget.refill_tokens(start_time_s))
                self._wait_budget.tokens -= time.monotonic() - start_time_s
        return len(text)

    def _wait_for_output(self, timeout_s: float) -> None:
        with self._condition:
            self._condition.wait_for(lambda: not self._records, timeout_s)

    def _write_records(self) -> None:
        while True:
            with self._condition:
                self._condition.wait_for(lambda: self._records)
            _write_or_discard(sys.stderr.fileno(), self._records[0])
            with self._condition:
                self._records.popleft()
                self._condition.notify_all()


_outputs: list[_LogOutput] = []


@atexit.register
def flush_logs() -> None:
    """Wait a limited time for the queued records. `os._exit` would lose them."""
    for output in _outputs:
        output._wait_for_output(_EXIT_TIMEOUT_S)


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
        self._path, self._process_name = path, process_name
        self._descriptor = None if path is None else _open_for_appending(path)
        _event_logs.add(self)

    @property
    def is_enabled(self) -> bool:
        return self._descriptor is not None

    def record_event(self, event: str, **fields: object) -> None:
        if self._descriptor is not None:
            record = {"event": event, "time_s": time.time(), "process": self._process_name, **fields}
            _write_or_discard(self._descriptor, msgspec.json.encode(record) + b"\n")

    def reopen(self) -> None:
        """Continue in a new file after a rotation has renamed the old one."""
        if self._path is not None and self._descriptor is not None:
            try:
                descriptor = _open_for_appending(self._path)
            except OSError as error:
                structlog.get_logger().warning("event_log_not_reopened", error=str(error))
            else:
                self.close()
                self._descriptor = descriptor

    def close(self) -> None:
        if self._descriptor is not None:
            os.close(self._descriptor)
            self._descriptor = None


_event_logs: weakref.WeakSet[EventLog] = weakref.WeakSet()


def _open_for_appending(path: Path) -> int:
    return os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)


def reopen_event_logs_on_sighup() -> None:
    """Log rotation and certificate hooks send it. Unlike SIG_IGN, a handler is not inherited by a starting worker."""

    def reopen_event_logs() -> None:
        for event_log in _event_logs:
            event_log.reopen()

    asyncio.get_running_loop().add_signal_handler(signal.SIGHUP, reopen_event_logs)
