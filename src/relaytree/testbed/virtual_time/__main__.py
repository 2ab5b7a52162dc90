"""The child interpreter of `launcher`. Its argument is the descriptor of the connection to its parent."""

import os
import signal
import sys
import time
import traceback
from multiprocessing.connection import Connection

from relaytree.runtime.process_control import set_parent_death_signal
from relaytree.testbed.virtual_time.scheduler import Scheduler
from relaytree.testbed.virtual_time.system_calls import bind_system_calls


def patch_clocks(scheduler: Scheduler) -> None:
    def get_cpu_time_s() -> float:
        return scheduler.current_process.cpu_time_s if scheduler.processes else 0.0

    vars(time).update(
        monotonic=scheduler.get_monotonic_time_s,
        monotonic_ns=lambda: int(1e9 * scheduler.get_monotonic_time_s()),
        time=scheduler.get_wall_time_s,
        time_ns=lambda: int(1e9 * scheduler.get_wall_time_s()),
        sleep=scheduler.block_process,
        thread_time=get_cpu_time_s,
        process_time=get_cpu_time_s,
    )


def main() -> None:
    set_parent_death_signal()
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    scheduler, exit_interpreter = Scheduler(), os._exit
    patch_clocks(scheduler)
    bind_system_calls(scheduler)
    try:
        # Imported after the patches, because modules and kernels keep references to the functions.
        from relaytree.testbed.virtual_time.driver import serve_run

        serve_run(scheduler, Connection(int(sys.argv[1])))
    except Exception:
        traceback.print_exc()
        exit_interpreter(1)
    exit_interpreter(0)  # The finalizers of the simulated processes must not run.


if __name__ == "__main__":
    main()
