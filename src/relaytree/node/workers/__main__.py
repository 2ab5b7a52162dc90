"""A viewer worker's process."""

from relaytree.node.workers.child_process import run_child
from relaytree.node.workers.messages import CommandBatch
from relaytree.node.workers.worker import Worker

if __name__ == "__main__":
    run_child(CommandBatch, lambda *arguments: Worker(*arguments).apply_commands)
