"""The directory of numba's compiled kernels, for a user who can write neither the installation nor a home directory."""

import contextlib
import os
import stat
import tempfile
from pathlib import Path

CACHE_VARIABLE = "NUMBA_CACHE_DIR"
PACKAGE_DIRECTORY = Path(__file__).parent.parent


def select_kernel_cache() -> None:
    """Set `CACHE_VARIABLE` if numba's own locations are read-only, which would fail the import of any kernel."""
    user_directory = os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~")
    if CACHE_VARIABLE in os.environ or any(os.access(path, os.W_OK) for path in (PACKAGE_DIRECTORY, user_directory)):
        return
    with contextlib.suppress(OSError):  # Without a writable directory, each start compiles.
        os.environ[CACHE_VARIABLE] = str(create_private_cache(Path(tempfile.gettempdir())))


def create_private_cache(parent_directory: Path) -> Path:
    """Return a directory that only this user can write, because numba executes what it finds there."""
    directory = parent_directory / f"relaytree-kernels-{os.geteuid()}"
    with contextlib.suppress(FileExistsError):
        directory.mkdir(mode=0o700)
    status = directory.lstat()
    if stat.S_ISDIR(status.st_mode) and status.st_uid == os.geteuid() and not status.st_mode & 0o077:
        return directory
    return Path(tempfile.mkdtemp(prefix=f"{directory.name}-", dir=parent_directory))
