import pytest

from relaytree.pages import panels
from relaytree.pages.panels import BarChart, Disclosure, Figure, Figures, LineChart, MapSite, SiteMap, Table
from relaytree.pages.rendering import render_report

MARKUP = '"><script>alert(1)</script>'


def test_names_stay_text_in_every_panel():
    page = render_report(
        MARKUP,
        [
            Figures([Figure(MARKUP, MARKUP)]),
            Table(MARKUP, [MARKUP], [[MARKUP], [Disclosure(MARKUP, MARKUP, [MARKUP])]]),
            BarChart(MARKUP, [MARKUP], [(MARKUP, [1], MARKUP)]),
            LineChart(MARKUP, [0, 1], {MARKUP: [1, 2]}, [(0.5, MARKUP)]),
            SiteMap(MARKUP, [MapSite(MARKUP, (0, 0), 1, True, 0)], [], [], []),
        ],
    )
    assert "<script" not in page
    assert page.count("&lt;script&gt;") == 24


def test_line_is_scaled_to_a_round_top_and_interrupted_by_none():
    chart = LineChart("delay", [0, 1, 2, 4], {"p99": [0, 200, None, 390]})
    assert [value for _, value in chart.get_value_ticks()] == [0, 100, 200, 300, 400]
    assert chart.format_path("p99") == "M0.0 150.0L120.0 75.0M480.0 3.8"


def test_panels_without_data_render():
    empty_panels = [
        LineChart("a", [], {"x": []}),
        LineChart("b", [0], {"x": [None]}),
        BarChart("c", ["x"], [("y", [0], "")]),
    ]
    assert render_report("empty", empty_panels).count("<section") == 3


@pytest.mark.parametrize("coordinates", [[(41.9, -87.6), (25.8, -80.2)], [(41.9, -87.6), (None, None)], [(0, 0)]])
def test_sites_get_distinct_positions_inside_the_map(coordinates):
    positions = panels.project_coordinates(coordinates)
    assert len(set(positions)) == len(coordinates)
    assert all(-1e-6 <= x <= panels.MAP_WIDTH + 1e-6 and -1e-6 <= y <= panels.MAP_HEIGHT + 1e-6 for x, y in positions)
