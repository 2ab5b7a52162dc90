import numpy as np
import pytest

from relaytree.model.plan import check_members, sort_distinct


@pytest.mark.parametrize("dtype", [np.uint32, np.int64])
@pytest.mark.parametrize("member_count", [0, 1, 3000, 50_000])
@pytest.mark.parametrize("value_count", [0, 1, 3000, 50_000])
def test_key_functions_equal_those_of_numpy(value_count, member_count, dtype):
    generator = np.random.default_rng(value_count + member_count)
    values = (generator.integers(-100, 100_000, value_count) << 12).astype(dtype)
    members = generator.integers(-100, 100_000, member_count) << 12
    assert np.array_equal(check_members(values, members), np.isin(values, members))
    assert np.array_equal(sort_distinct(values), np.unique(values))
