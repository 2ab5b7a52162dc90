"""Decorators for the compiled code of a node, which checks every index and releases the GIL."""

from collections.abc import Callable
from typing import Any, TypeVar, cast

from numba.extending import register_jitable

from relaytree.jit.compilation import njit

Function = TypeVar("Function", bound=Callable[..., Any])

_dispatchers: list[Any] = []  # They own the machine code of the entry points.


def compile_function(function: Function) -> Function:
    """For a function that only compiled code calls. It is cached as a part of its callers."""
    options: dict[str, Any] = {"boundscheck": True, "_nrt": True}  # It may return a view to any kernel.
    return register_jitable(**options)(function)


def compile_kernel(signature: str, uses_heap: bool = True) -> Callable[[Function], Function]:
    """For a function that Python calls. The import compiles or loads it, so that no event loop waits for that.

    The result skips numba's dispatch, which would take longer than a poll's frames. Arguments must match `signature`;
    a `Buffer` parameter takes an `array.array`, a `memoryview` or `bytes`. Without `uses_heap`, the kernel cannot
    allocate an array, and each `Buffer` argument saves an allocation and a reference count.
    """

    def compile_entry_point(function: Function) -> Function:
        options: dict[str, Any] = {"cache": True, "nogil": True, "boundscheck": True, "_nrt": uses_heap}
        _dispatchers.append(njit(**options)(function))
        return cast(Function, _dispatchers[-1].compile(signature))

    return compile_entry_point
