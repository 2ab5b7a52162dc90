"""The log record of each operator change, with its result. It holds no body, which may be a secret."""

from collections.abc import Iterator
from contextlib import contextmanager

import structlog
from aiohttp import web

from relaytree.model.errors import InputError, OperationError
from relaytree.runtime.http import HttpError

_logger = structlog.get_logger()


def log_change(request: web.Request, result: str, **fields: object) -> None:
    _logger.info(
        "operator_change", method=request.method, path=request.path, client=request.remote, result=result, **fields
    )


@contextmanager
def log_failed_change(request: web.Request) -> Iterator[None]:
    """After an `OperationError`, a later leader may still save the change."""
    try:
        yield
    except (InputError, HttpError, web.HTTPError) as error:
        log_change(request, "rejected", error=str(error))
        raise
    except OperationError as error:
        log_change(request, "unconfirmed", error=str(error))
        raise
