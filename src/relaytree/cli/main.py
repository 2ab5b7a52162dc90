"""The entry point. It imports only the invoked command's module, so that a node never loads numpy or numba."""

import importlib
import sys

import typer

from relaytree.model.errors import exit_on_error

# Module relaytree.cli.NAME defines `command`: a function, or a typer.Typer for a group of subcommands.
COMMAND_NAMES = (
    *("demo", "run", "verify", "cluster", "load"),
    *("generate", "plan", "simulate", "compare"),
    *("init", "planner", "frontend", "node"),
    *("status", "explain", "drain", "undrain", "apply", "event", "bill", "export", "backup", "restore", "replace"),
)


def create_application(command_names: tuple[str, ...]) -> typer.Typer:
    application = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)
    application.callback(help="Carry live channels over cheap, delay-bounded relay trees.")(lambda: None)
    for name in command_names:
        command = importlib.import_module(f"relaytree.cli.{name}").command
        if isinstance(command, typer.Typer):
            application.add_typer(command, name=name)
        else:
            application.command(name)(command)
    return application


def main() -> None:
    invoked_names = tuple(name for name in sys.argv[1:2] if name in COMMAND_NAMES)
    with exit_on_error():
        create_application(invoked_names or COMMAND_NAMES)(prog_name="relaytree")
