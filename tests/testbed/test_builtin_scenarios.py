import subprocess
import sys

import numpy as np
import pytest

from relaytree.model.errors import InputError
from relaytree.testbed.builtin_scenarios import load_scenario


def test_flash_crowd_grows_150_times():
    scenario = load_scenario("curlew-300")
    before, after = (np.bincount(rows["channel"], rows["viewers"]) for rows in map(scenario.get_demand_at, (0, 66)))
    flash_channel = np.argmax(after - before)
    assert before[flash_channel] == 40
    assert after[flash_channel] == pytest.approx(6000, rel=0.01)


def test_generated_directory_equals_the_builtin_scenario(tmp_path):
    subprocess.run([sys.executable, "-m", "relaytree", "generate", "curlew-24", tmp_path, "--seed", "7"], check=True)
    actual, expected = load_scenario(str(tmp_path)), load_scenario("curlew-24", seed=7)
    assert (actual.topology, actual.faults) == (expected.topology, expected.faults)
    assert np.array_equal(actual.demand, expected.demand)
    assert actual.topology != load_scenario("curlew-24").topology


def test_unknown_name_lists_the_builtin_names():
    with pytest.raises(InputError, match="curlew-24, curlew-300"):
        load_scenario("curlew-25")
