"""Memory that compiled code reaches by its address, and objects whose fields both Python and compiled code use."""

import ctypes
import inspect
from typing import TYPE_CHECKING, Any, TypeVar

import numba
import numpy as np
from numba import types
from numba.extending import intrinsic

from relaytree.jit.kernels import compile_function

WORDS = "Buffer(int64, 1, 'C')"  # An `array("q")` in the signature of a kernel.

_FIELD_TYPES = {int: ctypes.c_int64, float: ctypes.c_double, bool: ctypes.c_bool}

if TYPE_CHECKING:  # The stub of `ctypes.Structure` accepts every attribute name.
    _Structure = object
else:
    _Structure = ctypes.Structure


class SharedRecord(_Structure):
    """A subclass with `define_fields` has a fixed address. Its fields start at 0."""

    __hash__ = object.__hash__

    @property
    def address(self) -> int:
        return ctypes.addressof(self)  # type: ignore[arg-type]


Record = TypeVar("Record", bound=type[SharedRecord])


def define_fields(record_class: Record) -> Record:
    """Make a field of each annotation. `np.dtype(record_class)` then describes the record to compiled code."""
    fields = [(name, _FIELD_TYPES.get(kind, kind)) for name, kind in inspect.get_annotations(record_class).items()]
    record_class._fields_ = fields  # type: ignore[attr-defined]
    return record_class


@intrinsic
def _cast_to_pointer(_typing_context: Any, address: Any) -> Any:
    def generate_code(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        return builder.inttoptr(arguments[0], context.get_value_type(types.voidptr))

    return types.voidptr(types.intp), generate_code


@compile_function
def view_memory(address: int, shape: Any, dtype: Any) -> Any:
    """Return an array, whose indexes are checked like those of any other."""
    return numba.carray(_cast_to_pointer(address), shape, dtype)  # type: ignore[attr-defined, call-arg]


@compile_function
def view_buffer(buffer: Any, dtype: Any) -> Any:
    """`np.frombuffer` for a kernel without `uses_heap`, which cannot call that itself."""
    return np.frombuffer(buffer, dtype)


@compile_function
def get_array_address(array: Any) -> Any:
    """It is signed, so that adding an offset gives an integer."""
    return np.intp(array.ctypes.data)
