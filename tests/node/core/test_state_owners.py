"""One module assigns each part of `Channel`, and each of its other fields."""

import ast
import dataclasses
from collections import defaultdict
from pathlib import Path

import pytest

import relaytree.node
from relaytree.node.core import channel_parts, state

NODE_DIRECTORY = Path(relaytree.node.__file__).parent
MUTATING_METHODS = {"add", "append", "clear", "discard", "extend", "insert", "pop", "remove", "setdefault", "update"}
PART_CLASSES = {
    field.name: field.type
    for field in dataclasses.fields(state.Channel)
    if dataclasses.is_dataclass(field.type) and field.type.__module__ in (state.__name__, channel_parts.__name__)
}
# By the name of the variable or attribute through which the code refers to an instance.
CLASSES = {"channel": state.Channel, **PART_CLASSES}


def find_assigned_attribute(node):
    """Return the attribute that `node` assigns or deletes, or whose container it changes."""
    if isinstance(node, ast.Attribute | ast.Subscript) and not isinstance(node.ctx, ast.Load):
        target = node if isinstance(node, ast.Attribute) else node.value
    elif isinstance(node, ast.Call) and getattr(node.func, "attr", None) in MUTATING_METHODS:
        target = node.func.value
    else:
        return None
    return target if isinstance(target, ast.Attribute) else None


def find_assigned_state(source):
    """Return the names of the parts, and of the other fields of `Channel`, that `source` assigns."""
    names, class_names = set(), {part_class.__name__: name for name, part_class in CLASSES.items()}
    for statement in ast.parse(source).body:
        for attribute in filter(None, map(find_assigned_attribute, ast.walk(statement))):
            name = ast.unparse(attribute.value).rpartition(".")[2]
            name = class_names.get(getattr(statement, "name", None)) if name == "self" else name
            if name in CLASSES and attribute.attr in CLASSES[name].__slots__:
                names.add(attribute.attr if name == "channel" else name)
    return names


def test_one_module_assigns_each_part():
    modules = defaultdict(list)
    for path in sorted(NODE_DIRECTORY.rglob("*.py")):
        for name in find_assigned_state(path.read_text()):
            modules[name].append(path.relative_to(NODE_DIRECTORY).as_posix())
    assert modules.keys() >= PART_CLASSES.keys() >= {"route", "children", "stream"}
    assert {name: paths for name, paths in modules.items() if len(paths) > 1} == {}


@pytest.mark.parametrize(
    ("source", "expected_names"),
    [
        ("upstream.channel.route.active = None", {"route"}),
        ("count, route.parents = 1, ()", {"route"}),
        ("del channel.children.downstreams[target]", {"children"}),
        ("children.queues.append(queue)", {"children"}),
        ("class StreamState:\n def stop(self): self.has_publisher = False", {"stream"}),
        ("channel.route = RouteState()", {"route"}),
        ("queue = channel.children.queues[0]", set()),
    ],
)
def test_assignments_are_found(source, expected_names):
    assert find_assigned_state(source) == expected_names
