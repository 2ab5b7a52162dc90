import shutil
import subprocess
import sys
from pathlib import Path

import relaytree

ENTRY_SOURCE = """
from relaytree.planning.jit.compilation import njit
from relaytree.planning.example_constant import VALUE

@njit(cache=True)
def get_value():
    return VALUE

print(get_value(), len(get_value.stats.cache_hits))
"""


def test_cached_kernel_is_compiled_again_after_an_edit_to_another_file(tmp_path: Path) -> None:
    shutil.copytree(Path(relaytree.__file__).parent, tmp_path / "relaytree", ignore=lambda *_: ["__pycache__"])
    planning_directory = tmp_path / "relaytree" / "planning"
    (planning_directory / "example_entry.py").write_text(ENTRY_SOURCE)

    def run_kernel(value: int) -> list[str]:
        (planning_directory / "example_constant.py").write_text(f"VALUE = {value}")
        command = [sys.executable, "-B", "-c", "import relaytree.planning.example_entry"]
        return subprocess.check_output(command, cwd=tmp_path, text=True).split()

    assert [run_kernel(value) for value in (1, 1, 2)] == [["1", "0"], ["1", "1"], ["2", "0"]]
