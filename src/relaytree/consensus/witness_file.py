"""A planner's record of its highest saved epoch. It is outside the data directory, which a recovery replaces."""

import os
from pathlib import Path

import msgspec
import structlog

from relaytree.runtime.private_files import sync_directory

WITNESS_FILE = "highest-epoch.json"
# Writes are this far apart, unless the file would lag by more epochs. `compute_skip_epoch` allows for twice that lag.
WITNESS_INTERVAL_S, MAX_WITNESS_LAG = 1.0, 25
_RECORD_SIZE_BYTES = 128  # Constant and within one sector, so that an overwrite is atomic.

_logger = structlog.get_logger()


class WitnessFile:
    """An I/O error is logged and stops nothing: the file matters only after the loss of more than f logs."""

    def __init__(self, process_directory: Path, cluster_id: str) -> None:
        self._path, self._cluster_id = process_directory / WITNESS_FILE, cluster_id
        self.epoch, self.epoch_hash = 0, ""
        self._is_directory_synced = self._has_write_failed = False
        try:
            epoch, epoch_hash, stored_id = msgspec.json.decode(self._path.read_bytes(), type=tuple[int, str, str])
            if stored_id == cluster_id:  # A reused machine keeps the file of its previous cluster.
                self.epoch, self.epoch_hash = epoch, epoch_hash
        except FileNotFoundError:
            pass
        except (OSError, ValueError) as error:
            _logger.warning("highest_epoch_unreadable", path=str(self._path), error=str(error))

    def store_epoch(self, epoch: int, epoch_hash: str) -> None:
        self.epoch, self.epoch_hash = epoch, epoch_hash
        try:
            with open(os.open(self._path, os.O_WRONLY | os.O_CREAT | os.O_DSYNC, 0o600), "wb") as file:
                file.write(msgspec.json.encode((epoch, epoch_hash, self._cluster_id)).ljust(_RECORD_SIZE_BYTES))
            if not self._is_directory_synced:
                sync_directory(self._path.parent)
            self._is_directory_synced, self._has_write_failed = True, False
        except OSError as error:
            if not self._has_write_failed:
                _logger.warning("highest_epoch_unwritable", path=str(self._path), error=str(error))
            self._has_write_failed = True
