"""The parent of all processes of a local cluster: `python -m ...supervisor STATE_DIRECTORY LISTENER_DESCRIPTOR`.

No process outlives the cluster:
- The launcher holds the write end of the supervisor's standard input. At end of file the supervisor kills every
  process group, unless it has been detached.
- If the supervisor itself is killed, the kernel sends SIGKILL to its children, which also ends stopped ones.
- When a process exits, the rest of its process group is killed, and the supervisor reaps those orphans too.

The supervisor has no thread and no event loop, so that forking is safe. It restarts a process only on request.
"""

import contextlib
import gc
import hmac
import os
import select
import signal
import socket
import sys
import time
import traceback
from collections import deque
from pathlib import Path
from typing import NoReturn

import msgspec

from relaytree.runtime.config import load_tokens
from relaytree.runtime.process_control import call_prctl, set_parent_death_signal
from relaytree.testbed.cluster.entry_points import run_process
from relaytree.testbed.cluster.supervisor_protocol import ProcessExit, Reply, Request
from relaytree.testbed.cluster_file import ClusterFile, ProcessRecord, write_cluster_file
from relaytree.testbed.cluster_layout import ProcessLayout, StateDirectory
from relaytree.testbed.priority import NodeWeightBalancer, raise_session_priority

POLL_INTERVAL_S = 0.05
REQUEST_TIMEOUT_S = 2
EMULATOR_STOP_TIMEOUT_S = 5
MAX_REQUEST_SIZE_BYTES = 4096
MAX_RECORDED_EXIT_COUNT = 100_000
_PR_SET_NAME, _PR_SET_CHILD_SUBREAPER = 15, 36


class Supervisor:
    def __init__(self, state: StateDirectory, listener: socket.socket) -> None:
        self._state, self._listener = state, listener
        layout = state.read_layout()
        self._site_names = layout.site_names
        self._processes = {process.name: process for process in layout.processes}
        self._tokens: dict[str, str] = msgspec.structs.asdict(load_tokens(state.config_directory))
        self._pids: dict[str, int] = {}  # The latest of each process, running or not.
        self._running_names: dict[int, str] = {}  # By pid.
        self._exits: deque[ProcessExit] = deque(maxlen=MAX_RECORDED_EXIT_COUNT)
        self._connection: socket.socket | None = None
        self._is_detached = False

    def run(self) -> None:
        """Start every process, and serve requests until the cluster is stopped or none of its processes is left."""
        call_prctl(_PR_SET_CHILD_SUBREAPER, 1)
        # Otherwise the first collection in each child would copy every page that holds an object.
        gc.freeze()
        try:
            for process in self._processes.values():
                self._fork_process(process, is_first_start=True)
            self._write_cluster_file()
            print(flush=True)  # The launcher waits for this line.
            balancer = NodeWeightBalancer()
            while self._running_names:
                balancer.update_weights(
                    pid for pid, name in self._running_names.items() if self._processes[name].node is not None
                )
                inputs = [self._listener.fileno(), *([] if self._is_detached else [sys.stdin.fileno()])]
                readable = select.select(inputs, [], [], POLL_INTERVAL_S)[0]
                self._reap_children()
                if sys.stdin.fileno() in readable:
                    return
                if readable:
                    self._serve_request()
        finally:
            self._stop_processes()

    def _serve_request(self) -> None:
        self._connection = self._listener.accept()[0]
        self._connection.settimeout(REQUEST_TIMEOUT_S)
        with self._connection, contextlib.suppress(ConnectionError, TimeoutError, msgspec.DecodeError):
            request = msgspec.json.decode(self._connection.recv(MAX_REQUEST_SIZE_BYTES), type=Request)
            if hmac.compare_digest(request.token.encode(), self._tokens["admin"].encode()):
                self._connection.sendall(msgspec.json.encode(self._handle_request(request)))

    def _handle_request(self, request: Request) -> Reply:
        match request.command:
            case "start":
                return Reply(has_started=self._restart_process(self._processes[request.name]))
            case "detach":
                self._is_detached = True
            case "stop":
                self._stop_processes()
        return Reply(exits=list(self._exits))

    def _restart_process(self, process: ProcessLayout) -> bool:
        pid = self._pids[process.name]
        if self._running_names.get(pid) == process.name:
            if not _is_sigkill_pending(pid):
                return False
            self._record_exit(*os.waitpid(pid, 0))
        # A worker of the previous process may still hold its files or sockets.
        with contextlib.suppress(ChildProcessError):
            while pid not in self._running_names:
                os.waitpid(-pid, 0)
        self._fork_process(process, is_first_start=False)
        self._write_cluster_file()
        return True

    def _fork_process(self, process: ProcessLayout, is_first_start: bool) -> None:
        supervisor_pid = os.getpid()
        pid = os.fork()
        if pid == 0:
            self._run_child(process, is_first_start, supervisor_pid)
        self._pids[process.name], self._running_names[pid] = pid, process.name

    def _run_child(self, process: ProcessLayout, is_first_start: bool, supervisor_pid: int) -> NoReturn:
        exit_code = 1
        try:
            # Linux shares the CPU equally between sessions (autogroup). In one session, all nodes together would weigh
            # as much as one load generator. A planner stays in this session, so that the supervisor's death orphans
            # its group, and the kernel then ends a worker that was stopped during its start with SIGHUP and SIGCONT.
            if process.role == "planner":
                os.setpgid(0, 0)
            else:
                os.setsid()
            if process.node is None:
                node_count = sum(each.node is not None for each in self._processes.values())
                raise_session_priority(node_count, is_control_plane=process.role != "emulator")
            set_parent_death_signal()
            call_prctl(_PR_SET_NAME, process.name.encode())
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            self._listener.close()
            if self._connection is not None:
                self._connection.close()
            with open(os.devnull) as null_file, self._state.get_log_path(process.name).open("a") as log_file:
                for file, descriptor in ((null_file, 0), (log_file, 1), (log_file, 2)):
                    os.dup2(file.fileno(), descriptor)
            # The supervisor may have died before the parent-death signal was set.
            if os.getppid() == supervisor_pid:
                run_process(self._state, process, is_first_start)
                exit_code = 0
        except BaseException:  # A child must never unwind into the supervisor's frames.
            traceback.print_exc()
        finally:
            os._exit(exit_code)

    def _reap_children(self) -> None:
        with contextlib.suppress(ChildProcessError):
            while (result := os.waitpid(-1, os.WNOHANG))[0]:
                self._record_exit(*result)

    def _record_exit(self, pid: int, wait_status: int) -> None:
        if (name := self._running_names.pop(pid, None)) is not None:
            _signal_group(pid, signal.SIGKILL)
            self._exits.append(ProcessExit(name, pid, os.waitstatus_to_exitcode(wait_status)))

    def _stop_processes(self) -> None:
        """Return when every descendant has been reaped. Only emulators have buffered records to write first."""
        for pid, name in self._running_names.items():
            _signal_group(pid, signal.SIGTERM if self._processes[name].role == "emulator" else signal.SIGKILL)
            _signal_group(pid, signal.SIGCONT)
        deadline_s = time.monotonic() + EMULATOR_STOP_TIMEOUT_S
        while self._running_names:
            time.sleep(0.01)
            self._reap_children()
            if time.monotonic() > deadline_s:
                for pid in self._running_names:
                    _signal_group(pid, signal.SIGKILL)
        with contextlib.suppress(ChildProcessError):
            while True:
                os.wait()

    def _write_cluster_file(self) -> None:
        for pid in self._running_names:
            # A published pid must lead a group. A child that was killed before it created one is a zombie.
            while os.getpgid(pid) != pid and not os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT):
                time.sleep(0.001)
        records = [
            ProcessRecord(
                name=process.name,
                role=process.role,
                pid=self._pids[process.name],
                http_url=f"http://{process.http_address}",
                data_directory=str(self._state.get_data_directory(process.name)) if process.role == "planner" else None,
                site=None if process.site is None else self._site_names[process.site],
            )
            for process in self._processes.values()
        ]
        socket_name = self._listener.getsockname()[1:].decode()
        write_cluster_file(ClusterFile(self._tokens, records, os.getpid(), socket_name), self._state.path)


def _signal_group(pid: int, signal_number: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.killpg(pid, signal_number)


def _is_sigkill_pending(pid: int) -> bool:
    """Return whether the unreaped process `pid` has been killed. Releasing its memory can take a while."""
    fields = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text(errors="replace").splitlines())
    return bool(int(fields["ShdPnd"], 16) >> (signal.SIGKILL - 1) & 1)


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda _number, _frame: sys.exit())
    Supervisor(StateDirectory(Path(sys.argv[1])), socket.socket(fileno=int(sys.argv[2]))).run()
