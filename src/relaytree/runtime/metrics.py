"""Prometheus metrics that are read from the process's state at scrape time, so that the hot path pays nothing."""

from collections.abc import Callable, Iterable, Iterator, Mapping

from prometheus_client import CollectorRegistry, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from relaytree import __version__

METRIC_PREFIX = "relaytree_"

_FamilyType = type[CounterMetricFamily] | type[GaugeMetricFamily]


class Metrics(Collector):
    """The metrics of one process. Names get `METRIC_PREFIX`, and counters also the suffix `_total`."""

    def __init__(self) -> None:
        self._sources: list[Callable[[], Iterable[Metric]]] = []
        self._registry = CollectorRegistry()
        self._registry.register(self)
        ProcessCollector(registry=self._registry)
        self.add_labeled_gauge("build_info", "Always 1.", "version", lambda: {__version__: 1})

    def add_gauge(self, name: str, description: str, get_value: Callable[[], float]) -> None:
        self.add_source(lambda: [GaugeMetricFamily(METRIC_PREFIX + name, description, get_value())])

    def add_counter(self, name: str, description: str, get_value: Callable[[], float]) -> None:
        self.add_source(lambda: [CounterMetricFamily(METRIC_PREFIX + name, description, get_value())])

    def add_labeled_gauge(
        self, name: str, description: str, label: str, get_values: Callable[[], Mapping[str, float]]
    ) -> None:
        """Add one series for each key of `get_values()`. The number of keys must be small and bounded."""
        self.add_source(lambda: [_create_family(GaugeMetricFamily, name, description, label, get_values())])

    def add_labeled_counter(
        self, name: str, description: str, label: str, get_values: Callable[[], Mapping[str, float]]
    ) -> None:
        """Add one series for each key of `get_values()`. The number of keys must be small and bounded."""
        self.add_source(lambda: [_create_family(CounterMetricFamily, name, description, label, get_values())])

    def add_source(self, collect_families: Callable[[], Iterable[Metric]]) -> None:
        """Add metrics that are computed together, from one snapshot. Their names must include the prefix."""
        self._sources.append(collect_families)

    def collect(self) -> Iterator[Metric]:
        for collect_families in self._sources:
            yield from collect_families()

    def render_text(self) -> bytes:
        return generate_latest(self._registry)


def _create_family(
    family_type: _FamilyType, name: str, description: str, label: str, values: Mapping[str, float]
) -> Metric:
    family = family_type(METRIC_PREFIX + name, description, labels=[label])
    for label_value, value in values.items():
        family.add_metric([label_value], value)
    return family
