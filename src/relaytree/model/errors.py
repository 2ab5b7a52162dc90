"""Exceptions that are reported to the user without a traceback."""

import sys
from collections.abc import Iterator
from contextlib import contextmanager


class InputError(Exception):
    """A file, option or request is invalid. Commands exit with status 2."""


class OperationError(Exception):
    """A valid command could not be completed. Commands exit with status 1."""


@contextmanager
def exit_on_error() -> Iterator[None]:
    try:
        yield
    except (InputError, OperationError) as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(2 if isinstance(error, InputError) else 1)
    except OSError as error:
        if error.filename is None:
            raise
        print(f"error: {error.filename}: {error.strerror}", file=sys.stderr)
        sys.exit(1)
