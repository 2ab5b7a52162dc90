"""The interpreter into which `relaytree node` executes. Its one argument is the `ProcessOptions` as JSON."""

import gc
import os
import sys
from pathlib import Path

import msgspec
import structlog

from relaytree.model.errors import exit_on_error
from relaytree.runtime.config import ProcessOptions
from relaytree.runtime.logs import configure_logging, flush_logs


def _log_compilation() -> None:
    structlog.get_logger().warning("node_compiling", hint="run `relaytree compile node` after an installation")
    flush_logs()


def main() -> None:
    gc.disable()  # The imports leave little garbage, and their collections would delay a restart by 0.2 s.
    options = msgspec.json.decode(sys.argv[1], type=ProcessOptions, dec_hook=lambda _type, path: Path(path))
    configure_logging(options.name)
    # A node uses no linear algebra. numpy would start a thread for each CPU, and numba would import scipy for 0.2 s.
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    sys.modules["scipy"] = None  # type: ignore[assignment]
    from relaytree.jit.cache_misses import report_first_compilation

    with report_first_compilation(_log_compilation):
        from relaytree.node.process import run_node
    gc.freeze()
    gc.enable()
    run_node(options)


if __name__ == "__main__":
    with exit_on_error():
        main()
