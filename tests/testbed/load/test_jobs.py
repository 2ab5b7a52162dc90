import numpy as np
import pytest

from relaytree.model.errors import InputError
from relaytree.testbed.builtin_scenarios import load_scenario
from relaytree.testbed.history.manifest import LoadSettings, create_run_directory
from relaytree.testbed.load.jobs import WorkerJob, create_jobs

DURATION_S = 30


@pytest.fixture(scope="module")
def scenario():
    return load_scenario("curlew-24")


def create_jobs_for_nodes(scenario, nodes, settings):
    base_job = WorkerJob(nodes[0].name, "", DURATION_S, settings, "")
    return create_jobs(base_job, scenario, {node.name: f"http://{node.name}" for node in nodes}, "publish", "view")


def test_machines_together_play_each_channel_and_demand_row_once(scenario):
    nodes = scenario.topology.nodes
    jobs = [job for index in range(3) for job in create_jobs_for_nodes(scenario, nodes[index::3], LoadSettings())]

    assert len({job.name for job in jobs}) == len(jobs)
    channels = sorted(publisher.channel_index for job in jobs for publisher in job.publishers)
    assert channels == list(range(len(scenario.topology.channels)))
    rows = [(max(0, each.time_s), each.channel, each.edge, each.viewer_count) for job in jobs for each in job.demand]
    assert sorted(rows) == sorted(scenario.demand[scenario.demand["time_s"] < DURATION_S].tolist())
    for job in jobs:
        times_s = np.array([change.time_s for change in job.demand])
        assert (np.diff(times_s) >= 0).all()
        assert (times_s >= -LoadSettings().warm_up_s).all()


def test_channel_share_removes_publishers_and_viewers_of_the_same_channels(scenario):
    jobs = create_jobs_for_nodes(scenario, scenario.topology.nodes, LoadSettings(channel_share=0.25))
    assert [publisher.channel_index for job in jobs for publisher in job.publishers] == [0, 4, 8]
    assert {change.channel for job in jobs for change in job.demand} == {0, 4, 8}


@pytest.mark.parametrize("share", [0.01, 0.1, 0.3, 0.7, 1.0])
def test_channel_share_selects_that_share(share):
    assert sum(map(LoadSettings(channel_share=share).is_channel_played, range(3000))) == round(3000 * share)


@pytest.mark.parametrize("fields", [{"frame_rate_scale": 0}, {"channel_share": 2}, {"warm_up_s": float("nan")}])
def test_invalid_load_settings_are_input_errors(fields):
    with pytest.raises(InputError, match=next(iter(fields))):
        LoadSettings(**fields)


def test_run_directory_replaces_earlier_run_but_no_other_files(scenario, tmp_path):
    create_run_directory(tmp_path / "run", scenario)
    (tmp_path / "run/events/old.jsonl").touch()
    create_run_directory(tmp_path / "run", scenario)
    assert not (tmp_path / "run/events/old.jsonl").exists()

    (tmp_path / "other/scenario").mkdir(parents=True)
    with pytest.raises(InputError, match="not part of a run"):
        create_run_directory(tmp_path / "other", scenario)
