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


def test_every_xfail_reason_has_a_row_in_the_manual():
    manual = "".join((ROOT_DIRECTORY / "docs" / name).read_text() for name in ("known-issues.md", "guarantees.md"))
    first_cells = re.findall(r"^\| ([A-Z0-9, ]+) \|", manual, re.MULTILINE)
    listed_ids = {issue_id for cell in first_cells for issue_id in cell.split(", ")}
    reasons = {reason for path in ROOT_DIRECTORY.glob("tests/**/test_*.py") for reason in read_xfail_reasons(path)}
    assert reasons
    assert reasons - listed_ids == set()
