"""Requests to a cluster's supervisor: one JSON request and one JSON reply per Unix socket connection."""

import socket
from typing import Literal

import msgspec

from relaytree.model.errors import OperationError
from relaytree.testbed.cluster_file import ClusterFile

REPLY_TIMEOUT_S = 60

Command = Literal["start", "list_exits", "detach", "stop"]


class Request(msgspec.Struct, frozen=True):
    # The admin token. It also stops a stale cluster.json from addressing a later cluster in the same address block.
    token: str
    command: Command
    name: str = ""


class ProcessExit(msgspec.Struct, frozen=True):
    name: str
    pid: int
    exit_code: int  # The negated signal number if a signal ended the process.


class Reply(msgspec.Struct, frozen=True):
    has_started: bool = False  # False if the process was running already.
    exits: list[ProcessExit] = []


class ClusterNotRunningError(OperationError):
    pass


def send_request(cluster: ClusterFile, command: Command, name: str = "") -> Reply:
    try:
        with socket.socket(socket.AF_UNIX) as connection, connection.makefile("rb") as reader:
            connection.settimeout(REPLY_TIMEOUT_S)
            connection.connect(f"\0{cluster.supervisor_socket}")
            connection.sendall(msgspec.json.encode(Request(cluster.tokens["admin"], command, name)) + b"\n")
            encoded_reply = reader.read()
    except ConnectionError:
        encoded_reply = b""
    except TimeoutError as error:
        raise OperationError(f"supervisor {cluster.supervisor_pid} did not reply in {REPLY_TIMEOUT_S} s") from error
    if not encoded_reply:
        raise ClusterNotRunningError("the cluster is not running")
    return msgspec.json.decode(encoded_reply, type=Reply)
