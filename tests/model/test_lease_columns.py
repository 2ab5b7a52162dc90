import re

import pytest

from relaytree.model.errors import InputError
from relaytree.model.scenario_files import read_scenario, write_scenario
from relaytree.model.topology import Trunk
from tests.model.test_scenario_files import SPREADSHEET_FORMS, write_files

HEADER = "source_site,target_site,delay_ms,price_per_mbps,capacity_mbps,lease_sizes_mbps,min_term_s,committed_mbps\n"
PLAIN_ROW = "München,cloud,4.5,0.55,100,,,\n"


@pytest.mark.parametrize("form", SPREADSHEET_FORMS)
def test_lease_columns_are_read_and_written(tmp_path, form):
    trunks = f"{HEADER}cloud,München,4.5,0.55,100,50  2.5 10 50,3600,10\n{PLAIN_ROW}"
    write_files(tmp_path, SPREADSHEET_FORMS[form], trunks=trunks)
    scenario = read_scenario(tmp_path)
    assert scenario.topology.trunks == (
        Trunk(0, 1, 4.5, 0.55, 100, (2.5, 10, 50), 3600, 10),
        Trunk(1, 0, 4.5, 0.55, 100),
    )
    write_scenario(scenario, tmp_path / "copy")
    assert read_scenario(tmp_path / "copy").topology == scenario.topology


@pytest.mark.parametrize(
    ("column", "value"),
    [
        *(("lease_sizes_mbps", value) for value in ("0", "10 -5", "1G", "1000;2000", "1,000", "10 000", "nan", "1e13")),
        ("lease_sizes_mbps", " ".join(map(str, range(1, 34)))),
        *(("min_term_s", value) for value in ("-1", "1 month", "inf")),
        *(("committed_mbps", value) for value in ("-1", "1000 2000")),
    ],
)
def test_bad_lease_value_names_file_line_and_value(tmp_path, column, value):
    values = dict.fromkeys(("lease_sizes_mbps", "min_term_s", "committed_mbps"), "") | {column: f'"{value}"'}
    write_files(tmp_path, trunks=f"{HEADER}{PLAIN_ROW}cloud,München,4.5,0.55,100,{','.join(values.values())}\n")
    with pytest.raises(InputError, match=re.escape(f"trunks.csv:3: column {column!r} has value {value!r}: expected")):
        read_scenario(tmp_path)
