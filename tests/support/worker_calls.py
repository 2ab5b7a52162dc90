"""Functions that tests run in a planning worker, which must be able to import them."""

import os
import time


def raise_error(_state: object, error: Exception) -> None:
    raise error


def print_pid_and_spin(_state: object) -> None:
    print(os.getpid(), flush=True)
    while True:
        pass


def block_worker(_state: object, duration_s: float) -> None:
    time.sleep(duration_s)


def use_cpu(_state: object, duration_s: float) -> str:
    deadline_s = time.monotonic() + duration_s
    while time.monotonic() < deadline_s:
        pass
    return "finished"
