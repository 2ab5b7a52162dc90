from pathlib import Path

import pytest

from relaytree.model.errors import exit_on_error


def test_file_error_is_reported_with_its_path(tmp_path, capsys):
    path = tmp_path / "missing" / "sites.csv"
    with pytest.raises(SystemExit) as exit_info, exit_on_error():
        path.write_text("")
    assert exit_info.value.code == 2
    assert capsys.readouterr().err == f"error: {path}: No such file or directory\n"


def test_other_system_error_keeps_its_traceback():
    with pytest.raises(ConnectionResetError), exit_on_error():
        raise ConnectionResetError


def test_full_disk_is_a_failed_operation(capsys):
    with pytest.raises(SystemExit) as exit_info, exit_on_error():
        Path("/dev/full").write_text("content")
    assert exit_info.value.code == 1
    assert "No space left" in capsys.readouterr().err
