"""What an atomic write does with the file that its path already names (XC4)."""

import os

import pytest

from relaytree.runtime.private_files import write_private_file


@pytest.mark.parametrize("has_target", [False, True])
def test_symbolic_link_is_kept_and_its_target_is_written(tmp_path, has_target):
    link_path, target_path = tmp_path / "backup", tmp_path / "disk" / "backup"
    target_path.parent.mkdir()
    if has_target:
        target_path.write_bytes(b"old")
    link_path.symlink_to(target_path)
    write_private_file(link_path, b"new")
    assert link_path.is_symlink() and target_path.read_bytes() == b"new"
    assert target_path.stat().st_mode & 0o777 == 0o600


def test_file_that_is_not_regular_is_refused_and_kept(tmp_path):
    os.mkfifo(path := tmp_path / "pipe")
    with pytest.raises(OSError, match=r"not a regular file.*pipe"):
        write_private_file(path, b"new")
    assert path.is_fifo()
