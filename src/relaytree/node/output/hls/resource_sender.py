"""Encodes the relay process's answers to requests below /v1/hls/, and passes them to a worker."""

import functools
import time
import weakref

from relaytree.model.node_plan import NodePlan
from relaytree.node.interface import Buffer
from relaytree.node.io.frame_store import FrameStore
from relaytree.node.output.hls import playlists, resumption
from relaytree.node.output.hls.packager import Content, MediaRequest, PlaylistRequest, Request
from relaytree.node.output.stream_protocol import format_response_head
from relaytree.node.workers.handle import WorkerHandle
from relaytree.node.workers.hls_messages import Resource, ResourceKey
from relaytree.runtime.http import HttpServer

PLAYLIST_HEADERS = {"Content-Type": playlists.CONTENT_TYPE, "Cache-Control": "no-store"}
# A shared cache would serve a session's URIs to viewers that no edge has admitted.
_MEDIA_CACHE_CONTROL = "private, max-age=60"
_MAX_INLINE_BYTES = 8 << 10  # A larger chunk reaches a worker process through shared memory.
_MAX_STORED_BYTES = 4 << 20


@functools.lru_cache(maxsize=4)
def _format_head_start(content_type: str, _time_s: int) -> bytes:
    """Return the head up to the value of Content-Length. `_time_s` is that of its Date."""
    headers = {"Content-Type": content_type, "Cache-Control": _MEDIA_CACHE_CONTROL}
    headers = PLAYLIST_HEADERS if content_type == playlists.CONTENT_TYPE else headers
    return format_response_head(200, headers | {"Content-Length": ""}).removesuffix(b"\r\n\r\n")


class ResourceSender:
    def __init__(self, plan: NodePlan, server: HttpServer) -> None:
        self._plan, self._server = plan, server
        # The latest chunk of each store, the report number of its copy, and its ranges. Workers share them.
        self._stored_chunks = weakref.WeakKeyDictionary[FrameStore, tuple[Buffer, int, list[tuple[int, int]]]]()

    def send_resource(
        self,
        worker: WorkerHandle,
        key: ResourceKey,
        request: Request | None,
        next_resource: str,
        content: Content | Exception,
    ) -> None:
        """Implements `part_subscriptions.SendResource`."""
        if isinstance(content, Exception):
            head, body = self.encode_error(content)
            worker.queue.add_command(Resource(worker.pid, key, head, [memoryview(body)]))
            return
        resource, chunks, is_head = Resource(worker.pid, key, b"", [], next_resource), content.chunks, key[2]
        if isinstance(request, PlaylistRequest):
            content_type, edge = playlists.CONTENT_TYPE, request.other_edge
            if edge is not None and content.last_position:
                nodes = self._plan.directory.nodes
                if edge < len(nodes) and (url := nodes[edge].http_url):
                    chunks = [*chunks, resumption.format_report(url, *content.last_position)]
        else:
            content_type, resource.is_cacheable = "video/mp4", True
            if isinstance(request, MediaRequest):
                content_type = content_type if request.is_fmp4 else "video/mp2t"
                if not is_head:
                    resource.duration_s, resource.segment_index = content.duration_s, request.segment_index
        size_bytes, store = 0, worker.queue.store
        for chunk in chunks:
            size_bytes += len(chunk)
            if is_head:
                continue
            if store is None or len(chunk) <= _MAX_INLINE_BYTES:
                resource.body.append(memoryview(chunk))
            else:
                resource.body += self._store_chunk(store, chunk)
        resource.head = b"%b%d\r\n\r\n" % (_format_head_start(content_type, int(time.time())), size_bytes)
        worker.queue.add_command(resource)

    def encode_error(self, error: Exception, is_persistent: bool = True) -> tuple[bytes, bytes]:
        status, headers, body = self._server.encode_error(error)
        headers |= {"Cache-Control": "no-store", "Content-Length": str(len(body))}
        return format_response_head(status, headers, is_persistent), body

    def _store_chunk(self, store: FrameStore, chunk: Buffer) -> list[tuple[int, int]]:
        stored_chunk, report_number, ranges = self._stored_chunks.get(store) or (None, 0, [])
        if stored_chunk is not chunk or report_number != store.requested_number:
            ranges = []
            for offset in range(0, len(chunk), _MAX_STORED_BYTES):
                view = memoryview(chunk)[offset : offset + _MAX_STORED_BYTES]
                ranges.append((store.store_data(view), len(view)))
            self._stored_chunks[store] = chunk, store.requested_number, ranges
        return ranges
