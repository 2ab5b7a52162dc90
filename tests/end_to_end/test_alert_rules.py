"""deploy/alerts.yml against the metrics of a running cluster, and in Prometheus's own rule evaluator."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from relaytree.client import Client
from relaytree.controller.admin.problems import ProblemKind
from tests.support.operator import publish_frames
from tests.support.waiting import wait_until

ALERT_RULES_PATH = Path(__file__).parents[2] / "deploy" / "alerts.yml"
SAMPLE_INTERVAL_S, FAULT_TIME_S, DAY_S = 15, 600, 86_400
LEADER, FOLLOWER, EDGE = (f'job="relaytree", instance="{name}"' for name in ("planner-1", "planner-2", "edge-1"))


def name_problem_series(kind: str, labels: str = LEADER) -> str:
    return f'relaytree_planner_problems{{{labels}, kind="{kind}"}}'


def name_delay_series(bound: str) -> str:
    return f'relaytree_frame_delay_seconds_bucket{{{EDGE}, le="{bound}"}}'


INPUT = 'job="relaytree", instance="origin-1", channel="news", role="main"'
ERROR_SERIES = f'relaytree_input_errors_total{{{INPUT}, kind="continuity_errors"}}'
STALL_SERIES = f'relaytree_input_events_total{{{INPUT}, kind="stalls"}}'
FOLLOWER_PLAN_SERIES = [
    *(f'relaytree_planner_pairs{{{FOLLOWER}, state="{state}"}}' for state in ("refused", "unprotected")),
    *(f"relaytree_planner_lost_{kind}{{{FOLLOWER}}}" for kind in ("nodes", "trunks")),
]
# The value of each gauge, and each counter's increase per sample. None is an absent series.
HEALTHY_VALUES = {
    **dict.fromkeys([*FOLLOWER_PLAN_SERIES, ERROR_SERIES, STALL_SERIES], 0),
    **{f"up{{{labels}}}": 1 for labels in (LEADER, FOLLOWER, EDGE)},
    **{name_problem_series(kind, labels): 0 for kind in ProblemKind for labels in (LEADER, FOLLOWER)},
    **{name_delay_series(bound): 1000 for bound in ("0.4", "0.5", "+Inf")},
    f"relaytree_planner_is_leader{{{LEADER}}}": 1,
    f"relaytree_planner_is_leader{{{FOLLOWER}}}": 0,
    f'relaytree_planner_pairs{{{LEADER}, state="watched"}}': 1000,
    f'relaytree_planner_pairs{{{LEADER}, state="refused"}}': 0,
    f'relaytree_planner_pairs{{{LEADER}, state="unprotected"}}': 10,
    f"relaytree_planner_lost_nodes{{{LEADER}}}": 0,
    f"relaytree_planner_lost_trunks{{{LEADER}}}": 0,
    f'relaytree_certificate_expiry_timestamp_seconds{{{EDGE}, use="https"}}': 30 * DAY_S,
    f"relaytree_viewer_gaps_total{{{EDGE}}}": 0,
}


def stop_process(labels: str) -> dict:
    return {name: None for name in HEALTHY_VALUES if labels in name} | {f"up{{{labels}}}": 0}


# The changed values, their duration, and the alerts that fire at its end.
CASES = {
    "replica down for 25 hours": (
        stop_process(FOLLOWER) | {name_problem_series("replica_down"): 1},
        DAY_S + 3600,
        {"ProcessDown", "ReplicaDown"},
    ),
    "restart of a replica": (stop_process(FOLLOWER) | {name_problem_series("replica_down"): 1}, 45, set()),
    "all planners down": (stop_process(LEADER) | stop_process(FOLLOWER), 45, {"NoLeader"}),
    "no publisher": ({name_problem_series("no_publisher"): 1}, 180, {"NoPublisher"}),
    "outdated view of a follower": ({name_problem_series("no_publisher", FOLLOWER): 1}, 180, set()),
    "outdated plan of a follower": (dict.fromkeys(FOLLOWER_PLAN_SERIES, 20), 660, set()),
    "frontend down": ({name_problem_series("frontend_down"): 1}, 180, {"Degraded"}),
    "pairs without video": ({name_problem_series("unserved_pairs"): 1}, 180, {"Degraded"}),
    "stalling publisher": ({name_problem_series("stalled_publishers"): 1}, 180, {"ViewersWithoutVideo"}),
    "lossy source": ({ERROR_SERIES: 1}, 180, {"SourceErrors"}),
    "one burst of loss": ({ERROR_SERIES: 100}, 15, set()),
    "recurring stalls": ({STALL_SERIES: 1}, 240, {"SourceStalls"}),
    "occupied input port": ({name_problem_series("failed_inputs"): 1}, 180, {"Degraded"}),
    "refusal": ({f'relaytree_planner_pairs{{{LEADER}, state="refused"}}': 1}, 60, {"RefusedPairs"}),
    "no protection": ({f'relaytree_planner_pairs{{{LEADER}, state="unprotected"}}': 11}, 660, {"UnprotectedPairs"}),
    "lost trunk": ({f"relaytree_planner_lost_trunks{{{LEADER}}}": 2}, 90, {"LostNodesOrTrunks"}),
    "2% of frames late": ({name_delay_series("0.4"): 980}, 240, {"DelayAboveBound"}),
    "0.5% of frames late": ({name_delay_series("0.4"): 995}, 240, set()),
    "certificate": (
        {f'relaytree_certificate_expiry_timestamp_seconds{{{EDGE}, use="https"}}': 20 * DAY_S},
        30,
        {"CertificateExpiry"},
    ),
    "recurring gaps": ({f"relaytree_viewer_gaps_total{{{EDGE}}}": 1}, 420, {"ViewerGaps"}),
    "gaps of one fault": ({f"relaytree_viewer_gaps_total{{{EDGE}}}": 100}, 30, set()),
}


def format_samples(name: str, phases: list[tuple[int | None, int]]) -> str:
    """Return promtool's notation for consecutive (value, duration_s) phases."""
    is_counter, total, parts = name.partition("{")[0].endswith(("_total", "_bucket")), 0, []
    for value, duration_s in phases:
        sample_count = duration_s // SAMPLE_INTERVAL_S
        if value is None:
            parts.append(f"stale _x{sample_count - 1}")
        elif is_counter:
            parts.append(f"{total + value}+{value}x{sample_count - 1}")
            total += value * sample_count
        else:
            parts.append(f"{value}+0x{sample_count - 1}")
    return " ".join(parts)


@pytest.mark.skipif(shutil.which("promtool") is None, reason="promtool is not installed")
@pytest.mark.parametrize(("changes", "duration_s", "expected_alerts"), CASES.values(), ids=CASES)
def test_alerts_fire_during_a_fault_and_only_then(tmp_path, changes, duration_s, expected_alerts):
    def expect_alerts(time_s: int, names: set[str]) -> dict:
        samples = [{"labels": f'{{alertname="Relaytree{name}"}}', "value": 1} for name in names]
        query = 'group by (alertname) (ALERTS{alertstate="firing"})'
        return {"expr": query, "eval_time": f"{time_s - 1}s", "exp_samples": samples}

    series = []
    for name, value in HEALTHY_VALUES.items():
        phases = [(value, FAULT_TIME_S), (changes.get(name, value), duration_s), (value, FAULT_TIME_S)]
        series.append({"series": name, "values": format_samples(name, phases)})
    heal_time_s = FAULT_TIME_S + duration_s
    queries = [
        expect_alerts(FAULT_TIME_S, set()),
        expect_alerts(heal_time_s, expected_alerts),
        expect_alerts(heal_time_s + 120, set()),
    ]
    test = {"interval": f"{SAMPLE_INTERVAL_S}s", "input_series": series, "promql_expr_test": queries}
    document = {"rule_files": [str(ALERT_RULES_PATH)], "evaluation_interval": test["interval"], "tests": [test]}
    (tmp_path / "test.yml").write_text(json.dumps(document))
    result = subprocess.run(["promtool", "test", "rules", tmp_path / "test.yml"], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def test_every_alert_has_a_case():
    alerts = set(re.findall(r"alert: Relaytree(\w+)", ALERT_RULES_PATH.read_text()))
    assert alerts == set().union(*(expected_alerts for *_, expected_alerts in CASES.values()))


async def test_alert_rules_use_exported_metrics(cluster):
    exported_names = set()
    channel = cluster.topology.channels[0]
    origin = cluster.topology.nodes[channel.origin].name

    async def add_exported_names(name: str) -> bool:
        """Return whether the process has the series of an input."""
        async with cluster.session.get(f"{cluster.urls[name]}/metrics") as response:
            exported_names.update(names := re.findall(r"^relaytree_\w+", await response.text(), re.MULTILINE))
        return "relaytree_input_sending" in names

    async with publish_frames(Client(cluster.tokens["publish"]), cluster.urls[origin], channel.name):
        await wait_until(lambda: add_exported_names(origin), 30)
    for name in ("planner-1", "chicago-001"):
        await add_exported_names(name)
    used_names = set(re.findall(r"relaytree_\w+", ALERT_RULES_PATH.read_text()))
    assert used_names and used_names <= exported_names
