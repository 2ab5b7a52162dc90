"""Exceptions that are reported to the user without a traceback."""

import errno
import sys
from collections.abc import Iterator
from contextlib import contextmanager

# A path that cannot be used is bad input, and a disk that is full or fails is a failed operation.
_PATH_ERROR_NUMBERS = (
    *(errno.ENOENT, errno.ENOTDIR, errno.EISDIR, errno.EEXIST, errno.ENAMETOOLONG, errno.ELOOP),
    *(errno.EACCES, errno.EPERM, errno.EROFS),
)
_DISK_ERROR_NUMBERS = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG, errno.EIO)


class InputError(Exception):
    """A file, option or request is invalid. Commands exit with status 2."""


class OperationError(Exception):
    """A valid command could not be completed. Commands exit with status 1."""


@contextmanager
def unwrap_expected_errors() -> Iterator[None]:
    """Raise the first error of a task group by itself, if the group holds only the two kinds above."""
    try:
        yield
    except ExceptionGroup as errors:  # On Python 3.11.2, `except*` would wrap the error in a new group.
        if errors.split((InputError, OperationError))[1] is not None:
            raise
        error: BaseException = errors
        while isinstance(error, BaseExceptionGroup):
            error = error.exceptions[0]
        raise error from None


@contextmanager
def exit_on_error() -> Iterator[None]:
    try:
        yield
    except (InputError, OperationError) as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(2 if isinstance(error, InputError) else 1)
    except OSError as error:
        if error.filename is None and error.errno not in _DISK_ERROR_NUMBERS:
            raise
        print(f"error: {error.filename or 'cannot write a file'}: {error.strerror}", file=sys.stderr)
        sys.exit(2 if error.errno in _PATH_ERROR_NUMBERS else 1)
