"""The event logs of nodes and planners."""

from pathlib import Path

import msgspec

from relaytree.model.errors import InputError


class Event(msgspec.Struct, frozen=True, gc=False, omit_defaults=True):
    """One line. Each kind of event sets the fields below its name; unknown kinds and fields are ignored."""

    event: str
    time_s: float
    process: str
    # epoch_stored, epoch_saved and epoch_adopted
    epoch: int = 0
    epoch_hash: str = ""
    # epoch_saved: (source, target, reserved_kbps) of the links that changed, or of all links in a snapshot
    links: tuple[tuple[str, str, int], ...] = ()
    leases: tuple[tuple[str, str, float], ...] | None = (
        None  # (source site, target site, leased_kbps); None: unchanged.
    )
    is_snapshot: bool = False
    moved_branch_count: int = 0
    causes: tuple[str, ...] = ()
    # subscription_granted and subscription_closed
    channel: str = ""
    parent: str = ""
    child: str = ""
    subscription: int | str = 0
    # channel_stopped, with `channel`
    final_sequence: int = 0


def read_event_logs(directory: Path) -> dict[str, list[Event]]:
    """Return the events of each process, in the order in which it logged them."""
    decoder = msgspec.json.Decoder(Event)
    events_by_process = {}
    for path in sorted((directory / "events").glob("*.jsonl")):
        try:
            events = decoder.decode_lines(path.read_bytes())
        except msgspec.DecodeError as error:
            raise InputError(f"{path}: {error}") from error
        events_by_process[events[0].process if events else path.stem] = events  # The stem is an encoded name.
    return events_by_process
