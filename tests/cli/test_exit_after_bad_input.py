"""The exit of a command after it has rejected its input."""

import subprocess
import sys

from tests.end_to_end.test_deployment import write_scenario_files
from tests.support.cluster import run_command

# The main thread preempts the reader's threads, and then keeps the interpreter's lock until it exits.
EXIT_AFTER_READ_PROGRAM = """
import ctypes, os, pathlib, sys, time
os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
from relaytree.model.csv_table import CsvTable
table = CsvTable(pathlib.Path(sys.argv[1]), ["site"])
for thread_id in set(map(int, os.listdir("/proc/self/task"))) - {os.getpid()}:
    os.sched_setscheduler(thread_id, os.SCHED_IDLE, os.sched_param(0))
class SlowFinalizer:
    def __del__(self, sleep=time.sleep):
        sleep(0.2)
finalizer, sleep_with_lock = SlowFinalizer(), ctypes.PyDLL(None).usleep
sys.setswitchinterval(10)
CsvTable(table.path, ["site"])
sleep_with_lock(200_000)
sys.exit(2)
"""


def test_init_exits_with_status_2_every_time(tmp_path):
    write_scenario_files(tmp_path / "scenario", "127.0.0.1")
    with (tmp_path / "scenario" / "nodes.csv").open("a") as file:
        file.write("\nincomplete,row\n")
    arguments = "init", tmp_path / "scenario", "--config-directory", tmp_path / "config"
    assert {run_command(*arguments).returncode for _ in range(20)} == {2}


def test_no_thread_of_the_reader_aborts_the_exit(tmp_path):
    write_scenario_files(tmp_path / "scenario", "127.0.0.1")
    command = sys.executable, "-c", EXIT_AFTER_READ_PROGRAM, tmp_path / "scenario" / "sites.csv"
    assert [subprocess.run(command, timeout=120).returncode for _ in range(10)] == [2] * 10


def test_planner_address_with_port_0_is_rejected(tmp_path):
    write_scenario_files(tmp_path / "scenario", "127.0.0.1")
    options = "--config-directory", tmp_path / "config"
    assert run_command("init", tmp_path / "scenario", *options).returncode == 0
    config = (tmp_path / "config/config.json").read_text()
    result = run_command("replace", "planner-1", "--address", "127.0.0.1:0", *options)
    assert result.returncode == 2 and "'127.0.0.1:0' is invalid" in result.stderr
    assert (tmp_path / "config/config.json").read_text() == config
