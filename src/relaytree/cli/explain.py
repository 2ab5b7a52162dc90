"""`relaytree explain`."""

from relaytree.cli.admin_client import AdminClient, ConfigDirectory, JsonFlag, LocalStateDirectory
from relaytree.cli.admin_output import print_json, print_records


def command(
    channel: str,
    edge: str,
    config_directory: ConfigDirectory = None,
    state_directory: LocalStateDirectory = None,
    is_json: JsonFlag = False,
) -> None:
    """Show a channel's path to an edge with delay and cost per hop, or the resource that refuses it."""
    client = AdminClient(config_directory, state_directory)
    result = client.fetch_json("GET", "explanation", query={"channel": channel, "edge": edge})
    if is_json:
        print_json(result)
        return
    print(f"{channel} at {edge} in epoch {result['epoch']}: {result['viewer_count']} viewers")
    if result["no_video_reason"] and not result["refusal"]:
        print(f"No video: {result['no_video_reason']}.")
    elif not result["has_publisher"]:
        print(f"The channel has no publisher at its origin {result['origin']}.")
    elif result["late_delay_ms"]:
        print(f"Late: frames arrive after {result['late_delay_ms']} ms.")
    if result["is_estimate"]:
        print("The pair is not served now. The planner would answer a first viewer like this:")
    if refusal := result["refusal"]:
        print(f"Refused ({refusal['reason']}): {refusal['message']}")
    if result["path"]:
        print(f"\nPath: {result['delay_ms']:.1f} ms of {result['delay_bound_ms']:g} ms")
        print_records(result["path"])
        print("\nBackup path:" if result["backup_path"] else "\nNo backup path is reserved.")
        print_records(result["backup_path"])
