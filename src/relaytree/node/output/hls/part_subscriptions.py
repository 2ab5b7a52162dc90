"""Sends a channel's parts to the workers of its low-latency players, without a `Fetch`. See journal/hls-serving.md.

Such a player requests the playlist that lists the open part, and that part. A worker's `Fetch` of that playlist starts
a *subscription*. Each answer then names the resource that follows it, for which the worker sends no `Fetch`.

Invariant: each resource that a subscription has accepted or named gets an answer. If it is anything but the media of
the next part and its playlist, the subscription ends, and its resources become ordinary requests.
"""

import time
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from relaytree.model.errors import InputError
from relaytree.node.output.hls import resumption
from relaytree.node.output.hls.packager import Content, MediaRequest, Packager, PlaylistRequest, Request
from relaytree.node.workers.handle import WorkerHandle
from relaytree.node.workers.hls_messages import NO_POSITION, ResourceKey
from relaytree.runtime.http import HttpError

SUBSCRIBED_PART_COUNT = 25  # A worker whose players have left gets at most this many parts.
MAX_PLAYLIST_COUNT = 8  # Of one subscription. They differ in `other_edge`.

# Takes the content, or the error.
Answer = Callable[[Content | Exception], None]
# The last argument is `Resource.next_resource`.
SendResource = Callable[[WorkerHandle, ResourceKey, Request | None, str, Content | Exception], None]


@dataclass(slots=True)
class _Subscription:
    channel_name: str
    request_time_s: float  # Of the resources of the open part.
    remaining_count: int
    playlists: dict[str, PlaylistRequest] = field(default_factory=dict)  # By the resource up to `_HLS_msn`.


def _format_query(position: tuple[int, int]) -> str:
    return f"_HLS_msn={position[0]}&_HLS_part={position[1]}"


def _format_part_name(position: tuple[int, int], is_fmp4: bool) -> str:
    return f"{position[0]}.{position[1]}.{'m4s' if is_fmp4 else 'ts'}"


class PartSubscriptions:
    """`add_request` takes an ordinary request, its answer and the time from which its timeout counts."""

    def __init__(
        self, packager: Packager, send_resource: SendResource, add_request: Callable[[Request, Answer, float], None]
    ) -> None:
        self._packager, self._send_resource, self._add_request = packager, send_resource, add_request
        self._subscriptions: dict[tuple[WorkerHandle, bool], _Subscription] = {}  # By the worker and `is_fmp4`.
        self._position = 0, 0  # Of the open part, while there are subscriptions.

    def subscribe_worker(self, worker: WorkerHandle, key: ResourceKey, request: Request) -> bool:
        """Return whether a subscription will answer `key`."""
        if not isinstance(request, PlaylistRequest) or (position := request.position) is None:
            return False
        prefix = f"{request.format.name}?"
        if request.other_edge is not None:
            prefix += f"{resumption.OTHER_EDGE_PARAMETER}={request.other_edge}&"
        expected_key = key[0], prefix + _format_query(position), False, NO_POSITION
        if key != expected_key or position != self._packager.find_open_position():
            return False
        self._position, subscription_key = position, (worker, request.format.is_fmp4)
        subscription = _Subscription(key[0], time.monotonic(), SUBSCRIBED_PART_COUNT)
        subscription = self._subscriptions.setdefault(subscription_key, subscription)
        if prefix not in subscription.playlists and len(subscription.playlists) >= MAX_PLAYLIST_COUNT:
            return False
        subscription.playlists[prefix] = request
        return True

    def send_closed_part(self, now_s: float) -> None:
        """Call this at each change of the packager."""
        if not self._subscriptions or (position := self._packager.find_open_position()) == self._position:
            return
        for (worker, is_fmp4), subscription in list(self._subscriptions.items()):
            if position is None or not self._send_resources(worker, is_fmp4, subscription, position):
                self._cancel_subscription(worker, is_fmp4)
            elif subscription.remaining_count:
                subscription.request_time_s = now_s
            else:
                del self._subscriptions[worker, is_fmp4]
        self._position = position or self._position

    def cancel_subscriptions(self) -> None:
        for key in list(self._subscriptions):
            self._cancel_subscription(*key)

    def _send_resources(
        self, worker: WorkerHandle, is_fmp4: bool, subscription: _Subscription, next_position: tuple[int, int]
    ) -> bool:
        """Return False if nothing was sent. The part precedes the playlists, so that no player misses the cache."""
        position, find_content = self._position, self._packager.find_content
        part_request = MediaRequest(*position, is_fmp4)
        try:
            if (part := find_content(part_request)) is None:
                return False
            playlists = []
            for prefix, request in subscription.playlists.items():  # An earlier `request.position` remains listed.
                if (playlist := find_content(request)) is None:
                    return False
                playlists.append((prefix, request, playlist))
        except (HttpError, InputError):
            return False
        subscription.remaining_count = count = subscription.remaining_count - 1 if worker.transports else 0
        name, query, next_query = subscription.channel_name, _format_query(position), _format_query(next_position)
        key = name, _format_part_name(position, is_fmp4), False, NO_POSITION
        self._send_resource(worker, key, part_request, _format_part_name(next_position, is_fmp4) if count else "", part)
        for prefix, request, playlist in playlists:
            key = name, prefix + query, False, NO_POSITION
            self._send_resource(worker, key, request, prefix + next_query if count else "", playlist)
        return True

    def _cancel_subscription(self, worker: WorkerHandle, is_fmp4: bool) -> None:
        subscription, position = self._subscriptions.pop((worker, is_fmp4)), self._position
        requests: dict[str, Request] = {_format_part_name(position, is_fmp4): MediaRequest(*position, is_fmp4)}
        for prefix, playlist_request in subscription.playlists.items():
            requests[prefix + _format_query(position)] = playlist_request._replace(position=position)
        for resource, request in requests.items():
            key = subscription.channel_name, resource, False, NO_POSITION
            answer = partial(self._send_resource, worker, key, request, "")
            self._add_request(request, answer, subscription.request_time_s)
