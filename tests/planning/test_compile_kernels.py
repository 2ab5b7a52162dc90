"""A kernel that is first compiled during a planning step stops the leader's epochs for seconds."""

import inspect
import subprocess
import sys
from collections.abc import Iterator
from types import CodeType

from numba.core.dispatcher import Dispatcher

from relaytree.planning.engine import compile_kernels


def iterate_called_kernels(code: CodeType, kernels: dict[str, Dispatcher]) -> Iterator[Dispatcher]:
    """Yield the `kernels` that the interpreted functions inside `code` name."""
    for constant in code.co_consts:
        if isinstance(constant, CodeType) and constant.co_qualname not in kernels:
            yield from (kernels[name] for name in constant.co_names if name in kernels)
            yield from iterate_called_kernels(constant, kernels)


def print_kernel_states() -> None:
    compile_kernels()
    for module in [module for name, module in sys.modules.items() if name.startswith("relaytree.planning.")]:
        kernels = {name: value for name, value in vars(module).items() if isinstance(value, Dispatcher)}
        for kernel in iterate_called_kernels(compile(inspect.getsource(module), module.__name__, "exec"), kernels):
            print(f"{kernel.__module__}.{kernel.__name__}", "compiled" if kernel.signatures else "missing")


def test_compile_kernels_reaches_every_kernel_that_python_calls():
    output = subprocess.check_output([sys.executable, __file__], text=True)  # Other tests compile in this process.
    states = dict(line.split() for line in output.splitlines())
    assert "relaytree.planning.demand.viewer_edges.select_viewer_edges" in states
    assert [name for name, state in states.items() if state != "compiled"] == []


if __name__ == "__main__":
    print_kernel_states()
