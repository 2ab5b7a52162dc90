"""How long a stopping edge waits for its children."""

import asyncio
import itertools
from types import SimpleNamespace

import pytest

from relaytree.node import process


@pytest.mark.parametrize("final_count", [0, 3])
async def test_edge_outlasts_its_timeout_only_while_children_leave(monkeypatch, final_count):
    monkeypatch.setattr(process, "DRAIN_TIMEOUT_S", 0.3)
    falling_counts = iter(range(20, final_count, -1))
    counts = itertools.chain(falling_counts, itertools.repeat(final_count))
    node = SimpleNamespace(start_draining=lambda: None, count_child_subscriptions=lambda: next(counts))
    await asyncio.wait_for(process._drain_node(node, asyncio.Event()), 30)
    assert list(falling_counts) == []


@pytest.mark.xfail(reason="J3", strict=True)
async def test_edge_stops_at_its_timeout_while_children_leave(monkeypatch):
    monkeypatch.setattr(process, "DRAIN_TIMEOUT_S", 0.3)
    counts = iter(range(20, -1, -1))
    node = SimpleNamespace(start_draining=lambda: None, count_child_subscriptions=lambda: next(counts))
    await process._drain_node(node, asyncio.Event())
    assert list(counts)
