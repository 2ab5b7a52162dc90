"""Keeps one listener for each input URL of this origin, and polls them all from one timer."""

import asyncio
import time
from contextlib import ExitStack, suppress
from typing import NamedTuple

import structlog

from relaytree.model.input_urls import parse_input_url
from relaytree.model.node_plan import NodePlan, StaleIndexes
from relaytree.node.ingest.listeners.datagram_reader import DatagramReader
from relaytree.node.ingest.listeners.libsrt import load_library
from relaytree.node.ingest.listeners.srt import SrtListener, SrtSettings
from relaytree.node.ingest.listeners.udp import UdpListener
from relaytree.node.ingest.publishing import PublishingService

POLL_INTERVAL_S = 0.005
_SRT_POLL_INTERVAL_S = 0.009  # Python reads each SRT connection, so only every second poll does.
# Failed listeners are opened again, groups follow their interfaces, and a former origin's close, at this interval.
_UPDATE_INTERVAL_S = 1.0

_logger = structlog.get_logger()


class _Input(NamedTuple):
    url: str
    listener: UdpListener | SrtListener | None  # None: it has failed to open.
    resources: ExitStack


class InputListeners:
    def __init__(self, plan: NodePlan, publishing: PublishingService, srt_settings: SrtSettings) -> None:
        self._plan, self._publishing, self._srt_settings = plan, publishing, srt_settings
        self._loop = asyncio.get_running_loop()
        self._urls: dict[int, str] = {}  # By channel, as of the adopted epoch.
        self._inputs: dict[int, _Input] = {}
        self._udp_listeners: list[UdpListener] = []
        self._srt_listeners: list[SrtListener] = []
        self._reader = DatagramReader([])
        self._timer: asyncio.TimerHandle | None = None
        self._update_time_s = self._srt_poll_time_s = 0.0
        self._is_closed = False
        plan.stale_index_callbacks.append(self._discard_channels)
        plan.directory_callbacks.append(self._load_urls)
        self._load_urls()

    def close(self) -> None:
        self._urls, self._is_closed = {}, True
        self._update_listeners()

    def _load_urls(self) -> None:
        """A former origin keeps its listener while it is active, so that a change of origin loses no frame."""
        plan, urls = self._plan, {}
        for index, channel in enumerate(plan.directory.channels):
            is_own = plan.index in (channel.origin, channel.backup_origin)
            if url := channel.get_input_url(plan.index) if is_own else self._urls.get(index):
                urls[index] = url
        self._urls = {} if self._is_closed else urls
        self._update_listeners()

    def _discard_channels(self, stale: StaleIndexes) -> None:
        self._urls = {channel: url for channel, url in self._urls.items() if channel not in stale.channels}
        self._update_listeners()

    def _update_listeners(self) -> None:
        self._urls = {channel: url for channel, url in self._urls.items() if self._publishing.is_origin(channel)}
        self._update_time_s = time.monotonic() + _UPDATE_INTERVAL_S
        self._inputs = {
            channel: self._follow_url(item, self._urls.get(channel)) for channel, item in self._inputs.items()
        }
        for channel in [channel for channel, item in self._inputs.items() if self._is_outdated(channel, item)]:
            self._inputs.pop(channel).resources.close()
        for channel, url in self._urls.items():
            if channel not in self._inputs or self._inputs[channel].listener is None:
                self._inputs[channel] = self._open_input(channel, url)
        listeners = [item.listener for item in self._inputs.values()]
        self._srt_listeners = [listener for listener in listeners if isinstance(listener, SrtListener)]
        udp_listeners = [listener for listener in listeners if isinstance(listener, UdpListener)]
        if udp_listeners != self._udp_listeners:
            self._udp_listeners = udp_listeners
            self._reader = DatagramReader([listener.state for listener in udp_listeners])
        if self._timer is None and self._inputs:
            self._timer = self._loop.call_later(POLL_INTERVAL_S, self._poll_listeners)

    @staticmethod
    def _follow_url(item: _Input, text: str | None) -> _Input:
        """Return `item` with the URL `text` if its listener can continue, so that a running stream loses nothing."""
        if text is None or text == item.url or item.listener is None:
            return item
        url = parse_input_url(text)
        with suppress(OSError):  # The next opening reports it.
            if parse_input_url(item.url)._replace(
                source=url.source, interface=url.interface
            ) == url and item.listener.change_parameters(url):
                return item._replace(url=text)
        return item

    def _is_outdated(self, channel: int, item: _Input) -> bool:
        """Without an interface, a listener keeps its membership, which works again when a link comes back up."""
        if item.url != self._urls.get(channel):
            return True
        if isinstance(item.listener, UdpListener):
            try:
                if item.listener.has_stale_membership():
                    return True
                self._publishing.monitor.get_input(channel, "main").listener_error = ""
            except OSError as error:
                self._report_failure(channel, item.url, error)
        return False

    def _report_failure(self, channel: int, url: str, error: OSError) -> None:
        monitored = self._publishing.monitor.get_input(channel, "main")
        if (message := f"cannot listen on {url}: {error}") != monitored.listener_error:
            _logger.error("input_failed", channel=self._plan.directory.channels[channel].name, error=message)
        monitored.listener_error = message

    def _open_input(self, channel: int, text: str) -> _Input:
        url, name, resources = parse_input_url(text), self._plan.directory.channels[channel].name, ExitStack()
        monitored = self._publishing.monitor.get_input(channel, "main")
        monitored.protocol = monitored.protocol or url.protocol
        resources.callback(setattr, monitored, "listener_error", "")
        try:
            if url.protocol == "srt":
                listener: UdpListener | SrtListener = SrtListener(
                    self._publishing, channel, name, url, self._srt_settings
                )
            else:
                listener = UdpListener(self._publishing, name, url)
        except OSError as error:
            self._report_failure(channel, text, error)
            return _Input(text, None, resources)
        _logger.info("input_opened", channel=name, url=text)
        monitored.listener_error = ""
        resources.callback(listener.close)
        if isinstance(listener, UdpListener):
            resources.enter_context(monitored.track_counts(listener.get_counts))
        return _Input(text, listener, resources)

    def _poll_listeners(self) -> None:
        now_s = time.monotonic()
        self._timer = self._loop.call_later(POLL_INTERVAL_S, self._poll_listeners) if self._inputs else None
        with self._publishing.batch_frames():
            for index, chunk_size, session_number in self._reader.read_sockets(now_s):
                self._udp_listeners[index].handle_event(chunk_size, session_number)
            if self._srt_listeners and now_s >= self._srt_poll_time_s:
                self._srt_poll_time_s = now_s + _SRT_POLL_INTERVAL_S
                ready_sockets = load_library().find_ready_sockets()
                for listener in self._srt_listeners:
                    listener.poll_connections(ready_sockets, now_s)
        if now_s >= self._update_time_s:
            self._update_listeners()
