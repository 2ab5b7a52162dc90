"""`cluster up`, `start` and `down`, and the lifetime of a run's processes."""

import contextlib
import json
import os
import resource
import signal
import subprocess
import time
import urllib.request

import psutil
import pytest

from relaytree.model.scenario_files import write_scenario
from tests.support.cluster import RELAYTREE_COMMAND, run_command
from tests.support.waiting import wait_until


@pytest.fixture
def scenario_directory(scenario, tmp_path):
    write_scenario(scenario, tmp_path / "scenario")
    return tmp_path / "scenario"


def read_processes(state_directory) -> dict[str, dict]:
    return {item["name"]: item for item in json.loads((state_directory / "cluster.json").read_text())["processes"]}


def is_ready(process: dict) -> bool:
    with contextlib.suppress(OSError), urllib.request.urlopen(f"{process['http_url']}/readyz", timeout=5):
        return True
    return False


def list_survivors(processes: list[psutil.Process]) -> list[psutil.Process]:
    survivors = []
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            if process.is_running() and process.status() != psutil.STATUS_ZOMBIE:
                survivors.append(process)
    return survivors


async def test_up_concurrent_starts_and_down(scenario_directory, tmp_path):
    state_directory = tmp_path / "state"
    option = ("--state-directory", state_directory)
    result = run_command("cluster", "up", scenario_directory, *option, "--planner-count", 5)
    assert result.returncode == 0, result.stderr
    try:
        before = read_processes(state_directory)
        assert all(is_ready(process) and os.getpgid(process["pid"]) == process["pid"] for process in before.values())
        assert len({process["site"] for process in before.values() if process["role"] == "planner"}) == 5
        assert before["planner-1"]["data_directory"].startswith(str(state_directory))
        assert run_command("cluster", "up", scenario_directory, *option).returncode == 2
        assert run_command("cluster", "start", "unknown", *option).returncode == 2

        names = ["chicago-001", "dallas-001", "frontend-1", "planner-2"]
        for name in names:
            os.killpg(before[name]["pid"], signal.SIGKILL)
        await wait_until(lambda: not any(psutil.pid_exists(before[name]["pid"]) for name in names))
        time.sleep(0.3)
        assert read_processes(state_directory) == before
        commands = [
            subprocess.Popen([*RELAYTREE_COMMAND, "cluster", "start", name, *option], stdout=subprocess.PIPE, text=True)
            for name in 2 * names
        ]
        outputs = [command.communicate()[0].strip() for command in commands]
        assert [command.returncode for command in commands] == [0] * len(commands)
        assert sorted(output for output in outputs if "already" not in output) == [f"{name} started" for name in names]
        after = read_processes(state_directory)
        assert {name for name in before if before[name] != after[name]} == set(names)
        assert all(before[name]["http_url"] == after[name]["http_url"] for name in names)
        await wait_until(lambda: all(is_ready(after[name]) for name in names), timeout_s=60)

        descendants = psutil.Process(after["planner-1"]["pid"]).parent().children(recursive=True)
        os.killpg(after["planner-1"]["pid"], signal.SIGSTOP)
        os.killpg(after["emulator-1"]["pid"], signal.SIGSTOP)
    finally:
        assert run_command("cluster", "down", *option).returncode == 0
    assert not any(psutil.pid_exists(process.pid) for process in descendants)
    assert run_command("cluster", "down", *option).returncode == 0
    assert run_command("cluster", "start", "planner-1", *option).returncode == 1


@pytest.mark.parametrize(
    ("signal_number", "is_supervisor_killed"),
    [(signal.SIGINT, False), (signal.SIGKILL, False), (signal.SIGKILL, True)],
    ids=["Ctrl-C", "launcher killed", "launcher and supervisor killed"],
)
async def test_no_process_survives_a_run(scenario_directory, tmp_path, signal_number, is_supervisor_killed):
    command = [*RELAYTREE_COMMAND, "run", scenario_directory, "--output-directory", tmp_path / "run"]
    with subprocess.Popen(
        command,
        stderr=subprocess.PIPE,
        text=True,
        start_new_session=True,
        # A shell starts background jobs with SIGINT ignored, and the launcher would inherit that.
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    ) as launcher:
        assert any(line.startswith("Warming up") for line in launcher.stderr)
        descendants = psutil.Process(launcher.pid).children(recursive=True)
        processes = read_processes(tmp_path / "run" / "cluster")
        assert len(descendants) > len(processes)
        for name in ("chicago-001", "planner-1"):
            os.killpg(processes[name]["pid"], signal.SIGSTOP)
        if is_supervisor_killed:
            psutil.Process(processes["planner-1"]["pid"]).parent().kill()
        os.killpg(launcher.pid, signal_number)
        assert launcher.wait(timeout=20) != 0
        await wait_until(lambda: not list_survivors(descendants))


def test_low_descriptor_limit_is_refused_before_any_process_starts(scenario_directory, tmp_path):
    result = subprocess.run(
        [*RELAYTREE_COMMAND, "cluster", "up", scenario_directory, "--state-directory", tmp_path / "state"],
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256)),
        capture_output=True,
        text=True,
    )
    assert result.returncode == 1
    assert "the hard limit on open files is 256" in result.stderr
    assert not (tmp_path / "state").exists()
