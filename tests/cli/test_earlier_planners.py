"""During an upgrade, the operator commands get the answers of 37c27de's planners, which lack later fields."""

import msgspec
import pytest
import typer
from msgspec.structs import replace

from relaytree.cli import apply, event, explain, status
from relaytree.cli.admin_client import AdminClient
from relaytree.runtime.config import Endpoint
from relaytree.runtime.identity import create_cluster_directory
from tests.support.planning import create_topology, create_trunk

BASE_TOPOLOGY = create_topology([1], [create_trunk(0, 1)])
NODES = tuple(replace(node, address=f"{node.name}:1", http_url=f"http://{node.name}:2") for node in BASE_TOPOLOGY.nodes)
TOPOLOGY = replace(BASE_TOPOLOGY, nodes=NODES)
BILL = {"total": 6.0, "origin": 1.0, "trunk": 2.0, "local": 3.0}
PREVIEW = {name: {"bill": BILL, "refused_pair_count": 0, "unprotected_pair_count": 0} for name in ("before", "after")}


@pytest.fixture
def answer(tmp_path, monkeypatch):
    create_cluster_directory(tmp_path, TOPOLOGY, [Endpoint("planner-1", "", "127.0.0.1:1", "127.0.0.1:2")], [])
    document = {}
    monkeypatch.setattr(AdminClient, "call_leader", lambda *_, **__: msgspec.json.encode(document))
    return document


def test_status_without_problems_has_an_unknown_state(answer, tmp_path, capsys):
    answer |= {"leader": "planner-1", "saved_epoch": 7, "epoch_hash": "ab", "bill": BILL, "max_epoch_lag": 0}
    answer |= {
        name: [] for name in ("replicas", "frontends", "lost_nodes", "lost_trunks", "drained_nodes", "drained_trunks")
    }
    answer |= {
        f"{name}_count": 1
        for name in ("healthy_replica", "quorum", "node", "connected_node", "pair", "unprotected_pair")
    }
    answer |= {"lagging_nodes": {}, "refused_pair_counts": {}}
    status.command(tmp_path)
    assert capsys.readouterr().out.split()[:4] == ["state", "unknown", "leader", "planner-1"]


def test_explanation_claims_nothing_about_the_publisher(answer, tmp_path, capsys):
    answer |= {"epoch": 7, "viewer_count": 2, "is_estimate": False, "refusal": None, "path": []}
    explain.command("news", "edge", tmp_path)
    assert capsys.readouterr().out == "news at edge in epoch 7: 2 viewers\n"


def test_saved_event_is_confirmed(answer, tmp_path, capsys):
    answer |= {"epoch": 7, "event": {"edge_count": 1}, "preview": PREVIEW, "refusals": {}, "is_feasible": True}
    with pytest.raises(typer.Exit) as result:
        event.add_event("final", "news", 5, "now", 60, config_directory=tmp_path)
    assert result.value.exit_code == 0 and "Saved as epoch 7." in capsys.readouterr().out


def test_saved_topology_is_confirmed(answer, tmp_path, capsys, monkeypatch):
    answer |= {"epoch": 7, "changes": [{"kind": "trunk"}], "preview": PREVIEW, "topology": TOPOLOGY}
    monkeypatch.setattr(apply, "read_topology", lambda _: TOPOLOGY)
    with pytest.raises(typer.Exit) as result:
        apply.command(tmp_path, config_directory=tmp_path)
    assert result.value.exit_code == 0 and "Saved as epoch 7." in capsys.readouterr().out
