"""SIGTERM to a relay whose trunks have no capacity for both branches of a move."""

import contextlib
import os
import signal
from collections import Counter

from relaytree.model.records import RecordKind
from tests.support.operator import Deployment
from tests.support.small_network import SmallNetwork, publish_at_rate, record_stream
from tests.support.waiting import wait_until

NODES = ["origin,studio,origin,100", *(f"hub-{index},hub,edge,100" for index in (1, 2, 3)), "far-1,far,edge,100"]
CHANNEL_NAMES = [f"channel-{index}" for index in range(5)]
CHANNELS = [f"{name},origin,500,25,1,1" for name in CHANNEL_NAMES]
deployment = SmallNetwork(NODES, ["studio,hub,5,1,3", "hub,far,5,1,3"], CHANNELS).create_fixture()


async def test_relay_stops_without_children_and_no_other_edge_loses_a_frame(deployment: Deployment) -> None:
    async with contextlib.AsyncExitStack() as stack:
        streams = []
        for channel in CHANNEL_NAMES:
            await stack.enter_async_context(publish_at_rate(deployment, channel, 500))
            streams.append(await stack.enter_async_context(record_stream(deployment, channel)))
        channels = (await deployment.fetch_document("far-1", "/v1/status"))["channels"].values()
        relay = Counter(parent for each in channels for parent in each["parents"]).most_common(1)[0][0]
        os.kill(deployment.get_pid(relay), signal.SIGTERM)
        log_path = deployment.directory / f"{relay}.log"
        await wait_until(lambda: "node_stopping" in log_path.read_text(), 20)
        assert '"child_subscription_count": 0' in log_path.read_text()
        for records, count in [(records, len(records)) for records in streams]:
            await wait_until(lambda records=records, count=count: len(records) > count + 50)
            assert {record.kind for record in records} <= {RecordKind.FRAME, RecordKind.KEEPALIVE}
