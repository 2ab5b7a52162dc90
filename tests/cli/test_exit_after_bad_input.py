"""The exit of a command after it has rejected a CSV file."""

import pytest

from tests.end_to_end.test_deployment import write_scenario_files
from tests.support.cluster import run_command


@pytest.mark.xfail(reason="H14")
def test_init_exits_with_status_2_every_time(tmp_path):
    """About one run in 150 has ended with SIGABRT."""
    write_scenario_files(tmp_path / "scenario", "127.0.0.1")
    with (tmp_path / "scenario" / "nodes.csv").open("a") as file:
        file.write("\nincomplete,row\n")
    arguments = "init", tmp_path / "scenario", "--config-directory", tmp_path / "config"
    assert {run_command(*arguments).returncode for _ in range(20)} == {2}
