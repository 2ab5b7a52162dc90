"""Publishers and viewers that record what they send and receive. All times are `time.time()`."""

import array
import asyncio
import contextlib
import gc
import json
import os
import pickle
import random
import re
import socket
import ssl
import struct
import time
import zlib
from urllib.parse import urljoin, urlsplit

import aiohttp
import uvloop
from video import FPS, GOP_SIZE, create_picture

HEADER = struct.Struct("!BBIQQ")


class ViewerProtocol(asyncio.Protocol):
    def __init__(self, request, payloads):
        self.request, self.payloads = request, payloads
        self.input, self.body, self.status, self.headers = bytearray(), bytearray(), None, {}
        self.finished = asyncio.get_running_loop().create_future()

    def data_received(self, data):
        now_s = time.time()
        self.input += data
        if self.status is None:
            head, separator, self.input = self.input.partition(b"\r\n\r\n")
            if not separator:
                self.input = head
                return
            first_line, *lines = head.decode().split("\r\n")
            self.status = int(first_line.split()[1])
            self.headers = {line.partition(":")[0].lower(): line.partition(":")[2].strip() for line in lines}
            if self.status != 307:
                self.request.update(status=self.status, answer_s=now_s)
        if "transfer-encoding" in self.headers:
            while (index := self.input.find(b"\r\n")) > 0:
                end = index + 2 + int(self.input[:index], 16)
                if len(self.input) < end + 2:
                    break
                self.body += self.input[index + 2 : end]
                del self.input[: end + 2]
        else:
            self.body += self.input
            self.input.clear()
        if self.status != 200:
            if len(self.body) == int(self.headers.get("content-length", -1)):
                self.connection_lost(None)
        elif self.request["format"] == "frames":
            self.read_records(now_s)
        else:
            self.request["chunks"].append((now_s, bytes(self.body)))
            self.body.clear()

    def read_records(self, now_s):
        request, body = self.request, self.body
        while len(body) >= HEADER.size:
            kind, flags, size_bytes, sequence, _ = HEADER.unpack_from(body)
            if len(body) < HEADER.size + size_bytes:
                return
            payload = body[HEADER.size : HEADER.size + size_bytes]
            del body[: HEADER.size + size_bytes]
            if kind == 0:
                checksum = zlib.crc32(payload, flags)
                self.payloads.setdefault((request["channel"], sequence, checksum), (flags, payload))
                request["times_s"].append(now_s)
                request["sequences"].append(sequence)
                request["checksums"].append(checksum)
                request["last_sequence"] = sequence
                continue
            detail = json.loads(payload) if payload else None
            request["records"].append((len(request["sequences"]), now_s, kind, sequence, detail))
            if kind == 1:
                request["last_sequence"] = detail["last_sequence"]
            elif kind == 2:
                request.update(outcome="end", error=detail)
                self.connection_lost(None)

    def connection_lost(self, error):
        if not self.finished.done():
            self.finished.set_result(None)


class ClientProcess:
    def __init__(self, directory, processes, tokens, zero_s):
        self.processes, self.tokens, self.zero_s = processes, tokens, zero_s
        self.context = ssl.create_default_context(cafile=directory / "state/config/ca.pem")
        self.names = {process["host"]: name for name, process in processes.items()}
        self.record = {"requests": [], "payloads": {}, "publishers": [], "sessions": [], "media": {}, "lags": []}

    def get_next_edge(self, edge):
        site = self.processes[edge]["site"]
        edges = [
            name for name, process in self.processes.items() if (process["site"], process["role"]) == (site, "edge")
        ]
        return edges[(edges.index(edge) + 1) % len(edges)]

    async def publish_channel(self, publisher):
        publisher.update(send_times_s={}, errors=[])
        self.record["publishers"].append(publisher)
        start_s, url = self.zero_s + publisher["phase_s"], urlsplit(self.processes[publisher["origin"]]["http_url"])
        udp_socket, datagram_count = socket.socket(type=socket.SOCK_DGRAM), 65000

        async def send_pictures(send_picture, is_closed):
            first_index = max(0, int((time.time() - start_s) * FPS // GOP_SIZE + 1) * GOP_SIZE)
            for index in range(first_index, 1 << 30):
                await asyncio.sleep(start_s + index / FPS - time.time())
                if is_closed():
                    return
                publisher["send_times_s"][index] = time.time()
                send_picture(create_picture(publisher, index))

        def send_datagrams(data):
            nonlocal datagram_count
            for offset in range(0, len(data), 1316):
                datagram_count += 1
                header = struct.pack("!BBHII", 128, 33, datagram_count & 65535, int(time.time() * 9e4) % 2**32, 1)
                datagram = header * (publisher["protocol"] == "rtp") + data[offset : offset + 1316]
                udp_socket.sendto(datagram, ("127.0.0.1", publisher["port"]))

        async def read_response(reader):
            with contextlib.suppress(OSError):
                return await reader.read(4096), time.time()
            return "reset", time.time()

        async def send_request():
            reader, writer = await asyncio.open_connection(url.hostname, url.port, ssl=self.context)
            path = f"/v1/channels/{publisher['channel']}/stream.ts?token={self.tokens['publish']}"
            writer.write(f"PUT {path} HTTP/1.1\r\nHost: {url.netloc}\r\nTransfer-Encoding: chunked\r\n\r\n".encode())
            response = asyncio.ensure_future(read_response(reader))
            with contextlib.closing(writer):
                await send_pictures(lambda data: writer.write(b"%x\r\n%b\r\n" % (len(data), data)), response.done)
                return await response

        if publisher["protocol"] != "https":
            await send_pictures(send_datagrams, lambda: False)
        while True:
            try:
                result, time_s = await send_request()
            except (OSError, RuntimeError) as error:
                result, time_s = error, time.time()
            publisher["errors"].append((time_s, repr(result)))
            await asyncio.sleep(0.2)

    async def request_stream(
        self, edge, channel, query, is_steered, duration_s=None, stream_format="frames", previous=None
    ):
        """Make one request, follow its redirects, and read for `duration_s` after the answer."""
        request = {
            "channel": channel,
            "edge": edge,
            "asked_edges": [edge],
            "query": dict(query),
            "format": stream_format,
        }
        request.update(start_s=time.time(), answer_s=None, status=None, outcome="left", error=None, last_sequence=None)
        request.update(times_s=array.array("d"), sequences=array.array("q"), checksums=array.array("I"))
        request.update(records=[], chunks=[], is_steered=is_steered, redirects=[], previous=previous)
        self.record["requests"].append(request)
        parameters = "&".join(f"{key}={value}" for key, value in (query | {"token": self.tokens["view"]}).items())
        route = "watch" if is_steered else "channels"
        url = urlsplit(f"{self.processes[edge]['http_url']}/v1/{route}/{channel}/{stream_format}?{parameters}")
        try:
            while True:
                transport, protocol = await asyncio.get_running_loop().create_connection(
                    lambda: ViewerProtocol(request, self.record["payloads"]), url.hostname, url.port, ssl=self.context
                )
                with contextlib.closing(transport):
                    version = random.choice(["1.0", "1.1", "1.1"])
                    transport.write(f"GET {url.path}?{url.query} HTTP/{version}\r\nHost: {url.netloc}\r\n\r\n".encode())
                    while not protocol.finished.done():
                        await asyncio.wait([protocol.finished], timeout=duration_s and 0.1)
                        if duration_s and protocol.status == 200 and time.time() > request["answer_s"] + duration_s:
                            return request
                if protocol.status != 307:
                    break
                url = urlsplit(protocol.headers["location"])
                request["edge"] = self.names[url.hostname]
                request["asked_edges"].append(request["edge"])
                request["redirects"].append((time.time(), request["edge"]))
            if protocol.status not in (None, 200):
                request.update(outcome="refused", error=json.loads(protocol.body))
            elif request["outcome"] != "end":
                request["outcome"] = "broken"
        except OSError as error:
            request.update(outcome="unconnected", error={"reason": type(error).__name__, "message": str(error)})
        finally:
            request["close_s"] = time.time()
        return request

    async def follow_channel(self, edge, channel, query, is_steered, stream_format="frames", roam_interval_s=None):
        """Resume 0.2 s after each failure. With `roam_interval_s`, also resume at the next edge at that interval."""
        previous = None
        while True:
            arguments = edge, channel, query, is_steered, roam_interval_s, stream_format, previous
            request = await self.request_stream(*arguments)
            if request["status"] == 200:
                previous = {"outcome": request["outcome"], "close_s": request["close_s"]}
            if request["last_sequence"] is not None:
                query = query | {"after": request["last_sequence"]}
            if is_steered or roam_interval_s:
                edge = self.get_next_edge(edge)
            await asyncio.sleep(0.2)

    async def play_hls(self, edge, channel):
        """Fetch every part with blocking reloads, and some whole segments. After an error, open another session."""
        connector = aiohttp.TCPConnector(ssl=self.context)
        async with aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout(12)) as client:
            while True:
                session = {"edge": edge, "channel": channel, "start_s": time.time(), "media": [], "error": None}
                self.record["sessions"].append(session)
                try:
                    await self.play_session(client, session)
                except (OSError, aiohttp.ClientError, TimeoutError) as error:
                    session["error"] = f"{type(error).__name__} {error}"
                finally:
                    session["close_s"] = time.time()
                await asyncio.sleep(0.5)

    async def play_session(self, client, session):
        async def fetch_body(url):
            async with client.get(url) as response:
                if response.status != 200:
                    raise OSError(f"{response.status} {response.url.name} {await response.text()}")
                return await response.read()

        url = f"{self.processes[session['edge']]['http_url']}/v1/channels/{session['channel']}/index.m3u8"
        lines = (await fetch_body(f"{url}?token={self.tokens['view']}")).decode().split("\n")
        url, query, known_names = urljoin(url, next(line for line in lines if line and line[0] != "#")), "", None
        while True:
            text = (await fetch_body(url + query)).decode()
            listed_s, entries, is_discontinuous, is_gap = time.time(), [], False, False
            for line in text.split("\n"):
                if part := re.match(r'#EXT-X-PART:.*URI="(.*?)"', line):
                    entries.append((part[1], "GAP=YES" in line, is_discontinuous))
                    is_discontinuous = False
                elif line and line[0] != "#":
                    entries.append((line, is_gap, is_discontinuous))
                    is_discontinuous = is_gap = False
                is_discontinuous |= line == "#EXT-X-DISCONTINUITY"
                is_gap |= line == "#EXT-X-GAP"
            if known_names is None:
                known_names = {entry[0] for entry in entries[:-3]}
            for name, is_gap, is_discontinuous in entries:
                # A session may fetch 1.5 times real time, so it takes only every fourth segment beside the parts.
                if name not in known_names and (name.count(".") == 2 or int(name.partition(".")[0]) % 4 == 0):
                    known_names.add(name)
                    body = b"" if is_gap else await fetch_body(urljoin(url, name))
                    self.record["media"].setdefault((session["channel"], name, zlib.crc32(body)), body)
                    session["media"].append((listed_s, name, zlib.crc32(body), is_gap, is_discontinuous))
            hint = re.search(r'HINT.*URI="(\d+)\.(\d+)', text)
            query = f"{'&' if '?' in url else '?'}_HLS_msn={hint[1]}&_HLS_part={hint[2]}" if hint else ""
            await asyncio.sleep(0 if hint else 0.3)

    async def record_lag(self):
        while True:
            due_s = time.time() + 0.05
            await asyncio.sleep(0.05)
            self.record["lags"].append((time.time(), time.time() - due_s))

    async def play_jobs(self, jobs, stop_event):
        async def play_job(start_s, method_name, *arguments):
            await asyncio.sleep(self.zero_s + start_s - time.time())
            await getattr(self, method_name)(*arguments)

        tasks = [asyncio.create_task(play_job(*job)) for job in [(0, "record_lag"), *jobs]]
        parent_pid = os.getppid()
        while not stop_event.is_set() and os.getppid() == parent_pid:
            await asyncio.sleep(0.1)
        for task in tasks:
            task.cancel()
        results = await asyncio.gather(*tasks, return_exceptions=True)
        self.record["client_errors"] = [repr(result) for result in results if isinstance(result, Exception)]


def run_clients(directory, name, jobs, stop_event, *arguments):
    os.setsid()  # Linux shares the CPU time between sessions, and each node has its own.
    gc.disable()
    process = ClientProcess(directory, *arguments)
    uvloop.run(process.play_jobs(jobs, stop_event))
    (directory / f"clients-{name}.pickle").write_bytes(pickle.dumps(process.record))
