"""Functions that tests run in a planning worker, which must be able to import them."""

import os


def raise_error(_state: object, error: Exception) -> None:
    raise error


def print_pid_and_spin(_state: object) -> None:
    print(os.getpid(), flush=True)
    while True:
        pass
