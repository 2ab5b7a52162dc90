"""Lengthens the detector's timeouts for busy nodes, and after verdicts that a quick return has disproved. Sans-I/O."""

from relaytree.controller.timing import QUICK_RETURN_DURATION_S, TIMEOUT_SCALE_HALF_LIFE_S

# A quick return multiplies a scale by this; its excess over 1 then decays.
TIMEOUT_SCALE_FACTOR = 1.4
# For a node that has itself returned quickly. A wrong verdict ends the streams of its viewers.
MAX_NODE_SCALE = 8.0
# For trunks and all other nodes. A verdict at this scale still leaves time for the repair.
MAX_TIMELY_SCALE = 2.0
_MIN_RETAINED_SCALE = 1.05

SitePair = tuple[int, int]
Resource = int | SitePair  # A node or a trunk.


class TimeoutScales:
    """Each resource has its own scale. The shared one grows only with the number of different nodes that return."""

    def __init__(self) -> None:
        self.shared_scale = 1.0
        self._scales: dict[Resource, float] = {}
        self._decay_time_s = 0.0
        self._recent_verdicts: list[tuple[float, set[Resource]]] = []  # With the latest time of a quick return.

    def get_scale(self, *resources: Resource) -> float:
        return max([self.shared_scale, *(self._scales.get(resource, 1.0) for resource in resources)])

    def has_long_timeouts(self, node: int) -> bool:
        """Return whether a verdict that waits for a probe of `node` can be too late for the repair."""
        return self.get_scale(node) > MAX_TIMELY_SCALE

    def raise_scale(self, node: int, scale: float) -> None:
        self._scales[node] = max(self._scales.get(node, 1.0), min(scale, MAX_NODE_SCALE))

    def record_verdict(self, resources: set[Resource], now_s: float) -> None:
        """Record the resources of one verdict that rests on a timeout."""
        self._recent_verdicts.append((now_s + QUICK_RETURN_DURATION_S * self.get_scale(*resources), resources))

    def record_return(self, resource: Resource, now_s: float) -> None:
        verdicts = [verdict for verdict in self._recent_verdicts if verdict[0] > now_s]
        self._recent_verdicts = [verdict for verdict in verdicts if resource not in verdict[1]]
        resources = {each for _, resources in verdicts if resource in resources for each in resources}
        is_new_node = isinstance(resource, int) and resource in resources and resource not in self._scales
        for each in resources:
            max_scale = MAX_NODE_SCALE if isinstance(each, int) else MAX_TIMELY_SCALE
            self._scales[each] = min(self.get_scale(each) * TIMEOUT_SCALE_FACTOR, max_scale)
        if is_new_node:
            self.shared_scale = min(self.shared_scale * TIMEOUT_SCALE_FACTOR, MAX_TIMELY_SCALE)

    def decay_scales(self, now_s: float) -> None:
        decay = 0.5 ** ((now_s - self._decay_time_s) / TIMEOUT_SCALE_HALF_LIFE_S)
        self.shared_scale, self._decay_time_s = 1 + (self.shared_scale - 1) * decay, now_s
        self._scales = {
            resource: 1 + (scale - 1) * decay for resource, scale in self._scales.items() if scale > _MIN_RETAINED_SCALE
        }
