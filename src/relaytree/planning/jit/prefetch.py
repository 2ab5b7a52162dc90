"""Cache prefetching for kernels. The link and exposure tables of a large network exceed the processor's caches."""

from collections.abc import Callable
from typing import Any, cast

from llvmlite import ir  # type: ignore[import-untyped]
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

_INT32 = ir.IntType(32)
_READ, _ALL_CACHE_LEVELS, _DATA_CACHE = _INT32(0), _INT32(3), _INT32(1)


def _define_prefetch(typing_context: Any, array_type: Any, index_type: Any) -> tuple[Any, Any]:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        array = context.make_array(array_type)(context, builder, arguments[0])
        element = builder.gep(array.data, [context.cast(builder, arguments[1], index_type, types.intp)])
        function_type = ir.FunctionType(ir.VoidType(), [cgutils.voidptr_t, _INT32, _INT32, _INT32])
        function = builder.module.declare_intrinsic("llvm.prefetch", [cgutils.voidptr_t], function_type)
        builder.call(function, [builder.bitcast(element, cgutils.voidptr_t), _READ, _ALL_CACHE_LEVELS, _DATA_CACHE])

    return types.void(array_type, index_type), generate_code


# prefetch(array, index) starts to load `array.flat[index]` of a contiguous array. Any index is safe.
prefetch = cast(Callable[[Any, int], None], intrinsic(_define_prefetch))
