"""Tells a process that a kernel is not in the cache, before it waits for the compiler."""

from collections.abc import Callable
from contextlib import AbstractContextManager
from typing import Any

from numba.core import event

_events: Any = event


class _CompilationListener(_events.Listener):  # type: ignore[misc]
    def __init__(self, callback: Callable[[], None]) -> None:
        self._callbacks = [callback]

    def on_start(self, _event: object) -> None:
        if self._callbacks:
            self._callbacks.pop()()

    def on_end(self, _event: object) -> None:
        pass


def report_first_compilation(callback: Callable[[], None]) -> AbstractContextManager[object]:
    manager: AbstractContextManager[object] = _events.install_listener("numba:compile", _CompilationListener(callback))
    return manager
