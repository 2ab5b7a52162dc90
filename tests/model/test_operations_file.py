"""operations.csv."""

import pytest

from relaytree.model.errors import InputError
from relaytree.model.scenario import Operation
from relaytree.model.scenario_files import read_scenario, write_scenario
from tests.support.cluster import create_scenario


def read_with_operations(directory, rows):
    write_scenario(create_scenario(duration_s=5), directory)
    (directory / "operations.csv").write_text(f"time_s,action,target,duration_s,value\n{rows}\n")
    return read_scenario(directory)


def test_operations_are_sorted_and_extend_the_scenario(tmp_path):
    scenario = read_with_operations(tmp_path, "9,Stall,channel:channel-00002,2,\n1,drain,site:dallas,,")
    assert scenario.operations[0] == Operation(1, "drain", "site:dallas", None)
    assert (scenario.list_stalls_s(0), scenario.list_stalls_s(1), scenario.duration_s) == ([], [(9, 11)], 11)


@pytest.mark.parametrize(
    ("row", "message"),
    [
        ("1,drain,node:unknown,,", "'drain' expects node:NAME"),
        ("1,terminate,planner:all,,", "'terminate' expects node:NAME"),
        ("1,swap_origins,channel:channel-00001,,", "has a backup_origin"),
        ("1,set_price,trunk:chicago/dallas,,", "expects a price"),
        ("1,event,channel:channel-00001,5,0.5", "expects a viewer count"),
        ("1,stall,channel:channel-00001,,", "a duration above 0"),
    ],
)
def test_invalid_row_is_rejected(tmp_path, row, message):
    with pytest.raises(InputError, match=rf"operations\.csv:2.*{message}"):
        read_with_operations(tmp_path, row)
