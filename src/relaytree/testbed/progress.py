"""Progress of long commands, on standard error."""

import math
import time
from typing import Protocol, Self

from rich.console import Console
from rich.text import Text

# Without a terminal, a status that differs only in its numbers is printed at most this often.
LINE_INTERVAL_S = 10.0


class ProgressListener(Protocol):
    def show_status(self, status: str) -> None: ...

    def show_event(self, message: str) -> None: ...


class Progress:
    """A spinner on a terminal, and plain lines elsewhere. The part of a status before its colon names the phase."""

    def __init__(self) -> None:
        self._console = Console(stderr=True, highlight=False, soft_wrap=True)
        self._spinner = self._console.status("")
        self._phase, self._line_time_s = "", -math.inf

    def __enter__(self) -> Self:
        self._spinner.start()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._spinner.stop()

    def show_status(self, status: str) -> None:
        phase = status.partition(":")[0]
        if self._console.is_terminal:
            self._spinner.update(Text(status))
        elif phase != self._phase or time.monotonic() - self._line_time_s >= LINE_INTERVAL_S:
            self._phase, self._line_time_s = phase, time.monotonic()
            self.show_event(status)

    def show_event(self, message: str) -> None:
        self._console.print(Text(message))
