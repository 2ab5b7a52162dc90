"""Multicast inputs on virtual interfaces. The sender's datagrams return through a veth pair in a private namespace."""

import ctypes
import os
import socket
import subprocess
from ipaddress import ip_address

import pytest

from relaytree.node.ingest.listeners.routes import find_route_interface
from tests.support.headends import create_pictures, send_datagrams, split_datagrams
from tests.support.ipv6 import requires_ipv6

STREAM, OTHER_STREAM = (b"".join(create_pictures(30, label=label)) for label in (b"main", b"other"))
CLONE_NEWNET, IP_TRANSPARENT, IPV6_FREEBIND = 0x4000_0000, 19, 78
IPV4, IPV6 = ("232.1.1.1", "10.0.0.5"), ("ff35::8000:1", "fd00::5")
both_versions = pytest.mark.parametrize(("group", "source"), [IPV4, pytest.param(*IPV6, marks=requires_ipv6)])


def run_ip_commands(*commands):
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


@pytest.fixture(autouse=True)
def private_network():
    libc, namespace = ctypes.CDLL(None), os.open("/proc/thread-self/ns/net", os.O_RDONLY)
    try:
        if libc.unshare(CLONE_NEWNET):
            pytest.skip("network namespaces require root")
        run_ip_commands("link set lo up")
        subprocess.run(
            "echo 0 | tee /proc/sys/net/ipv4/conf/*/rp_filter /proc/sys/net/ipv6/conf/*/accept_dad >/dev/null",
            shell=True,
        )
        yield
    finally:
        libc.setns(namespace, CLONE_NEWNET)
        os.close(namespace)


def add_interface(name):
    run_ip_commands(f"link add {name} up type veth peer name {name}-peer", f"link set {name}-peer up")


async def send_stream(stream, group, source, interface):
    """The datagrams arrive at `interface`, from an address that this namespace does not have."""
    with socket.socket(socket.AF_INET6 if ":" in group else socket.AF_INET, socket.SOCK_DGRAM) as sender:
        level, option = (socket.IPPROTO_IPV6, IPV6_FREEBIND) if ":" in group else (socket.IPPROTO_IP, IP_TRANSPARENT)
        sender.setsockopt(level, option, True)
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, f"{interface}-peer".encode())
        sender.bind((source, 0))
        sender.connect((group, 5000))
        await send_datagrams(sender, split_datagrams(stream))


def format_url(group, source, query=""):
    return f"udp://{f'[{group}]' if ':' in group else group}:5000?source={source}{query}"


@both_versions
async def test_group_of_another_interface_does_not_reach_the_input(origin, group, source):
    add_interface("own")
    add_interface("other")
    run_ip_commands(f"address add {group} dev other autojoin")
    origin.set_input_url(format_url(group, source, "&interface=own"))
    await send_stream(OTHER_STREAM, group, source, "other")
    await send_stream(STREAM, group, source, "own")
    await origin.wait_for_output(STREAM)


@both_versions
@pytest.mark.parametrize("query", ["", "&interface=own"])
async def test_group_is_joined_again_on_a_new_interface(origin, group, source, query):
    add_interface("own")
    run_ip_commands(f"route add {source} dev own")
    origin.set_input_url(format_url(group, source, query))
    run_ip_commands("link delete own")
    await origin.wait_for_health(lambda health: health.state == "failed")
    add_interface("own")
    run_ip_commands(f"route add {source} dev own")
    await origin.wait_for_health(lambda health: health.state == "absent")
    await send_stream(STREAM, group, source, "own")
    await origin.wait_for_output(STREAM)


def test_route_gives_its_interface_and_not_that_of_its_preferred_address():
    add_interface("own")
    addresses = "address add 10.255.0.11/32 dev lo", "address add 10.1.0.11/24 dev own"
    run_ip_commands(*addresses, "route add 10.0.0.5 dev own src 10.255.0.11")
    for address, expected_name in ("10.0.0.5", "own"), ("10.1.0.11", "own"), ("127.0.0.2", "lo"):
        assert socket.if_indextoname(find_route_interface(ip_address(address))) == expected_name
