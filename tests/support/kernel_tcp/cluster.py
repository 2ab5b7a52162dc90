"""A deployed cluster whose trunks carry the kernel's own TCP, with delay, loss and an MTU of 1,500 bytes.

The link emulator forwards byte streams, so it has no slow start, pacing, retransmission or packet size. Here each site
is a network namespace, and `router` forwards the packets between them. The test runs in one more namespace, which
reaches every site without delay or loss, and no other network.
"""

import contextlib
import ctypes
import fcntl
import itertools
import json
import os
import struct
import subprocess
import sys
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import asdict, replace
from scipy.sparse.csgraph import shortest_path

from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.model.scenario_files import write_scenario
from relaytree.model.topology import Topology
from relaytree.runtime.config import load_process_config
from tests.support.kernel_tcp import router
from tests.support.operator import Deployment
from tests.support.recorded_load import RecordedLoad, record_load

_CLONE_NEWNET, _TUNSETIFF, _IFF_TUN, _IFF_NO_PI = 0x40000000, 0x400454CA, 0x1, 0x1000
_NAMESPACE_PATH, _TCP_SETTINGS_DIRECTORY = "/proc/thread-self/ns/net", Path("/proc/sys/net/ipv4")
_TCP_SETTINGS = {  # Those of docs/deployment.md.
    "tcp_slow_start_after_idle": "0",
    "tcp_wmem": "4096 16384 33554432",
    "tcp_rmem": "4096 131072 33554432",
    "tcp_congestion_control": "bbr",
}
_libc = ctypes.CDLL(None, use_errno=True)


def _check_result(result: int) -> None:
    if result:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def _run_ip_commands(*commands: str) -> None:
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def _get_site_host(site: int) -> str:
    return f"10.201.{site}.1"


class KernelTcpCluster(Deployment):
    """Planner N and frontend N are in the N-th site after the first, cyclically."""

    def __init__(self, topology: Topology, directory: Path, stack: contextlib.ExitStack) -> None:
        super().__init__(directory)
        self._topology, self._stack = topology, stack
        self._process_sites = {node.name: node.site for node in topology.nodes}
        for role, number in itertools.product(("planner", "frontend"), (1, 2, 3)):
            self._process_sites[f"{role}-{number}"] = number % len(topology.sites)
        self._site_namespaces: list[int] = []
        self._conditions: dict[tuple[int, int], router.PathConditions] = {}
        stack.callback(_libc.setns, self._open_descriptor(_NAMESPACE_PATH), _CLONE_NEWNET)
        self._client_namespace = self._create_namespace()
        self._start_router([self._create_site(site) for site in range(len(topology.sites))])
        stack.callback(self.close)

    def set_path_conditions(self, first_site: str, second_site: str, **changes: float) -> None:
        """Change fields of `router.PathConditions` for the packets between the two sites, in both directions."""
        names = [site.name for site in self._topology.sites]
        for sites in itertools.permutations((names.index(first_site), names.index(second_site))):
            self._send_conditions(sites, self._conditions[sites]._replace(**changes))

    def record_load(self) -> contextlib.AbstractAsyncContextManager[RecordedLoad]:
        urls = {node.name: self.get_url(node.name) for node in self._topology.nodes}
        return record_load(self._topology, urls, asdict(self.tokens))

    def get_url(self, name: str) -> str:
        port = load_process_config(self.config_directory, name).http_address.rpartition(":")[2]
        return f"http://{_get_site_host(self._process_sites[name])}:{port}"

    def start_process(self, name: str, *options: str) -> None:
        with self._enter_namespace(self._site_namespaces[self._process_sites[name]]):
            super().start_process(name, *options)

    async def start_processes(self) -> None:
        nodes = tuple(
            replace(node, address=f"{_get_site_host(node.site)}:{9000 + index}")
            for index, node in enumerate(self._topology.nodes)
        )
        scenario_directory, options = self.directory / "scenario", ["--no-data-tls", "--no-http-tls"]
        write_scenario(Scenario(replace(self._topology, nodes=nodes), np.empty(0, DEMAND_DTYPE)), scenario_directory)
        for number in (1, 2, 3):
            site = self._process_sites[f"planner-{number}"]
            options.append(f"--planner={self._topology.sites[site].name}={_get_site_host(site)}:{7000 + number}")
        await self.operator.run_command("init", scenario_directory, *options)
        self.load_configuration()
        for name in self._process_sites:
            self.start_process(name, *["--first-start"] * (name in self.planners))
        await self.wait_until_ready(*self._process_sites)

    def _open_descriptor(self, path: str, flags: int = os.O_RDONLY) -> int:
        descriptor = os.open(path, flags)
        self._stack.callback(os.close, descriptor)
        return descriptor

    def _create_namespace(self) -> int:
        """Move this thread into a new network namespace, and return its file descriptor."""
        _check_result(_libc.unshare(_CLONE_NEWNET))
        _run_ip_commands("link set lo up")
        return self._open_descriptor(_NAMESPACE_PATH)

    @contextlib.contextmanager
    def _enter_namespace(self, namespace: int) -> Iterator[None]:
        _check_result(_libc.setns(namespace, _CLONE_NEWNET))
        try:
            yield
        finally:
            _check_result(_libc.setns(self._client_namespace, _CLONE_NEWNET))

    def _create_site(self, site: int) -> int:
        """Return the file descriptor of the site's TUN device."""
        self._site_namespaces.append(self._create_namespace())
        with self._enter_namespace(self._site_namespaces[site]):
            device = self._open_descriptor("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
            fcntl.ioctl(device, _TUNSETIFF, struct.pack("16sH22x", b"trunks", _IFF_TUN | _IFF_NO_PI))
            _run_ip_commands(
                f"address add {_get_site_host(site)}/16 dev trunks",
                f"link set trunks mtu {router.MTU_BYTES} txqueuelen 20000 up",
                f"link add clients up type veth peer site{site} netns /proc/{os.getpid()}/fd/{self._client_namespace}",
                f"address add 10.202.{site}.2/24 dev clients",
            )
            for name, value in _TCP_SETTINGS.items():
                (_TCP_SETTINGS_DIRECTORY / name).write_text(value)
        _run_ip_commands(
            f"address add 10.202.{site}.1/24 dev site{site}",
            f"link set site{site} up",
            f"route add {_get_site_host(site)} via 10.202.{site}.2",
        )
        return device

    def _start_router(self, devices: list[int]) -> None:
        command = [sys.executable, router.__file__, *map(str, devices)]
        self._router = self._stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, pass_fds=devices))
        delays_s = np.zeros((len(devices), len(devices)))
        for trunk in self._topology.trunks:
            delays_s[trunk.source_site, trunk.target_site] = trunk.delay_ms / 1000
        delays_s = shortest_path(delays_s, directed=False)
        for sites in itertools.permutations(range(len(devices)), 2):
            self._send_conditions(sites, router.PathConditions(delays_s[sites]))

    def _send_conditions(self, sites: tuple[int, int], conditions: router.PathConditions) -> None:
        self._conditions[sites] = conditions
        self._router.stdin.write(json.dumps([*sites, *conditions]).encode() + b"\n")
        self._router.stdin.flush()


@contextlib.asynccontextmanager
async def start_kernel_tcp_cluster(topology: Topology, directory: Path) -> AsyncIterator[KernelTcpCluster]:
    """Yield a ready cluster without load. Skip the test without root, TUN devices or BBR."""
    if "bbr" not in (_TCP_SETTINGS_DIRECTORY / "tcp_allowed_congestion_control").read_text().split():
        pytest.skip("net.ipv4.tcp_allowed_congestion_control lacks bbr")
    with contextlib.ExitStack() as stack:
        try:
            cluster = KernelTcpCluster(topology, directory, stack)
        except PermissionError as error:
            pytest.skip(f"network namespaces and TUN devices require root: {error}")
        await cluster.start_processes()
        yield cluster
