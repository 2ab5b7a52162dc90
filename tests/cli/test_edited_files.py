"""No command overwrites a user's edits without being told to."""

import pytest
from typer.testing import CliRunner

from relaytree.cli.main import create_application
from relaytree.model.errors import InputError
from relaytree.model.scenario_files import read_topology
from tests.model.test_scenario_files import FILES, write_files

EDITED_TRUNKS = (
    "\ufeffOffer of May\r\nsource_site;target_site;delay_ms;price_per_mbps;capacity_mbps;Lease sizes (Mbit/s);note\r\n"
    'cloud;München;4,5;0,4;100;20,0000 50;"north; south"\r\n'
)


def invoke_command(*arguments):
    application = create_application(("generate", "order", "plan"))
    result = CliRunner().invoke(application, list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == 0, result.output


@pytest.mark.parametrize("name", ["trunks.csv", "operations.csv"])
def test_generate_replaces_an_edited_file_only_by_force(tmp_path, name):
    for _ in range(2):
        invoke_command("generate", "curlew-24", tmp_path)
    original_names = sorted(tmp_path.iterdir())
    (path := tmp_path / name).write_text("edited")
    with pytest.raises(InputError, match=f"{name} exists and differs"):
        invoke_command("generate", "curlew-24", tmp_path)
    assert path.read_text() == "edited"
    invoke_command("generate", "curlew-24", tmp_path, "--force")
    assert sorted(tmp_path.iterdir()) == original_names and read_topology(tmp_path).trunks


@pytest.mark.parametrize("command", ["plan", "order"])
def test_output_does_not_replace_a_scenario_file(tmp_path, command):
    write_files(tmp_path)
    with pytest.raises(InputError, match="a scenario's file"):
        invoke_command(command, tmp_path, "--output", tmp_path / "channels.csv")
    assert (tmp_path / "channels.csv").read_text() == FILES["channels"]


def test_order_keeps_the_edits_of_trunks_csv(tmp_path):
    (peak := tmp_path / "peak").mkdir()
    write_files(peak)
    write_files(tmp_path, trunks=EDITED_TRUNKS)
    options = "--video", "periodic", "--output", (path := tmp_path / "trunks.csv")
    with pytest.raises(InputError, match="trunk cloud/München differs from that of the first scenario"):
        invoke_command("order", peak, *options)
    assert path.read_bytes().decode() == EDITED_TRUNKS
    for _ in range(2):
        invoke_command("order", tmp_path, peak, *options)
        expected = EDITED_TRUNKS.replace("note", "note;committed_mbps").replace('south"', 'south";20')
        assert path.read_bytes().decode() == expected
