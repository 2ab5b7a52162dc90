import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import relaytree

ENTRY_SOURCE = """
from relaytree.jit.compilation import njit
from relaytree.planning import example_import

@njit(cache=True)
def get_value():
    return example_import.VALUE

print(get_value(), len(get_value.stats.cache_hits))
"""


def test_cached_kernel_is_compiled_again_only_after_an_edit_to_an_imported_file(tmp_path: Path) -> None:
    shutil.copytree(Path(relaytree.__file__).parent, tmp_path / "relaytree", ignore=lambda *_: ["__pycache__"])
    planning_directory = tmp_path / "relaytree" / "planning"
    (planning_directory / "example_entry.py").write_text(ENTRY_SOURCE)
    (planning_directory / "example_import.py").write_text("from relaytree.planning.example_constant import VALUE")

    def run_kernel(run_index: int, value: int) -> list[str]:
        (planning_directory / "example_unused.py").write_text(f"VALUE = {run_index}")
        (planning_directory / "example_constant.py").write_text(f"VALUE = {value}")
        command = [sys.executable, "-B", "-c", "import relaytree.planning.example_entry"]
        return subprocess.check_output(command, cwd=tmp_path, text=True).split()

    assert [run_kernel(*item) for item in enumerate((1, 1, 2))] == [["1", "0"], ["1", "1"], ["2", "0"]]


CONSTANT_KERNEL_SOURCE = """
from relaytree.jit.compilation import njit

@njit(cache=True)
def get_value():
    return {value}

print(get_value(), len(get_value.stats.cache_hits))
"""


def run_constant_kernel(directory: Path, value: int = 1, preamble: str = "", **environment: str) -> list[str]:
    """Return the kernel's result and its number of cache hits."""
    (directory / "kernel.py").write_text(CONSTANT_KERNEL_SOURCE.format(value=value))
    environment = os.environ | {"NUMBA_CACHE_DIR": str(directory / "cache")} | environment
    command = [sys.executable, "-B", "-c", f"{preamble}\nimport kernel"]
    return subprocess.check_output(command, cwd=directory, text=True, env=environment).split()


@pytest.mark.parametrize("suffix", ["nbi", "nbc"])
@pytest.mark.parametrize("is_truncated", [True, False], ids=["empty", "zeroed_tail"])
def test_damaged_cache_file_costs_one_compilation(tmp_path: Path, suffix: str, is_truncated: bool) -> None:
    run_constant_kernel(tmp_path)
    (path,) = tmp_path.rglob(f"*.{suffix}")
    content = path.read_bytes()
    path.write_bytes(b"" if is_truncated else content[: len(content) // 2].ljust(len(content), b"\0"))
    assert [run_constant_kernel(tmp_path) for _ in range(2)] == [["1", "0"], ["1", "1"]]


def test_failed_write_of_a_data_file_does_not_select_the_previous_machine_code(tmp_path: Path) -> None:
    run_constant_kernel(tmp_path)
    limit_bytes = next(tmp_path.rglob("*.nbi")).stat().st_size + 100
    preamble = f"import resource; resource.setrlimit(resource.RLIMIT_FSIZE, ({limit_bytes}, {limit_bytes}))"
    assert run_constant_kernel(tmp_path, 2, preamble) == ["2", "0"]
    assert run_constant_kernel(tmp_path, 2) == ["2", "0"]


def test_kernel_runs_without_any_writable_cache_directory(tmp_path: Path) -> None:
    for name in ("cache", "__pycache__"):
        (tmp_path / name).touch()
    assert run_constant_kernel(tmp_path, XDG_CACHE_HOME=str(tmp_path / "cache")) == ["1", "0"]
