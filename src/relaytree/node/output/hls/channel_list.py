"""/v1/channels.m3u, the extended M3U list of programs and channels for IPTV players."""

from collections.abc import Iterable

from aiohttp import hdrs, web
from yarl import URL

from relaytree.node.interface import DataPlane
from relaytree.node.output.hls.playlists import quote_name
from relaytree.node.requests import get_unready_reason
from relaytree.runtime.http import PERMISSION_KEY, HttpError, read_token

_HEADERS = {"Content-Type": "audio/x-mpegurl; charset=utf-8", "Cache-Control": "no-store"}


def _render_fragments(names: Iterable[str]) -> list[bytes]:
    """Return four items for each name. The second and the fourth are for the base URL and for the query."""
    fragments = []
    for name in names:
        title, path = f"\n#EXTINF:-1,{' '.join(name.splitlines())}\n", f"/v1/watch/{quote_name(name)}/index.m3u8"
        fragments += [title.encode(), b"", path.encode(), b""]
    return fragments


class ChannelList:
    """The names are rendered once for each directory. A request only inserts its base URL and its token."""

    def __init__(self, data_plane: DataPlane) -> None:
        self._data_plane = data_plane
        self._names: dict[str, None] | None = None
        self._fragments: list[bytes] = []
        data_plane.plan.directory_callbacks.append(self._discard_names)

    async def get_response(self, request: web.Request) -> web.Response:
        if (refusal := get_unready_reason(self._data_plane)) is not None:
            raise HttpError(503, refusal.reason, refusal.message)
        plan = self._data_plane.plan
        if self._names is None:
            channels = (channel for channel in plan.directory.channels if not channel.is_removed)
            self._names = dict.fromkeys(channel.program or channel.name for channel in channels)
            self._fragments = _render_fragments(self._names)
        fragments = self._fragments
        if (name := request[PERMISSION_KEY].channel) is not None:
            fragments = _render_fragments([name] if name in self._names or name in plan.channel_indexes else [])
        base_url = plan.directory.nodes[plan.index].http_url or f"{request.scheme}://{request.host}"
        query = URL().with_query(token=read_token(request.headers.get(hdrs.AUTHORIZATION, ""), request.rel_url))
        fragments[1::2] = [base_url.encode(errors="surrogateescape"), str(query).encode()] * (len(fragments) // 4)
        return web.Response(body=b"".join([b"#EXTM3U", *fragments, b"\n"]), headers=_HEADERS)

    def _discard_names(self) -> None:
        self._names = None
