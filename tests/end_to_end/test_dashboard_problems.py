"""The overall state and its problems, as a real browser and `relaytree status` show them."""

import asyncio
import contextlib
import itertools
import re
import shutil
import signal

import pytest

from relaytree import __version__
from relaytree.client import Client, Frame
from tests.end_to_end.test_health import EDGE, fetch_text, publish_first_channel
from tests.support.cluster import run_command
from tests.support.operator import Operator
from tests.support.waiting import wait_until

pytestmark = pytest.mark.skipif(not shutil.which("chromedriver"), reason="requires chromium and chromedriver")


class Displays:
    """The dashboard, with the first channel and `EDGE` selected, and the operator commands."""

    def __init__(self, browser, cluster):
        self.browser, self.operator = browser, Operator("--state-directory", cluster.state.path)
        channel = cluster.topology.channels[0]
        self.channel, self.origin = channel.name, cluster.topology.nodes[channel.origin].name
        query = f"token={cluster.tokens['admin']}&channel={self.channel}&edge={EDGE}"
        browser.get(f"{cluster.urls['planner-1']}/dashboard?{query}")

    async def read_text(self):
        return await asyncio.to_thread(self.browser.execute_script, "return document.body.innerText")

    async def wait_for_page(self, *patterns):
        """Return the page's text once it matches all `patterns`."""

        async def read_matching_text():
            text = await self.read_text()
            return all(re.search(pattern, text) for pattern in patterns) and text

        return await wait_until(read_matching_text, 40)

    async def wait_for_status(self, *patterns):
        async def is_matching():
            text = await self.operator.run_command("status")
            return all(re.search(pattern, text) for pattern in patterns)

        await wait_until(is_matching, 40)


@pytest.fixture
async def displays(browser, cluster):
    return await asyncio.to_thread(Displays, browser, cluster)


@contextlib.asynccontextmanager
async def watch_channel(cluster, channel):
    async with (
        Client(cluster.tokens["view"]) as viewer,
        viewer.subscribe(cluster.urls[EDGE], channel, viewer_count=70),
    ):
        yield


async def test_metro_without_a_working_edge_is_impaired(displays, cluster):
    async with publish_first_channel(cluster), watch_channel(cluster, displays.channel):
        await displays.wait_for_page("State: healthy", r"70 viewers, \d+ of 400 ms")
        for name in cluster.urls:
            if name.startswith("houston-"):
                cluster.signal_process(name, signal.SIGKILL)
        await displays.wait_for_page("State: impaired", "metros without a working edge: houston\t70")
        await displays.wait_for_status(r"state +impaired", r"70 +metros without a working edge: houston")


async def test_dead_origin_is_the_first_problem_and_its_pair_has_no_delay(displays, cluster, tmp_path):
    cluster.signal_process("chicago-003", signal.SIGKILL)
    await displays.wait_for_page("State: degraded", "nodes lost: chicago-003")
    async with publish_first_channel(cluster), watch_channel(cluster, displays.channel):
        await displays.wait_for_page(r"70 viewers, \d+ of 400 ms", r"primary\t\S+\t\S+\t\d")
        await asyncio.sleep(2)  # Start times have whole seconds, and audiences are sampled each second.
        cluster.signal_process(displays.origin, signal.SIGSTOP)
        first_row = rf"viewers affected\n[\d :-]+\tnodes lost: {displays.origin} \(origin\)\t70\n"
        text = await displays.wait_for_page("State: impaired", first_row, f"{EDGE}: refused")
        displays.browser.save_screenshot(tmp_path / "dashboard.png")
        assert "of 400 ms" not in text
        assert len(set(re.findall(r"([\d :-]+)\tnodes lost", text))) == 2
        await displays.wait_for_status(rf"message\s+(─+\s+)?impaired +\S+ +70 +nodes lost: {displays.origin}")


async def test_publisher_that_stalls_for_8_s_of_every_10_keeps_the_state_impaired(displays, cluster):
    async def generate_frames():
        for index in itertools.count(1):
            yield Frame(bytes(200), True)
            await asyncio.sleep(8 if is_watched.is_set() and index % 50 == 0 else 0.04)

    is_watched = asyncio.Event()
    async with Client(cluster.tokens["publish"]) as publisher, asyncio.TaskGroup() as tasks:
        task = tasks.create_task(publisher.publish(cluster.urls[displays.origin], displays.channel, generate_frames()))
        await displays.wait_for_page("no video, because it has no viewer")
        async with watch_channel(cluster, displays.channel):
            is_watched.set()
            await displays.wait_for_page(f"publisher stalls: {displays.channel}\t70")
            for _ in range(24):  # More than one period.
                text = await displays.read_text()
                assert "State: impaired" in text and "of 400 ms" not in text, text
                await asyncio.sleep(0.5)
            await displays.wait_for_status(r"state +impaired", "publisher stalls")
            is_watched.clear()
            await displays.wait_for_page("State: healthy")
        task.cancel()


async def test_drains_are_listed_and_the_refusals_of_a_drained_metro_impair_the_state(displays, cluster, tmp_path):
    async def request_channel():
        url, headers = f"{cluster.urls[EDGE]}/v1/watch/{displays.channel}/frames", {}
        headers["Authorization"] = f"Bearer {cluster.tokens['view']}"
        while True:
            async with cluster.session.get(url, headers=headers):
                await asyncio.sleep(1)

    targets = "site:houston", "node:chicago-002", "trunk:chicago/dallas"
    async with publish_first_channel(cluster), asyncio.TaskGroup() as tasks:
        for target in targets:
            await displays.operator.run_command("drain", target)
        await displays.wait_for_page("State: degraded", "all drained: houston", *targets)
        task = tasks.create_task(request_channel())
        await displays.wait_for_page("State: impaired", rf"edges refuse viewers: {EDGE} \(draining\)")
        displays.browser.save_screenshot(tmp_path / "dashboard.png")
        await displays.wait_for_status(r"state +impaired", "edges refuse viewers")
        task.cancel()
        for target in targets:
            await displays.operator.run_command("undrain", target)
        await displays.wait_for_page("State: healthy", r"\A(?![\s\S]*Drained)")


async def test_every_process_shows_the_version(displays, cluster):
    assert (await asyncio.to_thread(run_command, "--version")).stdout == f"relaytree {__version__}\n"
    await displays.wait_for_status(rf"version +{__version__}")
    for name in ("planner-1", "frontend-1", displays.origin, EDGE):
        assert (await cluster.fetch_status(name))["version"] == __version__ != "0.1.0"
        assert f'relaytree_build_info{{version="{__version__}"}} 1.0' in await fetch_text(cluster, name, "/metrics")
