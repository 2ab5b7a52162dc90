"""The protocols of the compared servers, and their publishers. The peers receive their frames without TLS."""

import itertools
import os
import socket
import ssl
import struct
import time
from dataclasses import dataclass
from pathlib import Path

from benchmarks.edge.viewers import STAMP_MARKER, Request
from relaytree.model.records import RecordKind, encode_record
from relaytree.model.topology import Channel

CHANNEL = Channel("", origin=0, bitrate_kbps=4000, fps=30, keyframe_interval_s=2, keyframe_ratio=8)
_RTMP_CHUNK_SIZE = 128 << 10
_RTMP_HELLO, _RTMP_ANSWER_SIZE = b"\x03" + bytes(1536), 1 + 2 * 1536

Address = tuple[str, int]


@dataclass(frozen=True)
class Relaytree:
    address: Address
    token: str
    authority_path: Path | None  # None without TLS.

    def open_publisher(self, channel: int, resource: str = "frames") -> socket.socket:
        connection = socket.create_connection(self.address)
        if self.authority_path is not None:
            context = ssl.create_default_context(cafile=self.authority_path)
            connection = context.wrap_socket(connection, server_hostname=self.address[0])
        connection.sendall(self._encode_head("PUT", channel, "", "Transfer-Encoding: chunked\r\n", resource))
        return connection

    def encode_frame(self, channel: int, number: int, is_keyframe: bool, payload: bytes) -> bytes:
        record = encode_record(RecordKind.FRAME, payload, is_keyframe)
        return b"%x\r\n%b\r\n" % (len(record), record)

    def create_request(self, channel: int, query: str = "") -> Request:
        return Request(self.address, ((self._encode_head("GET", channel, query, ""), rb"^.{9}200.*?\r\n\r\n|\}$"),))

    def _encode_head(self, method: str, channel: int, query: str, headers: str, resource: str = "frames") -> bytes:
        target = f"/v1/channels/c{channel}/{resource}?token={self.token}{query}"
        return f"{method} {target} HTTP/1.1\r\nHost: node\r\n{headers}\r\n".encode()


@dataclass(frozen=True)
class Nats:
    address: Address

    def write_configuration(self, directory: Path, identity_path: Path) -> list[str]:
        """Return the command."""
        (directory / "nats.conf").write_text(f"""
            listen: "{self.address[0]}:{self.address[1]}"
            allow_non_tls: true
            tls {{ cert_file: "{identity_path}", key_file: "{identity_path}", timeout: 30 }}
        """)
        return ["env", "GOMAXPROCS=1", "GOGC=400", "nats-server", "-c", str(directory / "nats.conf")]

    def open_publisher(self, channel: int) -> socket.socket:
        connection = socket.create_connection(self.address)
        connection.recv(1 << 16)
        connection.sendall(b'CONNECT {"verbose":false,"pedantic":false}\r\n')
        return connection

    def encode_frame(self, channel: int, number: int, is_keyframe: bool, payload: bytes) -> bytes:
        return b"PUB c%d %d\r\n%b\r\n" % (channel, len(payload), payload)

    def create_request(self, channel: int) -> Request:
        commands = b'CONNECT {"verbose":false,"pedantic":false}\r\nSUB c%d 1\r\nPING\r\n' % channel
        return Request(self.address, ((commands, b"PONG\r\n"),), has_plain_greeting=True)


@dataclass(frozen=True)
class Nginx:
    """RTMP behind the stream module's TLS, in one process."""

    address: Address

    def write_configuration(self, directory: Path, identity_path: Path) -> list[str]:
        """Return the command."""
        modules, (host, port) = os.environ.get("NGINX_MODULE_DIRECTORY", "/usr/lib/nginx/modules"), self.address
        (directory / "rtmp.socket").unlink(missing_ok=True)
        (directory / "nginx.conf").write_text(f"""
            load_module {modules}/ngx_rtmp_module.so; load_module {modules}/ngx_stream_module.so;
            daemon off; master_process off; pid nginx.pid; error_log stderr;
            events {{ worker_connections 16384; }}
            rtmp {{ access_log off; server {{
                listen {host}:{port + 1}; listen unix:{directory}/rtmp.socket;
                chunk_size {_RTMP_CHUNK_SIZE}; ack_window 1000000000;
                application live {{ live on; meta off; wait_key off; sync 0; }}
            }} }}
            stream {{ server {{
                listen {host}:{port} ssl; ssl_protocols TLSv1.3; ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
                ssl_certificate {identity_path}; ssl_certificate_key {identity_path};
                proxy_pass unix:{directory}/rtmp.socket; proxy_buffer_size 128k;
            }} }}
        """)
        return ["nginx", "-e", "stderr", "-p", str(directory), "-c", str(directory / "nginx.conf")]

    def open_publisher(self, channel: int) -> socket.socket:
        connection = socket.create_connection((self.address[0], self.address[1] + 1))
        connection.sendall(_RTMP_HELLO)
        connection.recv(_RTMP_ANSWER_SIZE, socket.MSG_WAITALL)
        connection.sendall(_encode_rtmp_start("publish", channel))
        return connection

    def encode_frame(self, channel: int, number: int, is_keyframe: bool, payload: bytes) -> bytes:
        header = struct.pack("!BB3x", 0x17 if is_keyframe else 0x27, 1)
        return _encode_rtmp_message(6, 9, 1, header + payload, round(number * 1000 / CHANNEL.fps))

    def create_request(self, channel: int) -> Request:
        exchanges = (_RTMP_HELLO, b"^.{%d}" % _RTMP_ANSWER_SIZE), (_encode_rtmp_start("play", channel), b"Play.Start")
        return Request(self.address, exchanges)


def _encode_rtmp_message(chunk_stream: int, message_type: int, stream: int, body: bytes, time_ms: int = 0) -> bytes:
    header = bytes([chunk_stream]) + time_ms.to_bytes(3) + len(body).to_bytes(3) + bytes([message_type])
    return header + stream.to_bytes(4, "little") + body


def _encode_rtmp_start(command: str, channel: int) -> bytes:
    def encode_string(text: str) -> bytes:
        return struct.pack("!BH", 2, len(text)) + text.encode()

    def encode_command(name: str, stream: int, arguments: bytes) -> bytes:
        return _encode_rtmp_message(3, 20, stream, encode_string(name) + struct.pack("!Bd", 0, 1) + arguments)

    return (
        bytes(1536)
        + _encode_rtmp_message(2, 1, 0, _RTMP_CHUNK_SIZE.to_bytes(4))
        + encode_command("connect", 0, b"\x03" + encode_string("app")[1:] + encode_string("live") + b"\x00\x00\x09")
        + encode_command("createStream", 0, b"\x05")
        + encode_command(command, 1, b"\x05" + encode_string(f"c{channel}"))
    )


def publish_channels(server: Relaytree | Nats | Nginx, channels: range) -> None:
    """Publish until the process is ended. Frame times and keyframes are spread evenly over the channels."""
    connections = [server.open_publisher(channel) for channel in channels]
    for connection in connections:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    bodies = [
        os.urandom(int(size) - 16) + STAMP_MARKER for size in (CHANNEL.frame_size_bytes, CHANNEL.keyframe_size_bytes)
    ]
    start_time_s = time.monotonic()
    for number in itertools.count():
        for index, (channel, connection) in enumerate(zip(channels, connections, strict=True)):
            if (wait_s := start_time_s + (number + index / len(channels)) / CHANNEL.fps - time.monotonic()) > 0.001:
                time.sleep(wait_s)
            is_keyframe = (number + 7 * channel) % CHANNEL.frames_per_keyframe == 0
            payload = bodies[is_keyframe] + struct.pack("d", time.monotonic())
            connection.sendall(server.encode_frame(channel, number, is_keyframe, payload))
