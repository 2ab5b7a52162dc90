"""Starting and connecting the relays that the node is compared with."""

import asyncio
import ctypes
import os
import socket
import ssl
import struct
import subprocess

import psutil
from connection import Connection
from load import HOST, Protocol, Run, Subscriber, encode_parameters

from relaytree.model.sizing import REPLAY_DURATION_S
from relaytree.node.io.connections import avoid_pacing
from relaytree.node.io.tick import EXTENDED_TICK_S

# A collection only when the heap has grown by 400%.
NATS_ENVIRONMENT = {"GOGC": "400"}
NGINX_RTMP_MODULE = "/usr/lib/nginx/modules/ngx_rtmp_module.so"
# Above the largest frame, so that each frame is one chunk, one buffer and one system call. The default is 4096.
RTMP_CHUNK_SIZE = 131072
RTMP_HANDSHAKE_SIZE = 1536
RTMP_SET_CHUNK_SIZE, RTMP_COMMAND = 1, 20
SYS_PIDFD_GETFD = 438


async def prepare_roofline(run: Run) -> None:
    profile = run.profile
    with socket.create_server((HOST, 0)) as listener:
        avoid_pacing(listener)
        pairs = [
            (await run.connect(listener.getsockname()[1]), run.adopt_connection(listener.accept()[0]))
            for _ in range(profile.parent_count + len(profile.children))
        ]
    for _, connection in pairs:
        connection.socket.setblocking(True)
    descriptors = [connection.socket.fileno() for _, connection in pairs]
    ring_size = profile.channel_count * profile.bitrate_kbps * 125 * REPLAY_DURATION_S / profile.parent_count
    parameters = [EXTENDED_TICK_S * 1e6, ring_size, profile.channel_count, profile.parent_count]
    parameters += [*descriptors[: profile.parent_count], len(profile.children)]
    for (connection, relay_connection), channels in zip(pairs[profile.parent_count :], profile.children, strict=True):
        parameters += [relay_connection.socket.fileno(), len(channels), *channels]
        run.subscribers.append(Subscriber(connection, Protocol.LINK, channels))
    run.publishers = [pairs[profile.get_parent(channel)][0] for channel in range(profile.channel_count)]
    command = [run.build_directory / "roofline_relay"]
    process = run.start_relay(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, pass_fds=descriptors)
    process.stdin.write(encode_parameters(parameters))
    process.stdin.close()
    await asyncio.to_thread(process.stdout.readline)


async def prepare_nats(run: Run, executable: str = "nats-server") -> None:
    profile, port = run.profile, run.reserve_port()
    command = [executable, "--addr", HOST, "--port", port, "--log", run.directory / "nats.log"]
    context = ssl.create_default_context()
    if run.uses_tls:
        certificate_path = _create_certificate(run)
        command += ["--tls", "--tlscert", certificate_path, "--tlskey", run.directory / "key.pem"]
        context.load_verify_locations(certificate_path)
    run.start_relay(command, env=NATS_ENVIRONMENT | dict(os.environ))
    await _tune_listener(run)

    async def connect_client(channels: range) -> Connection:
        connection = await run.connect(port)
        await connection.read_until(b"\r\n")  # INFO precedes the handshake.
        await run.start_tls(connection, context)
        subscriptions = "".join(f"SUB c.{channel} {channel}\r\n" for channel in channels)
        await connection.write_all(f'CONNECT {{"verbose":false,"pedantic":false}}\r\n{subscriptions}PING\r\n'.encode())
        await connection.read_until(b"PONG\r\n")
        return connection

    parents = [await connect_client(range(0)) for _ in range(profile.parent_count)]
    run.publisher_protocol = Protocol.NATS
    run.publishers = [parents[profile.get_parent(channel)] for channel in range(profile.channel_count)]
    viewers = [range(channel, channel + 1) for channel in range(profile.viewer_count)]
    for channels in (*profile.children, *viewers):
        run.subscribers.append(Subscriber(await connect_client(channels), Protocol.NATS, channels))


def _create_certificate(run: Run) -> str:
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key.pem -out server.pem"
    arguments = ["-subj", "/CN=relay", "-addext", f"subjectAltName=IP:{HOST}"]
    subprocess.run([*command.split(), *arguments], cwd=run.directory, check=True, capture_output=True)
    return str(run.directory / "server.pem")


async def prepare_nginx(run: Run) -> None:
    """RTMP carries one stream per connection, so each (child, channel) pair is a connection."""
    profile, port, path = run.profile, run.reserve_port(), run.directory / "nginx.conf"
    path.write_text(f"""
        load_module {NGINX_RTMP_MODULE};
        daemon off;
        master_process off;
        pid nginx.pid;
        events {{ worker_connections 8192; }}
        rtmp {{
            access_log off;
            server {{
                listen {HOST}:{port};
                chunk_size {RTMP_CHUNK_SIZE};
                ack_window 1000000000;
                application live {{ live on; meta off; wait_key off; sync 0; }}
            }}
        }}
    """)
    run.start_relay(["nginx", "-e", "stderr", "-p", run.directory, "-c", path])
    await _tune_listener(run)
    run.publisher_protocol = Protocol.RTMP
    run.publishers = [await _open_rtmp_stream(run, port, "publish", index) for index in range(profile.channel_count)]
    for channels in (*profile.children, range(profile.viewer_count)):
        for channel in channels:
            connection = await _open_rtmp_stream(run, port, "play", channel)
            run.subscribers.append(Subscriber(connection, Protocol.RTMP, [channel]))
    await asyncio.sleep(0.5)  # The answers to `play` stay unread, because the load generator parses the chunk stream.


async def _tune_listener(run: Run) -> None:
    """Give the relay's connections the congestion control of the node's links. Neither peer has an option for it."""
    while not (descriptors := [each.fd for each in run.relay.net_connections() if each.status == psutil.CONN_LISTEN]):
        await asyncio.sleep(0.05)
    process_descriptor = os.pidfd_open(run.relay.pid)
    run.resources.callback(os.close, process_descriptor)
    descriptor = ctypes.CDLL(None, use_errno=True).syscall(SYS_PIDFD_GETFD, process_descriptor, descriptors[0], 0)
    if descriptor < 0:
        print(f"The peer keeps the default congestion control: pidfd_getfd: {os.strerror(ctypes.get_errno())}")
        return
    with socket.socket(fileno=descriptor) as listener:
        avoid_pacing(listener)


async def _open_rtmp_stream(run: Run, port: int, command: str, channel: int) -> Connection:
    connection = await run.connect(port)
    await connection.write_all(b"\x03" + bytes(RTMP_HANDSHAKE_SIZE))
    answer = await connection.read_exactly(1 + 2 * RTMP_HANDSHAKE_SIZE)
    application = b"\x03" + _encode_amf_string("app")[1:] + _encode_amf_string("live") + b"\x00\x00\x09"
    messages = [
        answer[1 : 1 + RTMP_HANDSHAKE_SIZE],
        _encode_rtmp_message(2, RTMP_SET_CHUNK_SIZE, 0, RTMP_CHUNK_SIZE.to_bytes(4)),
        _encode_rtmp_command("connect", 0, application),
        _encode_rtmp_command("createStream", 0, b"\x05"),
        _encode_rtmp_command(command, 1, b"\x05" + _encode_amf_string(f"c{channel}")),
    ]
    await connection.write_all(b"".join(messages))
    return connection


def _encode_amf_string(text: str) -> bytes:
    return struct.pack("!BH", 2, len(text)) + text.encode()


def _encode_rtmp_command(name: str, stream: int, arguments: bytes) -> bytes:
    return _encode_rtmp_message(
        3, RTMP_COMMAND, stream, _encode_amf_string(name) + struct.pack("!Bd", 0, 1) + arguments
    )


def _encode_rtmp_message(chunk_stream: int, message_type: int, stream: int, body: bytes) -> bytes:
    header = bytes([chunk_stream, 0, 0, 0]) + len(body).to_bytes(3) + bytes([message_type])
    return header + stream.to_bytes(4, "little") + body
