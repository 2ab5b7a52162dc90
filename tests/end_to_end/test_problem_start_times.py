"""Each name keeps the start time of its problem across a change of leader and a restart of all planners."""

import asyncio
import shutil
from datetime import datetime

import pytest

from tests.support.small_network import SmallNetwork
from tests.support.waiting import wait_until

NODES = ["origin,studio,origin,100", *(f"far-{number},far,edge,100" for number in (1, 2, 3))]
deployment = SmallNetwork(NODES, ["studio,far,5,1,100"], ["news,origin,200,25,1,1"]).create_fixture()


@pytest.mark.skipif(not shutil.which("chromedriver"), reason="requires chromium and chromedriver")
async def test_start_times_survive_the_planners(browser, deployment):
    async def fetch_lost_nodes(planners, expected_count):
        for name in planners:
            status = await deployment.fetch_document(name, "/v1/cluster") or {"problems": []}
            for problem in status["problems"]:
                if problem["kind"] == "lost_nodes" and len(problem["rows"]) == expected_count:
                    return name, {row["name"]: datetime.fromisoformat(row["start_time"]) for row in problem["rows"]}
        return None

    async def has_lines():
        text = await asyncio.to_thread(browser.execute_script, "return document.body.innerText")
        columns = "", "ongoing\tdegraded\t"  # Of the state's table, and of the timeline.
        lines = (f"{time:%T}\t{middle}nodes lost: {name}" for name, time in times.items() for middle in columns)
        return all(line in text for line in lines)

    planners = set(deployment.planners)
    for count in (1, 2):
        deployment.kill_process(f"far-{count}")
        leader, times = await wait_until(lambda count=count: fetch_lost_nodes(planners, count), 60)
        await asyncio.sleep(2)  # Start times have whole seconds.
    assert times["far-1"] < times["far-2"]

    await asyncio.sleep(3)  # The leader saves a change within 3 s.
    deployment.kill_process(leader)
    assert (await wait_until(lambda: fetch_lost_nodes(planners - {leader}, 2), 60))[1] == times

    for name in planners - {leader}:
        deployment.kill_process(name)
    for name in planners:
        deployment.start_process(name)
    await deployment.wait_until_ready(*planners)
    assert (await wait_until(lambda: fetch_lost_nodes(planners, 2), 60))[1] == times
    await asyncio.to_thread(browser.get, f"{deployment.get_url(leader)}/dashboard?token={deployment.tokens.admin}")
    await wait_until(has_lines, 30)
