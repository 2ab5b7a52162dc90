import shutil
import subprocess
import sys
from pathlib import Path

import relaytree

ENTRY_SOURCE = """
from relaytree.planning.jit.compilation import njit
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
