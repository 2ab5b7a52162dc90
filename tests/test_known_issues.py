"""The manual lists every expected failure."""

import ast
import re
from pathlib import Path

from tests.virtual_time.test_stored_scenarios import OPEN_ISSUES

ROOT_DIRECTORY = Path(__file__).parents[1]
STORED_SCENARIOS_PATH = ROOT_DIRECTORY / "tests/virtual_time/test_stored_scenarios.py"


def read_xfail_reasons(path):
    if path == STORED_SCENARIOS_PATH:
        return {issue_id for issue_id, _ in OPEN_ISSUES.values()}
    return {
        ast.literal_eval(keyword.value)
        for node in ast.walk(ast.parse(path.read_text()))
        if isinstance(node, ast.Call) and ast.unparse(node.func) == "pytest.mark.xfail"
        for keyword in node.keywords
        if keyword.arg == "reason"
    }


def read_listed_ids(text):
    first_cells = re.findall(r"^\| ([A-Z0-9, ]+) \|", text, re.MULTILINE)
    return {issue_id for cell in first_cells for issue_id in cell.split(", ")}


def test_every_xfail_reason_has_a_row_in_the_manual():
    manual = "".join((ROOT_DIRECTORY / "docs" / name).read_text() for name in ("known-issues.md", "guarantees.md"))
    reasons = {reason for path in ROOT_DIRECTORY.glob("tests/**/test_*.py") for reason in read_xfail_reasons(path)}
    assert reasons
    assert reasons - read_listed_ids(manual) == set()


def test_readme_has_one_line_for_every_known_issue():
    readme = (ROOT_DIRECTORY / "README.md").read_text().partition("## Known issues")[2]
    assert read_listed_ids(readme) == read_listed_ids((ROOT_DIRECTORY / "docs/known-issues.md").read_text())
