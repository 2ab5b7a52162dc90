"""Which clients reach a listener."""

import socket

import pytest

from relaytree.runtime.listeners import create_listener
from tests.support.ipv6 import requires_ipv6, resolve_names_to

pytestmark = requires_ipv6


def list_reachable_hosts(address):
    hosts = []
    with create_listener(address, 2) as listener:
        for family, host in ((socket.AF_INET, "127.0.0.1"), (socket.AF_INET6, "::1")):
            with socket.socket(family) as client:
                hosts += [host] * (client.connect_ex((host, listener.getsockname()[1])) == 0)
    return hosts


def test_ipv6_wildcard_accepts_both_versions():
    assert list_reachable_hosts("[::]:0") == ["127.0.0.1", "::1"]


@pytest.mark.parametrize(("hosts", "expected_host"), [(["::1"], "::1"), (["::1", "127.0.0.1"], "127.0.0.1")])
def test_host_name_means_ipv6_only_without_an_ipv4_address(monkeypatch, hosts, expected_host):
    monkeypatch.setattr(socket, "getaddrinfo", resolve_names_to(hosts))
    with create_listener("relay.invalid:0", 1) as listener:
        assert listener.getsockname()[0] == expected_host
