"""A planner's copy of the latest credentials. It is outside the data directory, which a recovery replaces."""

import asyncio
from pathlib import Path

import msgspec
import structlog

from relaytree.model.credentials import Credential
from relaytree.model.json_files import format_json
from relaytree.runtime.private_files import write_private_file

CREDENTIAL_FILE = "credentials.json"
_RETRY_INTERVAL_S = 10.0

_logger = structlog.get_logger()


class _Content(msgspec.Struct, frozen=True):
    cluster_id: str  # Copying a new cluster's process directory over an old one leaves the old file in it.
    credentials: tuple[Credential, ...]


class CredentialFile:
    """An I/O error is logged and stops nothing: the file matters only after the loss of more than f logs."""

    def __init__(self, process_directory: Path, cluster_id: str) -> None:
        self._path, self._cluster_id = process_directory / CREDENTIAL_FILE, cluster_id
        self.credentials: tuple[Credential, ...] = ()
        self._writes: asyncio.Queue[None] = asyncio.Queue()
        try:
            content = msgspec.json.decode(self._path.read_bytes(), type=_Content)
            if content.cluster_id == cluster_id:
                self.credentials = content.credentials
        except FileNotFoundError:
            pass
        except (OSError, ValueError) as error:
            _logger.warning("credentials_unreadable", path=str(self._path), error=str(error))

    def set_credentials(self, credentials: tuple[Credential, ...]) -> None:
        if credentials != self.credentials:
            self.credentials = credentials
            self._writes.put_nowait(None)

    async def wait_for_writes(self) -> None:
        await self._writes.join()

    async def run(self) -> None:
        has_failed = False
        while True:
            await self._writes.get()
            content = _Content(self._cluster_id, self.credentials)
            try:
                await asyncio.to_thread(write_private_file, self._path, format_json(content))
                has_failed = False
            except OSError as error:
                if not has_failed:
                    _logger.warning("credentials_unwritable", path=str(self._path), error=str(error))
                has_failed = True
                asyncio.get_running_loop().call_later(_RETRY_INTERVAL_S, self._writes.put_nowait, None)
            self._writes.task_done()
