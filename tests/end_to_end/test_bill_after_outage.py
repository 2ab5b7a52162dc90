"""The bill's duration after a replica that received the last epoch late becomes the leader."""

import asyncio
import os
import signal

from tests.end_to_end import test_deployment
from tests.support.waiting import wait_until

deployment = test_deployment.deployment
OUTAGE_DURATION_S = 6


async def test_bill_covers_an_outage_with_a_pending_epoch(deployment):
    operator = deployment.operator
    async with deployment.publish_frames("origin", "news"), deployment.watch_without_gaps("far-1", "news"):
        leader = (await operator.fetch_json("status"))["leader"]
        followers = [name for name in deployment.planners if name != leader]
        relay = (await deployment.fetch_document("far-1", "/v1/status"))["channels"]["news"]["parents"][0]
        for name in followers:
            os.killpg(deployment.get_pid(name), signal.SIGSTOP)
        os.kill(deployment.get_pid(relay), signal.SIGTERM)  # The leader proposes its drain.
        await asyncio.sleep(0.8)
        deployment.kill_process(leader)
    await asyncio.sleep(OUTAGE_DURATION_S)
    for name in followers:
        os.killpg(deployment.get_pid(name), signal.SIGCONT)
    await deployment.wait_until_ready(*followers)
    await operator.run_command("undrain", "node:far-1")
    bill = await operator.fetch_json("bill")
    first = await deployment.fetch_document(followers[0], "/v1/epochs/1")
    last = await wait_until(lambda: deployment.fetch_document(followers[0], f"/v1/epochs/{bill['epoch']}"))
    assert abs(last["time_s"] - first["time_s"] - bill["duration_s"]) < 1
