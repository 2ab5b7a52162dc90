"""Writing files that only their owner may read."""

import os
import tempfile
from pathlib import Path

from relaytree.model.errors import OperationError


def write_private_file(path: Path, content: bytes) -> None:
    try:
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        with open(path, "wb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
            file.write(content)
    except OSError as error:
        raise OperationError(f"cannot write {path}: {error.strerror}") from error


def replace_private_file(path: Path, content: bytes) -> None:
    """Write `path` so that a reader, also after a power loss, finds either the old or the new content."""
    try:
        with tempfile.TemporaryDirectory(dir=path.parent) as directory:
            new_path = Path(directory, path.name)
            write_private_file(new_path, content)
            sync_path(new_path)
            new_path.replace(path)
        sync_path(path.parent)
    except OSError as error:
        raise OperationError(f"cannot write {path}: {error.strerror}") from error


def sync_path(path: Path) -> None:
    """Flush a file or a directory to the disk."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
