"""Panels as HTML. The templates escape every value, so names stay text."""

from collections.abc import Sequence

import jinja2

from relaytree.pages import panels
from relaytree.pages.panels import Panel

_environment = jinja2.Environment(
    loader=jinja2.PackageLoader("relaytree.pages"),
    autoescape=True,
    undefined=jinja2.StrictUndefined,
    trim_blocks=True,
    lstrip_blocks=True,
)
_environment.filters["number"] = panels.format_number
_environment.globals["geometry"] = panels


def render_template(name: str, **values: object) -> str:
    return _environment.get_template(name).render(values)


def render_report(title: str, page_panels: Sequence[Panel]) -> str:
    return render_template("page.html", title=title, panels=page_panels)
