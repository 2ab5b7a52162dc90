"""An operator finds past incidents with the dashboard alone, and with `relaytree timeline`."""

import asyncio
import contextlib
import re
import shutil
import time
from datetime import UTC, datetime

import pytest
from selenium.webdriver.common.by import By

from relaytree.client import Client
from tests.support.small_network import SmallNetwork
from tests.support.waiting import wait_until

pytestmark = pytest.mark.skipif(not shutil.which("chromedriver"), reason="requires chromium and chromedriver")

NODES = ["origin,studio,origin,100", "backup,studio,origin,100", "near-1,near,edge,100"]
NODES += [f"far-{number},far,edge,100" for number in (1, 2)]
TRUNKS = ["studio,far,5,1,100", "studio,near,5,1,100"]
OTHER_CHANNELS = [f"other-{number}" for number in range(7)]
CHANNELS = ["news,origin,200,25,1,1,", "sport,origin,200,25,1,1,backup"]
CHANNELS += [f"{name},backup,200,25,1,1," for name in OTHER_CHANNELS]
network = SmallNetwork(NODES, TRUNKS, CHANNELS)
deployment = network.create_fixture()


class Page:
    def __init__(self, browser, deployment):
        self.browser, self._deployment = browser, deployment

    async def open_planner(self, name):
        url = f"{self._deployment.get_url(name)}/dashboard?token={self._deployment.tokens.admin}"
        await asyncio.to_thread(self.browser.get, url)

    async def evaluate(self, script):
        return await asyncio.to_thread(self.browser.execute_script, script)

    async def wait_for_panel(self, title, *patterns):
        """Return the text of the panel whose title starts with `title`, once it matches all `patterns`."""
        texts = []

        async def read_matching_text():
            texts[:] = await self.evaluate(
                "return [...document.querySelectorAll('section')].map(node => node.innerText)"
            )
            text = next((text for text in texts if text.startswith(title)), "")
            return all(re.search(pattern, text) for pattern in patterns) and text

        try:
            return await wait_until(read_matching_text, 60)
        except AssertionError as error:
            raise AssertionError("\n".join(texts)) from error

    async def enter_filter(self, name, text):
        await asyncio.to_thread(self.browser.find_element(By.ID, name).send_keys, f"{text}\n")


async def test_past_outage_drain_and_failover_are_found_after_all_planners_restart(browser, deployment):
    page, operator = Page(browser, deployment), deployment.operator
    await page.open_planner("planner-1")
    async with Client(deployment.tokens.view) as viewer, deployment.publish_frames("backup", "sport"):
        async with deployment.publish_frames("origin", "news"):
            await page.wait_for_panel("Timeline", r"publishers connected: [^\n]*news \(at origin\)")
            await page.wait_for_panel("Inputs", r"news\torigin\tmain\thttp\tactive")
            subscription = viewer.subscribe(deployment.get_url("far-1"), "news", viewer_count=70)
            await subscription.__aenter__()
            await page.wait_for_panel("Tree of news (70 viewers)")
            await asyncio.sleep(2)  # Audiences are sampled each second.
        await page.wait_for_panel("State: impaired", "without a publisher: news")
        await asyncio.sleep(3)  # The leader samples problems each second.
        async with deployment.publish_frames("origin", "news"):
            await page.wait_for_panel("State: healthy")
            await subscription.__aexit__(None, None, None)
            await operator.run_command("drain", "node:far-2")
            await operator.run_command("undrain", "node:far-2")
            await asyncio.sleep(1)  # Drains of the same second share a line.
            await operator.run_command("drain", "node:near-1")
            await asyncio.sleep(2)
        await page.wait_for_panel("Timeline", r"changed their origin: sport \(origin -> backup\)")
    await asyncio.sleep(4)  # The leader saves a change within 3 s.

    for name in deployment.planners:
        deployment.kill_process(name)
    await wait_until(lambda: page.evaluate("return document.body.innerText.includes('Try planner-2 or planner-3')"))
    for name in deployment.planners:
        deployment.start_process(name)
    await deployment.wait_until_ready(*deployment.planners)
    await page.evaluate("document.querySelector('#planners a').click()")
    await wait_until(lambda: browser.current_url.startswith(deployment.get_url("planner-2")))
    await page.wait_for_panel("Timeline", r"origin: sport \(origin -> backup\)", "drained: node:near-1", "new leader")

    for name, text in ("channel", "news"), ("site", "far"), ("since", "15m"):
        await page.enter_filter(name, text)
    outage = r"\d\d:\d\d:\d\d\timpaired\twatched channels without a publisher: news\t70"
    expected = outage, r"idle: news \(at origin\)", "drained: node:far-2", "back in service: node:far-2"
    text = await page.wait_for_panel("Timeline of news in far since 15m", *expected)
    assert "sport" not in text and "drained: node:near-1" not in text
    await page.wait_for_panel("Nodes of far", "far-1\tedge", "far-2\tedge")

    lines = (await operator.fetch_json("timeline", "--channel", "news", "--metro", "far"))["lines"]
    assert 70 in [line["viewer_count"] for line in lines if line["kind"] == "no_publisher" and line["end_time"]]
    assert "drained: node:near-1" in await operator.run_command("timeline", "--node", "near-1")
    assert "drained" not in await operator.run_command("timeline", "--since", "2d", "--until", "1d")
    assert "expected an age" in await operator.run_command("timeline", "--since", "today", expected_status=2)
    assert re.search(r"dashboard +http\S+/dashboard", await operator.run_command("status"))


async def test_long_list_opens_and_a_text_selection_survives_updates(browser, deployment):
    page = Page(browser, deployment)
    await page.open_planner("planner-1")
    await deployment.operator.run_command("apply", network.write_scenario_files(deployment, channels=CHANNELS[:2]))
    assert OTHER_CHANNELS[-1] not in await page.wait_for_panel("Timeline", "topology changed: .* and 2 more")
    await page.evaluate(
        "[...document.querySelectorAll('summary')].find(node => /topology/.test(node.innerText)).click()"
    )
    await deployment.operator.run_command("drain", "node:far-1")
    await page.wait_for_panel("Timeline", "drained: node:far-1", OTHER_CHANNELS[-1])

    await page.evaluate("getSelection().selectAllChildren(document.querySelector('details[open]'))")
    selected_text = await page.evaluate("return getSelection().toString()")
    await deployment.operator.run_command("drain", "node:far-2")
    await page.wait_for_panel("Drained", "node:far-2")
    assert OTHER_CHANNELS[-1] in selected_text == await page.evaluate("return getSelection().toString()")
    await page.evaluate("getSelection().removeAllRanges()")
    await page.wait_for_panel("Timeline", "node:far-2")

    event = "new PointerEvent('pointerdown', {bubbles: true})"
    await page.evaluate(f"document.querySelector('circle[data-site=far]').dispatchEvent({event})")
    await page.wait_for_panel("Nodes of far", "far-1\tedge\t0\t0\t0\tdrained")


async def test_past_instant_of_a_channel_at_an_edge_shows_its_drain_and_its_missing_publisher(browser, deployment):
    page, operator = Page(browser, deployment), deployment.operator
    await page.open_planner("planner-1")
    async with Client(deployment.tokens.view) as viewer, contextlib.AsyncExitStack() as subscriptions:
        async with deployment.publish_frames("origin", "news"):
            for edge, viewer_count in ("far-1", 11), ("near-1", 170):
                subscription = viewer.subscribe(deployment.get_url(edge), "news", viewer_count=viewer_count)
                await subscriptions.enter_async_context(subscription)
            await page.wait_for_panel("Tree of news (181 viewers)")
            await asyncio.sleep(2)  # Audiences are sampled each second.
        await page.wait_for_panel("State: impaired", r"without a publisher: news\t181")
        await operator.run_command("drain", "node:far-1")
        await asyncio.sleep(3)
        instant = f"{datetime.fromtimestamp(time.time(), UTC):%FT%T}"
        await asyncio.sleep(1)
    await operator.run_command("undrain", "node:far-1")
    async with deployment.publish_frames("origin", "news"):
        await page.wait_for_panel("State: healthy")
        for name, text in ("channel", "news"), ("edge", "far-1"), ("since", instant), ("until", instant):
            await page.enter_filter(name, text)
        expected = r":\d\d\tchange\tdrained: node:far-1", r":\d\d\timpaired\t[^\n]*without a publisher: news\t11\b"
        text = await page.wait_for_panel(f"Timeline of news at far-1 since {instant} until {instant}", *expected)
    assert "back in service" not in text


async def test_page_survives_bad_filters_and_follows_removals_and_replacements(browser, deployment):
    page, operator = Page(browser, deployment), deployment.operator
    await page.open_planner("planner-2")
    for name, text in ("channel", "news"), ("edge", "far-1"), ("view-token", deployment.tokens.view):
        await page.enter_filter(name, text)
    script = (  # A planner that has just started may lack the origin's report.
        "const button = document.getElementById('play'), text = document.getElementById('player-error').textContent;"
        "if (text.includes('news has no publisher')) return true;"
        "if (button.textContent === 'Play') button.click()"
    )
    await wait_until(lambda: page.evaluate(script), 30)
    urls = await page.evaluate("return performance.getEntriesByType('resource').map(entry => entry.name)")
    assert all(url.startswith(deployment.get_url("planner-2")) for url in urls)

    await operator.run_command("apply", network.write_scenario_files(deployment, channels=CHANNELS[1:]))
    for name, text in ("site", "nowhere"), ("since", "today"), ("until", "now"):
        await page.enter_filter(name, text)
    await page.wait_for_panel("Ignored filters", "site 'nowhere'", "since='today'", "only the timeline uses it")
    await page.wait_for_panel("Timeline of news at far-1 until now", r"news \(remove channel\)")
    for title in "Tree of", "Inputs", "Refusals", "Largest trunks":
        await page.wait_for_panel(title)

    replacement = "replace", "planner-1", "--address", f"{deployment.host}:7050"
    await operator.run_command(*replacement)
    script = f"return document.querySelector('#planners a').href.includes('{deployment.host}:7150')"
    await wait_until(lambda: page.evaluate(script), 30)
