"""A viewer worker's process."""

import os

from relaytree.node.io.child_process import run_child
from relaytree.node.workers.messages import CommandBatch
from relaytree.node.workers.worker import Worker

if __name__ == "__main__":
    os.nice(5)  # A burst of handshakes must not keep the relay process's threads from their CPUs.
    run_child(CommandBatch, lambda *arguments: Worker(*arguments).apply_commands)
