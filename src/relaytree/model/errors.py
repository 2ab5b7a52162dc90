"""Exceptions that are reported to the user without a traceback."""


class InputError(Exception):
    """A file, option or request is invalid. Commands exit with status 2."""


class OperationError(Exception):
    """A valid command could not be completed. Commands exit with status 1."""
