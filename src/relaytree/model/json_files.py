"""Typed JSON documents in files."""

from pathlib import Path
from typing import TypeVar

import msgspec

from relaytree.model.errors import InputError
from relaytree.model.format_versions import check_format_version

_Document = TypeVar("_Document")


def format_json(document: object) -> bytes:
    return msgspec.json.format(msgspec.json.encode(document)) + b"\n"


def write_json_file(path: Path, document: object) -> None:
    path.write_bytes(format_json(document))


def read_json_file(
    path: Path, document_type: type[_Document], command: str, format_version: int | None = None
) -> _Document:
    """`command` is the subcommand that writes the file; the error for an unreadable file names it."""
    try:
        content = path.read_bytes()
        if format_version is not None:
            check_format_version(path, content, msgspec.json.decode, format_version)
        return msgspec.json.decode(content, type=document_type)
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}; expected a file written by `relaytree {command}`") from error
    except msgspec.DecodeError as error:
        raise InputError(f"{path}: {error}") from error
