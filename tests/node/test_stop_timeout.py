"""How long a stopping edge waits for its children. The event loop's clock is advanced, so no test waits."""

import asyncio
from types import SimpleNamespace

import pytest

from relaytree.node import process


@pytest.mark.parametrize("has_second_signal", [False, True])
def test_edge_exits_only_without_children_or_on_a_second_signal(has_second_signal):
    state, signal_received = SimpleNamespace(child_count=3, now_s=0.0), asyncio.Event()
    node = SimpleNamespace(start_draining=lambda: None, count_child_subscriptions=lambda: state.child_count)

    async def advance_clock(duration_s):
        for _ in range(10 * duration_s):
            state.now_s += 0.1
            await asyncio.sleep(0)

    async def stop_node():
        task = asyncio.create_task(process._drain_node(node, node.count_child_subscriptions, signal_received))
        for child_count in (3, 1):
            state.child_count = child_count
            await advance_clock(100)
            assert not task.done()
        if has_second_signal:
            signal_received.set()
        else:
            state.child_count = 0
        await advance_clock(1)
        assert task.done() and task.exception() is None

    with asyncio.Runner(loop_factory=asyncio.SelectorEventLoop) as runner:
        runner.get_loop().time = lambda: state.now_s
        runner.run(stop_node())
