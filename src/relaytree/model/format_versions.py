"""The version of a stored document. It is checked first, because another version may have any other fields."""

from collections.abc import Callable
from pathlib import Path

import msgspec

from relaytree.model.errors import InputError


class _VersionedDocument(msgspec.Struct):
    format_version: int = 1


def check_format_version(
    path: Path, content: bytes | memoryview, decode: Callable[..., _VersionedDocument], latest_version: int
) -> None:
    """`decode` is the function of `msgspec.json` or `msgspec.msgpack`."""
    version = decode(content, type=_VersionedDocument).format_version
    if not 1 <= version <= latest_version:
        raise InputError(f"{path} has format version {version}; this release reads version {latest_version}")
