"""What the operator commands share: their options, and calls to whichever planner leads."""

import asyncio
import contextlib
import time
from collections.abc import Mapping
from pathlib import Path
from typing import Annotated, Any
from urllib.parse import quote

import aiohttp
import msgspec
import typer
from rich.console import Console
from yarl import URL

from relaytree import __version__
from relaytree.cli.process_options import CONFIG_DIRECTORY_OPTION
from relaytree.model.errors import InputError, OperationError
from relaytree.model.refusal import Refusal
from relaytree.runtime.config import load_config, load_tokens
from relaytree.runtime.tls import create_http_client_context
from relaytree.testbed.cluster_layout import StateDirectory

STATUS_TIMEOUT_S = 2.0
LEADER_TIMEOUT_S = 5.0  # Longer than an election.
RETRY_DELAY_S = 0.1
STATUS_POLL_INTERVAL_S = 1.0
CALL_TIMEOUT_S = 600.0
_IDEMPOTENT_CALLS = ("PUT topology", "PUT events/", "PUT drains/", "DELETE drains/")

ConfigDirectory = Annotated[Path | None, CONFIG_DIRECTORY_OPTION]
LocalStateDirectory = Annotated[
    Path | None, typer.Option("--state-directory", help="Instead: the directory of `relaytree cluster up`.")
]
JsonFlag = Annotated[bool, typer.Option("--json", help="Print JSON instead of a table.")]
DryRunFlag = Annotated[bool, typer.Option("--dry-run", help="Show the effect and save nothing.")]


class NoLeaderError(OperationError):
    pass


class SilentLeaderError(OperationError):
    """The leader stopped answering during a change."""


class AdminClient:
    def __init__(self, config_directory: Path | None, state_directory: Path | None) -> None:
        if state_directory is not None:
            config_directory = StateDirectory(state_directory).config_directory
        if config_directory is None:
            raise InputError("expected --config-directory or --state-directory")
        self.config_directory, self.config = config_directory, load_config(config_directory)
        self._urls = {planner.name: self.config.get_http_url(planner) for planner in self.config.planners}
        self._headers = {"Authorization": f"Bearer {load_tokens(config_directory).admin}"}
        self.call_timeout_s = CALL_TIMEOUT_S
        self._ssl_context = create_http_client_context(config_directory)

    def call_leader(
        self,
        method: str,
        *segments: str,
        query: Mapping[str, str] = {},
        body: object = None,
        version: str | None = __version__,
    ) -> bytes:
        """Return the response body of the leader's /v1/SEGMENTS. A leader that lacks `version` gets no request."""
        path = "/".join(quote(segment, safe="") for segment in segments)
        with Console(stderr=True).status("Waiting for the leading planner"):
            return asyncio.run(self._call_leader(method, path, query, body, version))

    def fetch_json(self, method: str, *segments: str, query: Mapping[str, str] = {}, body: object = None) -> Any:
        return msgspec.json.decode(self.call_leader(method, *segments, query=query, body=body))

    async def _call_leader(
        self, method: str, path: str, query: Mapping[str, str], body: object, version: str | None
    ) -> bytes:
        deadline_s, has_sent_request = time.monotonic() + LEADER_TIMEOUT_S, False
        silence_error: SilentLeaderError | None = None
        connector, timeout = aiohttp.TCPConnector(ssl=self._ssl_context), aiohttp.ClientTimeout(self.call_timeout_s)
        async with aiohttp.ClientSession(connector=connector, headers=self._headers, timeout=timeout) as session:
            while True:
                try:
                    leader = await self._find_leader(session, version)
                    url = URL(f"{self._urls[leader]}/v1/{path}", encoded=True).with_query(query)
                    try:
                        return await self._send_to_responsive_leader(session, leader, method, url, body)
                    finally:
                        if not has_sent_request:  # The election of a successor may only start now.
                            deadline_s, has_sent_request = time.monotonic() + LEADER_TIMEOUT_S, True
                except SilentLeaderError as error:
                    if silence_error is not None or not f"{method} {path}".startswith(_IDEMPOTENT_CALLS):
                        raise
                    silence_error = error
                except NoLeaderError as error:
                    if time.monotonic() > deadline_s:
                        raise silence_error or error from None
                await asyncio.sleep(RETRY_DELAY_S)

    async def _send_to_responsive_leader(
        self, session: aiohttp.ClientSession, leader: str, method: str, url: URL, body: object
    ) -> bytes:
        """A call may take minutes, but fails once `leader` has not answered /v1/status for `LEADER_TIMEOUT_S`."""
        silence_timeout = asyncio.timeout(LEADER_TIMEOUT_S)

        async def extend_timeout() -> None:
            while True:
                await asyncio.sleep(STATUS_POLL_INTERVAL_S)
                with contextlib.suppress(aiohttp.ClientError, TimeoutError):
                    async with session.get(f"{self._urls[leader]}/v1/status"):
                        if not silence_timeout.expired():
                            silence_timeout.reschedule(asyncio.get_running_loop().time() + LEADER_TIMEOUT_S)

        task = asyncio.create_task(extend_timeout())
        try:
            return await _send_request(session, method, url, body, silence_timeout)
        finally:
            task.cancel()

    async def _find_leader(self, session: aiohttp.ClientSession, version: str | None) -> str:
        """Return the first planner that claims to lead, without waiting for silent ones."""

        versions: dict[str, object] = {}

        async def fetch_role(name: str) -> tuple[str, str]:
            try:
                async with asyncio.timeout(STATUS_TIMEOUT_S), session.get(f"{self._urls[name]}/v1/status") as response:
                    status = await response.json()
                    versions[name] = status.get("version", "0.1.0")
                    return name, status.get("role", f"HTTP {response.status}")
            except (aiohttp.ClientError, TimeoutError) as error:
                return name, f"unreachable at {self._urls[name]} ({type(error).__name__})"

        tasks, roles = [asyncio.create_task(fetch_role(name)) for name in self._urls], {}
        with contextlib.ExitStack() as stack:
            for task in tasks:
                stack.callback(task.cancel)
            for next_result in asyncio.as_completed(tasks):
                name, roles[name] = await next_result
                if roles[name] == "leader":
                    if version not in (None, versions[name]):
                        raise OperationError(f"{name} runs version {versions[name]}; this command requires {version}")
                    return name
        raise NoLeaderError("no planner leads: " + "; ".join(f"{name} is {roles[name]}" for name in self._urls))


async def _send_request(
    session: aiohttp.ClientSession, method: str, url: URL, body: object, timeout: asyncio.Timeout
) -> bytes:
    try:
        async with timeout, session.request(method, url, json=body) as response:
            content = await response.read()
    except (aiohttp.ClientError, TimeoutError) as error:
        if method == "GET" or isinstance(error, aiohttp.ClientConnectorError):  # Without a connection nothing was sent.
            raise NoLeaderError(f"the leader did not answer: {error!r}") from error
        error_type = SilentLeaderError if timeout.expired() else OperationError
        raise error_type(f"the leader did not answer, so the change may or may not be saved: {error!r}") from error
    if response.ok:
        return content
    if response.content_type != "application/json":
        raise OperationError(f"the leader answered {response.status} {response.reason}; see its log")
    refusal = msgspec.json.decode(content, type=Refusal)
    if refusal.reason in ("not_leader", "no_epoch"):
        raise NoLeaderError(refusal.message)
    raise (InputError if response.status in (400, 413) else OperationError)(refusal.message)
