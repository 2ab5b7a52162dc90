"""What the publishers sent."""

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
    publications = [Publication(np.empty(0, PUBLISHED_FRAMES.dtype), []) for _ in history.scenario.topology.channels]
    for name, worker in history.workers.items():
        path = PUBLISHED_FRAMES.get_path(history.directory, name)
        if path.exists():
            rows = PUBLISHED_FRAMES.read_rows(path)
            for channel, frames in group_rows(rows, rows["channel"]):
                connections = [each for each in worker.publisher_connections if each.channel == channel]
                publications[channel] = Publication(frames, connections)
    return publications
