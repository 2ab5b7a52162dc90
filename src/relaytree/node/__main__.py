"""The interpreter into which `relaytree node` executes. Its one argument is the `ProcessOptions` as JSON."""

import os
import sys
from pathlib import Path

import msgspec

from relaytree.model.errors import exit_on_error
from relaytree.runtime.config import ProcessOptions

if __name__ == "__main__":
    # A node uses no linear algebra. numpy would start a thread for each CPU, and numba would import scipy for 0.2 s.
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    sys.modules["scipy"] = None  # type: ignore[assignment]
    from relaytree.node.process import run_node

    with exit_on_error():
        run_node(msgspec.json.decode(sys.argv[1], type=ProcessOptions, dec_hook=lambda _type, path: Path(path)))
