"""`relaytree status`."""

from collections import Counter
from datetime import UTC, datetime

import msgspec

from relaytree.cli.admin_client import AdminClient, ConfigDirectory, JsonFlag, LocalStateDirectory
from relaytree.cli.admin_output import print_json, print_records, print_table
from relaytree.controller.admin.problems import Problem, split_problems


def command(
    config_directory: ConfigDirectory = None, state_directory: LocalStateDirectory = None, is_json: JsonFlag = False
) -> None:
    """Show the overall state with its problems, the quorum, the bill and refusals. Exits 1 without a leader."""
    client = AdminClient(config_directory, state_directory)
    status = client.fetch_json("GET", "cluster")
    if is_json:
        print_json(status)
        return
    replica_count, refusals = len(status["replicas"]), status["refused_pair_counts"]
    drained_sites = [f"site:{name}" for name in status["drained_sites"]]
    rows = {
        "state": status["state"],
        "leader": status["leader"],
        "version": status["version"],
        "quorum": f"{status['healthy_replica_count']} of {replica_count} healthy, {status['quorum_count']} required",
        "epoch": f"{status['saved_epoch']} ({status['epoch_hash']})",
        "epoch lag": f"{status['max_epoch_lag']} {_format_counts(status['lagging_nodes'])}",
        "frontends": ", ".join(status["frontends"]) or None,
        "nodes": f"{status['connected_node_count']} of {status['node_count']} connected",
        "lost": ", ".join(status["lost_nodes"] + status["lost_trunks"]) or None,
        "drained": ", ".join(drained_sites + status["drained_nodes"] + status["drained_trunks"]) or None,
        "channels failed over": _format_counts(Counter(status["backup_origin_channels"].values())) or None,
        "bill per month": "{total:,.2f} (origin {origin:,.2f}, trunk {trunk:,.2f}, local {local:,.2f})".format(
            **status["bill"]
        ),
        "watched pairs": status["pair_count"],
        "refused pairs": f"{sum(refusals.values())} {_format_counts(refusals)}",
        "unprotected pairs": status["unprotected_pair_count"],
    }
    if status["leases"]:
        from relaytree.planning.bill import LeaseUse, format_leases  # It loads numpy.

        rows["leases"] = format_leases(msgspec.convert(status["leases"], list[LeaseUse]))
    for planner in client.config.planners:
        if planner.name == status["leader"]:
            rows["dashboard"] = f"{client.config.get_dashboard_url(planner)}?token=ADMIN_TOKEN"
    if loss := status["lost_epochs"]:
        start = f" after {datetime.fromtimestamp(loss['start_time_s'], UTC):%FT%TZ}" if loss["start_time_s"] else ""
        rows["lost epochs"] = f"{loss['first_epoch']} to at least {loss['last_epoch']}, with the changes saved{start}"
    print_table(("", ""), rows.items(), has_header=False)
    print()
    if status["problems"]:
        columns = ("state", "start_time", "viewer_count", "message")
        lines = msgspec.to_builtins(split_problems(msgspec.convert(status["problems"], list[Problem])))
        print_table(columns, [[line[column] for column in columns] for line in lines])
        print()
    print_records(status["replicas"])


def _format_counts(counts: dict[str, int]) -> str:
    return f"({', '.join(f'{name}: {count}' for name, count in counts.items())})" if counts else ""
