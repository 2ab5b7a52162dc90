"""`relaytree compile`."""

import importlib
from enum import StrEnum
from typing import Annotated

import typer


class Role(StrEnum):
    NODE = "node"
    PLANNER = "planner"


def command(role: Annotated[Role, typer.Argument(help="The kind of process that this machine runs.")]) -> None:
    """Compile what a process would compile at its first start after an installation.

    Run it as that process's user, and with its NUMBA_CACHE_DIR.
    """
    if role is Role.NODE:
        importlib.import_module("relaytree.node.process")
    else:
        importlib.import_module("relaytree.planning.engine").compile_kernels()
