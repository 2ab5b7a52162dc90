import dataclasses
from contextlib import suppress
from itertools import pairwise

import msgspec
import pytest
import zstandard
from hypothesis import given, settings
from hypothesis import strategies as st

from relaytree.model import plan_delta
from relaytree.model.plan_delta import (
    PlanDeltaError,
    apply_delta,
    compute_delta,
    compute_snapshot,
    decode_delta,
    encode_delta,
)
from tests.support.plans import assert_plans_equal, create_random_plans

PLANS = create_random_plans(seed=1, plan_count=4)


@settings(deadline=None, max_examples=50)
@given(st.integers(0, 1 << 32), st.booleans())
def test_entries_and_snapshots_reproduce_every_plan(seed, overwrite_routes):
    replayed_plan = None
    for base, plan in pairwise(create_random_plans(seed, 10)):
        delta = decode_delta(encode_delta(compute_delta(base, plan)))
        replayed_plan = apply_delta(replayed_plan, delta, overwrite_routes=overwrite_routes)
        assert_plans_equal(replayed_plan, plan)
        assert_plans_equal(apply_delta(None, decode_delta(encode_delta(compute_snapshot(plan)))), plan)


def test_applying_a_delta_leaves_the_base_unchanged():
    plans, copies = create_random_plans(2, 10), create_random_plans(2, 10)
    for (base, plan), expected_base in zip(pairwise(plans), copies, strict=False):
        apply_delta(base, compute_delta(base, plan))
        assert_plans_equal(base, expected_base)


def test_unchanged_plan_has_an_empty_delta():
    plan = PLANS[-1]
    successor = dataclasses.replace(plan, epoch=plan.epoch + 1, routes=plan.routes.copy(), links=plan.links.copy())
    assert compute_delta(plan, successor) == plan_delta.PlanDelta(successor.epoch)


def test_delta_for_another_base_is_rejected():
    with pytest.raises(PlanDeltaError, match="epoch 9 does not follow epoch 1"):
        apply_delta(PLANS[1], plan_delta.PlanDelta(9))


def test_unknown_version_is_rejected():
    with pytest.raises(PlanDeltaError, match="version 03; expected 01 to 02"):
        decode_delta(b"\x03" + encode_delta(plan_delta.PlanDelta(1))[1:])


def test_oversized_entry_is_rejected_before_decompression(monkeypatch):
    monkeypatch.setattr(plan_delta, "MAX_DECOMPRESSED_SIZE_BYTES", 1000)
    with pytest.raises(PlanDeltaError, match="the limit is 1000"):
        decode_delta(encode_delta(plan_delta.PlanDelta(1, planner_state=bytes(2000))))


@given(st.data())
def test_damaged_entry_is_rejected_or_unchanged(data):
    delta = compute_snapshot(PLANS[-1])
    entry = bytearray(encode_delta(delta))
    entry[data.draw(st.integers(0, len(entry) - 1))] ^= data.draw(st.integers(1, 255))
    with suppress(PlanDeltaError):
        assert decode_delta(bytes(entry[: data.draw(st.sampled_from([None, -1, 5]))])) == delta


@settings(max_examples=500, deadline=None)
@given(st.integers(1, len(PLANS) - 1), st.lists(st.tuples(st.integers(0), st.binary(max_size=2)), max_size=3))
def test_malformed_content_raises_only_the_documented_error(epoch, mutations):
    content = bytearray(msgspec.msgpack.encode(compute_delta(PLANS[epoch - 1], PLANS[epoch])))
    for position, replacement in mutations:
        content[position % len(content) : position % len(content) + 1] = replacement
    with suppress(PlanDeltaError):
        delta = decode_delta(bytes([plan_delta.ENTRY_VERSION]) + zstandard.compress(bytes(content)))
        assert apply_delta(PLANS[epoch - 1], delta).epoch == delta.epoch
