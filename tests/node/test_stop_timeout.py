"""How long a stopping edge waits for its children. The event loop's clock is advanced, so no test waits."""

import asyncio
from types import SimpleNamespace

import pytest

from relaytree.node import process


@pytest.mark.parametrize("exit_cause", ["no_children", "second_signal", "no_progress"])
def test_edge_waits_for_as_long_as_its_children_move(exit_cause):
    state, signal_received = SimpleNamespace(child_count=12, now_s=0.0), asyncio.Event()
    node = SimpleNamespace(start_draining=lambda: None, count_child_subscriptions=lambda: state.child_count)

    async def advance_clock(duration_s):
        for _ in range(10 * duration_s):
            state.now_s += 0.1
            await asyncio.sleep(0)

    async def stop_node():
        task = asyncio.create_task(process._drain_node(node, node.count_child_subscriptions, signal_received))
        for child_count in range(12, 0, -1):
            state.child_count = child_count
            await advance_clock(18)
            assert not task.done()
        if exit_cause == "second_signal":
            signal_received.set()
        elif exit_cause == "no_children":
            state.child_count = 0
        else:
            for child_count in (2, 1):  # A child that joins and leaves.
                state.child_count = child_count
                await advance_clock(1)
        await advance_clock(1)
        assert task.done() and task.exception() is None

    with asyncio.Runner(loop_factory=asyncio.SelectorEventLoop) as runner:
        runner.get_loop().time = lambda: state.now_s
        runner.run(stop_node())
