"""What the publishers sent."""

from collections import defaultdict
from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.testbed.history.clients import PublisherConnection
from relaytree.testbed.history.run import RunHistory
from relaytree.testbed.history.tables import PUBLISHED_FRAMES, group_rows


class Publication:
    """One channel's frames, indexed by frame number, and the connections that carried them."""

    def __init__(self, frames: NDArray[Any], connections: list[PublisherConnection]) -> None:
        self.send_times_s: NDArray[np.float64] = frames["send_time_s"].copy()
        self.checksums, self.flags = frames["checksum"].copy(), frames["flags"].copy()
        self.connections = connections
        self.first_frame_numbers = np.array([connection.first_frame_number for connection in connections], np.int64)

    def count_frames(self, first_times_s: Any, last_times_s: Any) -> Any:
        """Return the number of frames that were sent in an interval, or in each of an array of intervals."""
        return self.send_times_s.searchsorted(last_times_s, "right") - self.send_times_s.searchsorted(first_times_s)

    def is_connected_throughout(self, first_time_s: float, last_time_s: float) -> bool:
        return any(each.start_time_s <= first_time_s and last_time_s <= each.end_time_s for each in self.connections)


def read_publications(history: RunHistory) -> list[Publication]:
    """Return a publication for each channel of the topology; it is empty if nothing was recorded."""
    frames: dict[int, NDArray[Any]] = defaultdict(lambda: np.empty(0, PUBLISHED_FRAMES.dtype))
    for path in PUBLISHED_FRAMES.list_paths(history.directory):
        rows = PUBLISHED_FRAMES.read_rows(path)
        frames.update(group_rows(rows, rows["channel"]))
    connections = defaultdict(list)
    for worker in history.workers.values():
        for connection in worker.publisher_connections:
            connections[connection.channel].append(connection)
    return [Publication(frames[index], connections[index]) for index in range(len(history.scenario.topology.channels))]
