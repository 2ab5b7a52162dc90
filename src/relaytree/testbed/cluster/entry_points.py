"""What each forked process of a local cluster runs.

Node code and its compiled kernels are loaded before the fork, so that all nodes share their memory pages and start in
milliseconds. The other roles are imported after the fork.
"""

from pathlib import Path

import msgspec

from relaytree.node.process import run_node
from relaytree.runtime.config import ProcessOptions
from relaytree.testbed.cluster_layout import ProcessLayout, StateDirectory


def run_process(state: StateDirectory, process: ProcessLayout, is_first_start: bool) -> None:
    event_log_path = Path(process.event_log_path) if process.event_log_path else None
    options = ProcessOptions(
        state.config_directory, process.name, process.listen_address, process.http_address, process.host, event_log_path
    )
    if process.role == "emulator":
        from relaytree.testbed.emulator.process import run_emulator

        run_emulator(state, process)
    elif process.role == "planner":
        from relaytree.controller.process.planner_start import run_planner
        from relaytree.planning.settings import PlannerSettings

        settings = msgspec.convert(process.planner_settings, PlannerSettings)
        run_planner(options, state.get_data_directory(process.name), is_first_start, settings)
    elif process.role == "frontend":
        from relaytree.controller.process.frontend import run_frontend

        run_frontend(options)
    else:
        run_node(options)
