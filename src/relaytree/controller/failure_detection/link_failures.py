"""Finds the *dead* links between sites: the target's probes fail, although the source and the trunk work. Sans-I/O."""

from collections.abc import Mapping, Sequence

# A starved machine fails a probe too, but rarely receives nothing on the link throughout two probe rounds.
MIN_FAILURE_COUNT = 2


class LinkFailures:
    def __init__(self) -> None:
        self._failure_counts: dict[tuple[int, int], int] = {}  # In consecutive probe rounds, by (source, target).

    @property
    def dead_links(self) -> frozenset[tuple[int, int]]:
        return frozenset(link for link, count in self._failure_counts.items() if count >= MIN_FAILURE_COUNT)

    def record_result(self, source: int, target: int, has_only_link_failed: bool) -> None:
        count = self._failure_counts.pop((source, target), 0)
        if has_only_link_failed or count >= MIN_FAILURE_COUNT:
            self._failure_counts[source, target] = count + has_only_link_failed

    def retain_suspected_links(self, suspicions: Mapping[int, Sequence[int]]) -> None:
        """`suspicions` are sources by target."""
        counts = self._failure_counts
        self._failure_counts = {link: count for link, count in counts.items() if link[0] in suspicions.get(link[1], ())}
