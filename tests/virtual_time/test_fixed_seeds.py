"""Fixed seeds of the search.

Any change of the product or of a library changes a seed's timing, and some seeds miss a deadline because of known
issues. So a test requires of its seeds only what no seed of their kind may break. Stored scenarios pin the rest.
"""

from functools import partial

import pytest

from relaytree.testbed.checker.violations import SAFETY_KINDS, Kind
from relaytree.testbed.progress import Progress
from relaytree.testbed.search.runs import draw_run, select_excluded_features
from relaytree.testbed.search.seeds import Search

FORBIDDEN_KINDS = SAFETY_KINDS | {Kind.BYTE_LIMIT, Kind.UNCONFIRMED_START, Kind.PROCESS_EXIT, Kind.MISSING_EVIDENCE}


def play_seed(directory, seed, duration_s, only=(), exclude=()):
    draw_seed = partial(draw_run, duration_s=duration_s, excluded_features=select_excluded_features(only, exclude))
    search = Search(draw_seed, directory, 1, Progress())
    search.play_seeds([seed])
    (result,) = search.results
    return result


@pytest.mark.parametrize("seed", range(1, 17))
def test_faults_and_operations_break_no_safety_rule(tmp_path, seed):
    result = play_seed(tmp_path, seed, 30)
    assert not FORBIDDEN_KINDS.intersection(result.violation_counts), result


@pytest.mark.parametrize("seed", range(1, 9))
def test_operations_on_ample_trunks_keep_every_promise(tmp_path, seed):
    result = play_seed(tmp_path, seed, 20, only=["operations"], exclude=["traits"])
    assert not result.violation_counts, result
