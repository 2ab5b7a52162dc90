"""The interpreter into which `relaytree node` executes. Its one argument is the `ProcessOptions` as JSON."""

import sys
from pathlib import Path

import msgspec

from relaytree.model.errors import exit_on_error
from relaytree.node.process import run_node
from relaytree.runtime.config import ProcessOptions

if __name__ == "__main__":
    with exit_on_error():
        run_node(msgspec.json.decode(sys.argv[1], type=ProcessOptions, dec_hook=lambda _type, path: Path(path)))
