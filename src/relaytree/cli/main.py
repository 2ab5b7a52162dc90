"""The entry point. It imports only the invoked command's module, so that most commands load neither numpy nor numba."""

import importlib
import sys
from collections.abc import Collection
from typing import Annotated

import typer

from relaytree import __version__
from relaytree.cli.kernel_cache import select_kernel_cache
from relaytree.model.errors import exit_on_error

# The list of `relaytree --help`, by heading. Module relaytree.cli.NAME defines `command`: a function, or a typer.Typer
# for a group of subcommands.
COMMAND_SUMMARIES = {
    "Test on one machine": {
        "demo": "Run a small cluster through a flash crowd and three faults.",
        "run": "Play a scenario on a local cluster and check every promise.",
        "search": "Play random networks and faults on virtual time, and keep those that fail.",
        "verify": "Check a recorded run again.",
        "cluster": "Start or stop a local cluster without load.",
        "load": "Play and record publishers and viewers on a running cluster.",
    },
    "Plan without a cluster": {
        "generate": "Write a built-in scenario as CSV files.",
        "plan": "Compute the trees, links and bill for the demand at time 0.",
        "simulate": "Play all the demand in virtual time.",
        "compare": "Show the bill beside other policies.",
        "order": "Write the commitments that serve and protect given days.",
    },
    "Deploy": {
        "init": "Create a cluster's identity, tokens and certificates.",
        "compile": "Compile after an installation, so that a first start is quick.",
        "planner": "Run one planner replica.",
        "frontend": "Run one frontend, which connects nodes to the planners.",
        "node": "Run one origin or edge.",
    },
    "Operate": {
        "status": "Show the leader, quorum, bill and refusals.",
        "timeline": "Show past problems and changes by time, channel, metro or node.",
        "channels": "Show each channel's inputs, with their bitrates and errors.",
        "explain": "Show a channel's path to an edge, or why it is refused.",
        "drain": "Move all transit traffic off a node, site or trunk.",
        "undrain": "End a drain.",
        "apply": "Change sites, nodes, trunks, prices and channels.",
        "event": "Reserve capacity for an expected audience.",
        "bill": "Show a month's bill by link, trunk, channel or interval.",
        "export": "Write the live topology and demand as a scenario.",
        "backup": "Copy the saved epochs to a file.",
        "restore": "Write a backup to a planner's disk.",
        "replace": "Move a planner replica to a new address.",
        "token": "Issue signed tokens; rotate tokens and signing keys.",
        "renew": "Issue new certificates.",
    },
}


def _print_version(is_requested: bool) -> None:
    if is_requested:
        print(f"relaytree {__version__}")
        raise typer.Exit


def _declare_global_options(
    _version: Annotated[bool, typer.Option("--version", callback=_print_version, help="Show the version.")] = False,
) -> None:
    """Carry live channels over cheap, delay-bounded relay trees."""


def create_application(loaded_names: Collection[str]) -> typer.Typer:
    """Return an application that lists every command, and can run those of `loaded_names`."""
    application = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)
    application.callback()(_declare_global_options)
    for heading, summaries in COMMAND_SUMMARIES.items():
        for name, summary in summaries.items():
            command = importlib.import_module(f"relaytree.cli.{name}").command if name in loaded_names else lambda: None
            if isinstance(command, typer.Typer):
                application.add_typer(command, name=name, short_help=summary, rich_help_panel=heading)
            else:
                application.command(name, short_help=summary, rich_help_panel=heading)(command)
    return application


def main() -> None:
    select_kernel_cache()
    positional_arguments = [argument for argument in sys.argv[1:] if not argument.startswith("-")]
    with exit_on_error():
        create_application(positional_arguments[:1])(prog_name="relaytree")
