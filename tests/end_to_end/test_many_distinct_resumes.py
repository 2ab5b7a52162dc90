"""Simultaneous resumes at buffered frames are all served on an idle network."""

import asyncio

from msgspec.structs import replace

from relaytree.client import RequestError
from relaytree.model.records import RecordKind
from relaytree.testbed.cluster.launcher import start_cluster
from tests.support.recorded_load import create_topology, record_load

VIEWER_COUNT = 140


async def test_resumes_with_many_different_sequences_are_served(tmp_path) -> None:
    topology = create_topology({"a": 2, "b": 2}, [("cloud", "a", 5, 0.5), ("a", "b", 20, 0.1)], 1, bitrate_kbps=2000)
    topology = replace(topology, channels=(replace(topology.channels[0], fps=60),))
    async with (
        start_cluster(topology, tmp_path / "cluster") as cluster,
        record_load(topology, cluster.urls, cluster.tokens) as load,
    ):

        async def resume_stream(after: int) -> str | None:
            """Return a description of the failure, or None."""
            try:
                async with load.viewer.subscribe(cluster.urls["b-0"], "c0", after=after) as subscription:
                    record = (await subscription.read_records())[0]
            except RequestError as error:
                return str(error)
            return None if record.kind == RecordKind.FRAME else f"the first record has kind={record.kind}"

        await load.start_publishers()
        viewer = load.start_viewer("a-0", "c0")
        await asyncio.sleep(4)
        oldest_sequence = viewer.frames[-1].sequence - 150  # 2.5 s of the buffers' 3 s.
        sequences = [oldest_sequence + index for index in range(VIEWER_COUNT)]
        failures = list(filter(None, await asyncio.gather(*map(resume_stream, sequences))))
        assert not failures, f"{len(failures)} of {VIEWER_COUNT} resumes failed; the first: {failures[0]}"
