"""What the publishers sent."""

import math
from collections import defaultdict
from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.model.records import KEYFRAME_FLAG
from relaytree.testbed.history.clients import PublisherConnection
from relaytree.testbed.history.run import RunHistory
from relaytree.testbed.history.tables import BACKUP_FLAG, PUBLISHED_FRAMES, group_rows


class Publication:
    """One channel's frames, indexed by frame number, and the connections that carried them."""

    def __init__(self, frames: NDArray[Any], connections: list[PublisherConnection]) -> None:
        self.send_times_s: NDArray[np.float64] = frames["send_time_s"].copy()
        self.checksums, self.flags = frames["checksum"].copy(), frames["flags"] & KEYFRAME_FLAG
        self.is_backup: NDArray[np.bool_] = (frames["flags"] & BACKUP_FLAG) != 0
        # Counts the frames that went to the same origin.
        self.feed_indexes = np.where(self.is_backup, self.is_backup.cumsum(), (~self.is_backup).cumsum())
        self.connections = connections
        self.connection_indexes = np.zeros(len(frames), np.int64)
        for index, connection in enumerate(connections):
            rows = slice(connection.first_frame_number, None)
            self.connection_indexes[rows][self.is_backup[rows] == connection.is_backup] = index

    def count_frames_between(self, first_number: int, last_number: int) -> int:
        """Return how many frames went to the origin of frame `last_number`, after frame `first_number`."""
        is_backup = self.is_backup[first_number + 1 : last_number + 1]
        return int(np.count_nonzero(is_backup[:-1] == is_backup[-1:]))

    def find_later_send_time_s(self, frame_number: int, offset: int) -> float:
        """Return when the frame `offset` frames after `frame_number` went to the same origin, or infinity."""
        is_backup = self.is_backup[frame_number:]
        times_s = self.send_times_s[frame_number:][is_backup == is_backup[:1]]
        return float(times_s[offset]) if 0 <= offset < len(times_s) else math.inf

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
