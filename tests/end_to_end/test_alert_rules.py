import re
from pathlib import Path

ALERT_RULES_PATH = Path(__file__).parents[2] / "deploy" / "alerts.yml"


async def test_alert_rules_use_exported_metrics(cluster):
    exported_names = set()
    for name in ("planner-1", "chicago-001"):
        async with cluster.session.get(f"{cluster.urls[name]}/metrics") as response:
            exported_names.update(re.findall(r"^relaytree_\w+", await response.text(), re.MULTILINE))
    used_names = set(re.findall(r"relaytree_\w+", ALERT_RULES_PATH.read_text()))
    assert used_names and used_names <= exported_names
