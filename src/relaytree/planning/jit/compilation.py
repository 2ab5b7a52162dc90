"""numba's `njit`, with a cache whose stamp covers every file that can be compiled into a kernel.

numba's own stamp covers only the file of the cached function, so an edit to a function that it calls, or to a constant
or dtype, would leave the old machine code in use.
"""

import functools
import hashlib
from pathlib import Path
from typing import Any

from numba import config, njit
from numba.core import caching

import relaytree

__all__ = ["njit"]

_PACKAGE_DIRECTORY = Path(relaytree.__file__).parent
_SOURCE_PATTERNS = ("planning/**/*.py", "model/sizing.py", "model/admission.py", "model/node_plan.py")
_SIMULATOR_SOURCE_PATTERNS = ("planning/**/*.py", "model/*.py", "testbed/simulation/*.py")


@functools.cache
def _hash_kernel_sources(patterns: tuple[str, ...]) -> bytes:
    paths = sorted(path for pattern in patterns for path in _PACKAGE_DIRECTORY.glob(pattern))
    return hashlib.sha256(b"".join(path.read_bytes() for path in paths)).digest()


def _extend_stamp(locator_class: Any) -> type:
    def get_source_stamp(locator: Any) -> object:
        is_planning = Path(locator._py_file).is_relative_to(_PACKAGE_DIRECTORY / "planning")
        patterns = _SOURCE_PATTERNS if is_planning else _SIMULATOR_SOURCE_PATTERNS
        return locator_class.get_source_stamp(locator), _hash_kernel_sources(patterns)

    return type(locator_class.__name__, (locator_class,), {"get_source_stamp": get_source_stamp})


UserProvided = _extend_stamp(caching.UserProvidedCacheLocator)
InTree = _extend_stamp(caching.InTreeCacheLocator)
UserWide = _extend_stamp(caching.UserWideCacheLocator)
vars(config)["CACHE_LOCATOR_CLASSES"] = f"{__name__}.UserProvided,{__name__}.InTree,{__name__}.UserWide"
