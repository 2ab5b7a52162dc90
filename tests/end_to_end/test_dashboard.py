"""The dashboard in a real browser."""

import asyncio
import dataclasses
import shutil
import signal

import msgspec
import pytest
from selenium.webdriver.common.by import By

from relaytree.client import Client, Frame
from tests.support.cluster import create_scenario
from tests.support.waiting import wait_until

MARKUP_NAME = '<img src=x onerror="document.title=1">'

pytestmark = pytest.mark.skipif(not shutil.which("chromedriver"), reason="requires chromium and chromedriver")


@pytest.fixture
def scenario():
    base = create_scenario()
    channels = (msgspec.structs.replace(base.topology.channels[0], name=MARKUP_NAME), *base.topology.channels[1:])
    return dataclasses.replace(base, topology=msgspec.structs.replace(base.topology, channels=channels))


async def generate_frames():
    while True:
        yield Frame(bytes(200), True)
        await asyncio.sleep(0.04)


async def test_dashboard_follows_viewers_and_faults(browser, cluster, scenario):
    async def evaluate(expression):
        return await asyncio.to_thread(browser.execute_script, f"return {expression}")

    async def wait_for_text(text):
        await wait_until(lambda: evaluate(f"document.body.innerText.includes({text!r})"), 30)

    url = f"{cluster.urls['planner-1']}/dashboard"
    async with cluster.session.get(url, headers={"Authorization": f"Bearer {cluster.tokens['view']}"}) as response:
        assert response.status == 403
    origin_url = cluster.urls[scenario.topology.nodes[scenario.topology.channels[0].origin].name]
    async with Client(cluster.tokens["publish"]) as publisher, Client(cluster.tokens["view"]) as viewer:
        await asyncio.to_thread(browser.get, f"{url}?token={cluster.tokens['admin']}")
        await wait_for_text("(0 viewers)")
        publishing = asyncio.create_task(publisher.publish(origin_url, MARKUP_NAME, generate_frames()))
        await asyncio.sleep(0.5)
        async with viewer.subscribe(cluster.urls["houston-002"], MARKUP_NAME, viewer_count=1234):
            await wait_for_text(f"Tree of {MARKUP_NAME} (1,234 viewers)")
            assert await evaluate("document.querySelectorAll('path.tree').length") >= 1
            assert await evaluate("[document.title, document.images.length]") == ["relaytree", 0]
            await wait_until(lambda: evaluate(r"/lower bound\n\d+\.\d{3}/.test(document.body.innerText)"), 120)

            browser.find_element(By.ID, "channel").send_keys("channel-00002\n")
            await wait_for_text("Tree of channel-00002 (0 viewers)")
            await wait_for_text("State: healthy")
            browser.find_element(By.ID, "edge").send_keys("houston-002\n")
            await wait_for_text("Path of channel-00002 to houston-002")
            browser.find_element(By.ID, "channel").send_keys("x\n")
            await wait_for_text("channel 'channel-00002x' is not in the topology")

        cluster.signal_process("chicago-003", signal.SIGKILL)
        await wait_for_text("nodes lost: chicago-003")
        await wait_for_text("State: degraded")
        publishing.cancel()
    resource_urls = await evaluate("performance.getEntriesByType('resource').map(entry => entry.name)")
    assert resource_urls and all(each.startswith(url) for each in resource_urls)
