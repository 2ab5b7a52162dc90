"""The panels of a page, with the geometry that the templates draw. Plot coordinates are SVG user units."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

PLOT_WIDTH, PLOT_HEIGHT = 480, 150
MAP_WIDTH, MAP_HEIGHT = 600, 560
_TICK_COUNT = 4

Point = tuple[float, float]


@dataclass(frozen=True)
class Figure:
    label: str
    value: str
    is_alarming: bool = False


@dataclass(frozen=True)
class Figures:
    figures: Sequence[Figure]


@dataclass(frozen=True)
class Disclosure:
    """A table cell that opens to show `items`. It stays open across updates that keep its `key`."""

    key: str
    summary: str
    items: Sequence[str]


@dataclass(frozen=True)
class Banner:
    """The overall state, which is also the panel's CSS class, above a table of its reasons."""

    state: str
    headers: Sequence[str]
    rows: Sequence[Sequence[object]]


@dataclass(frozen=True)
class Table:
    title: str
    headers: Sequence[str]
    rows: Sequence[Sequence[object]]
    is_wide: bool = False


@dataclass(frozen=True)
class BarChart:
    """One stacked bar per row. Each row has a label, one value for each of `names`, and a note."""

    title: str
    names: Sequence[str]
    rows: Sequence[tuple[str, Sequence[float], str]]

    def get_width_percent(self, value: float) -> float:
        return 100 * value / (max(sum(values) for _, values, _ in self.rows) or 1)


@dataclass(frozen=True)
class LineChart:
    """Series over time. None interrupts a line; `markers` are labelled times, such as faults."""

    title: str
    times_s: Sequence[float]
    series: dict[str, Sequence[float | None]]
    markers: Sequence[tuple[float, str]] = ()

    def get_x(self, time_s: float) -> float:
        return PLOT_WIDTH * (time_s - self.times_s[0]) / ((self.times_s[-1] - self.times_s[0]) or 1)

    def get_time_ticks(self) -> list[tuple[float, float]]:
        first_s, last_s = self.times_s[0], self.times_s[-1]
        step_s = _compute_tick_step(last_s - first_s)
        indexes = range(math.ceil(first_s / step_s), math.floor(last_s / step_s) + 1)
        return [(self.get_x(index * step_s), index * step_s) for index in indexes]

    def get_value_ticks(self) -> list[tuple[float, float]]:
        top = self._get_top_value()
        return [
            (PLOT_HEIGHT * (1 - index / _TICK_COUNT), top * index / _TICK_COUNT) for index in range(_TICK_COUNT + 1)
        ]

    def format_path(self, name: str) -> str:
        """Return the SVG path data of one series."""
        top, commands, command = self._get_top_value(), [], "M"
        for time_s, value in zip(self.times_s, self.series[name], strict=True):
            if value is not None:
                commands.append(f"{command}{self.get_x(time_s):.1f} {PLOT_HEIGHT * (1 - value / top):.1f}")
            command = "M" if value is None else "L"
        return "".join(commands)

    def _get_top_value(self) -> float:
        largest = max((value or 0 for values in self.series.values() for value in values), default=0)
        return _TICK_COUNT * _compute_tick_step(largest)


@dataclass(frozen=True)
class MapSite:
    name: str
    position: Point
    viewer_count: int
    is_origin: bool
    lost_node_count: int
    is_selected: bool = False


@dataclass(frozen=True)
class SiteMap:
    title: str
    sites: Sequence[MapSite]
    reserved_trunks: Sequence[Sequence[int]]  # Each trunk is a pair of indexes of `sites`.
    tree_trunks: Sequence[Sequence[int]]
    lost_trunks: Sequence[Sequence[int]]

    def get_radius(self, site: MapSite) -> float:
        return 3 + 7 * math.sqrt(site.viewer_count / max(1, *(other.viewer_count for other in self.sites)))


Panel = Banner | Figures | Table | BarChart | LineChart | SiteMap


def project_coordinates(coordinates: Sequence[tuple[float | None, float | None]]) -> list[Point]:
    """Fit (latitude, longitude) pairs into the map. If any is missing, all sites are placed on a circle."""
    known = [
        (latitude, longitude) for latitude, longitude in coordinates if latitude is not None and longitude is not None
    ]
    if len(known) == len(coordinates):
        aspect = math.cos(math.radians(sum(latitude for latitude, _ in known) / len(known)))
        points = [(longitude * aspect, -latitude) for latitude, longitude in known]
    else:
        angles = [math.tau * index / len(coordinates) for index in range(len(coordinates))]
        points = [(math.cos(angle), math.sin(angle)) for angle in angles]
    (left, right), (top, bottom) = ((min(axis), max(axis)) for axis in zip(*points, strict=True))
    scale = min(MAP_WIDTH / (right - left or 1), MAP_HEIGHT / (bottom - top or 1))
    center_x, center_y = (left + right) / 2, (top + bottom) / 2
    return [(MAP_WIDTH / 2 + (x - center_x) * scale, MAP_HEIGHT / 2 + (y - center_y) * scale) for x, y in points]


def format_number(value: object) -> str:
    """Format a table cell or a figure: three significant digits for a small float, and a dash for None."""
    if isinstance(value, int | float):
        return f"{value:,.0f}" if abs(value) >= 100 else f"{value:.3g}"
    return "-" if value is None else str(value)


def _compute_tick_step(span: float) -> float:
    """Return the smallest round step of which `_TICK_COUNT` cover `span`."""
    step = (span or _TICK_COUNT) / _TICK_COUNT
    power = 10.0 ** math.floor(math.log10(step))
    return next(power * factor for factor in (1, 1.5, 2, 2.5, 5, 10) if power * factor >= step * (1 - 1e-9))
