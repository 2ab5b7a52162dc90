"""numba's `njit`, with a cache whose stamp covers a kernel's file and the modules that it imports.

numba's own stamp covers only the file of the cached function, so an edit to a function that it calls, or to a constant
or dtype, would leave the old machine code in use. A cache that is damaged or cannot be written costs a compilation.
"""

import contextlib
import functools
import hashlib
import pickle
import re
from pathlib import Path
from typing import Any

from numba import config, njit
from numba.core import caching

import relaytree

__all__ = ["njit"]

_SOURCE_DIRECTORY = Path(relaytree.__file__).parent.parent
# Parsing each module with `ast` would add 0.2 s to the start of a planner.
_IMPORT_PATTERN = re.compile(r"^\s*(?:from|import) (relaytree[\w.]*)(?: import (\([^)]*|.*))?", re.MULTILINE)


@functools.cache
def _read_module(path: Path) -> tuple[bytes, set[Path]]:
    """Return the hash of the source file `path`, and the files of the relaytree modules that it imports."""
    source = path.read_bytes()
    paths = {
        _SOURCE_DIRECTORY.joinpath(*module.split("."), name).with_suffix(".py")
        for module, names in _IMPORT_PATTERN.findall(source.decode())
        for name in ("", *re.findall(r"\w+", names))
    }
    return hashlib.sha256(source).digest(), set(filter(Path.is_file, paths))


def _hash_kernel_sources(path: Path) -> bytes:
    paths = [path]
    for each in paths:
        paths += sorted(_read_module(each)[1].difference(paths))
    return hashlib.sha256(b"".join(_read_module(each)[0] for each in paths)).digest()


def _extend_stamp(locator_class: Any) -> type:
    def get_source_stamp(locator: Any) -> bytes:
        return _hash_kernel_sources(Path(locator._py_file))

    return type(locator_class.__name__, (locator_class,), {"get_source_stamp": get_source_stamp})


UserProvided = _extend_stamp(caching.UserProvidedCacheLocator)
InTree = _extend_stamp(caching.InTreeCacheLocator)
UserWide = _extend_stamp(caching.UserWideCacheLocator)
ReadOnly = type("ReadOnly", (InTree,), {"ensure_cache_path": lambda _locator: None})
vars(config)["CACHE_LOCATOR_CLASSES"] = ",".join(
    f"{__name__}.{name}" for name in ("UserProvided", "InTree", "UserWide", "ReadOnly")
)

_CacheFile: Any = caching.IndexDataCacheFile
_CHECKSUM_SIZE_BYTES = hashlib.sha256().digest_size


class _VerifiedCacheFile(_CacheFile):  # type: ignore[misc]
    """numba syncs neither the index nor the data file, and writes the index first, so it can name another's data."""

    def save(self, key: object, data: object) -> None:
        content = self._dump((self._version, self._source_stamp, key, data))
        with contextlib.suppress(OSError):
            super().save(key, hashlib.sha256(content).digest() + content)

    def load(self, key: object) -> object:
        stored = super().load(key) or b""
        checksum, content = stored[:_CHECKSUM_SIZE_BYTES], stored[_CHECKSUM_SIZE_BYTES:]
        if checksum != hashlib.sha256(content).digest():
            return None
        *identity, data = pickle.loads(content)
        return data if identity == [self._version, self._source_stamp, key] else None

    def _load_index(self) -> object:
        try:
            return super()._load_index()
        except Exception:  # Unpickling damaged data can raise any exception.
            return {}

    def _load_data(self, name: str) -> bytes:
        return Path(self._data_path(name)).read_bytes()

    def _save_data(self, name: str, data: bytes) -> None:
        with self._open_for_write(self._data_path(name)) as file:
            file.write(data)


vars(caching)["IndexDataCacheFile"] = _VerifiedCacheFile
