"""The parameters of the built-in scenarios."""

from dataclasses import dataclass

from relaytree.model.scenario import Fault


@dataclass(frozen=True)
class ScenarioParameters:
    metro_count: int = 40
    edge_count: int = 1200
    origin_site_count: int = 8
    origins_per_site: int = 2
    channel_count: int = 3000
    viewer_count: int = 2_500_000
    duration_s: int = 600
    bitrate_scale: float = 1.0
    fps: float | None = None  # None: a mix of the usual frame rates.
    edge_egress_mbps: float = 10_000
    origin_egress_mbps: float = 40_000
    trunk_capacities_mbps: tuple[float, ...] = (10_000, 20_000, 40_000)
    nearest_trunk_count: int | None = None  # None: a trunk between every pair of metros.
    local_price_per_mbps: float = 0.01
    cloud_egress_price_per_mbps: float = 0.50
    zipf_exponent: float = 1.1
    mean_session_duration_s: float = 900
    flash_start_s: float = 120
    flash_ramp_s: float = 90
    flash_initial_viewers: int = 2000
    flash_peak_viewers: int = 300_000
    flash_edge_count: int = 600
    faults: tuple[Fault, ...] = ()


SCENARIO_PARAMETERS = {
    "curlew-24": ScenarioParameters(
        metro_count=4,
        edge_count=24,
        origin_site_count=2,
        origins_per_site=1,
        channel_count=12,
        viewer_count=160,
        duration_s=45,
        bitrate_scale=0.25,
        edge_egress_mbps=200,
        origin_egress_mbps=400,
        trunk_capacities_mbps=(100, 200, 400),
        flash_start_s=5,
        flash_ramp_s=12,
        flash_initial_viewers=4,
        flash_peak_viewers=600,
        flash_edge_count=12,
        faults=(
            Fault(20, "kill", "relay:busiest", 6),
            Fault(28, "kill", "planner:leader", 6),
            Fault(36, "cut", "trunk:dallas/houston", 5),
        ),
    ),
    "curlew-300": ScenarioParameters(
        metro_count=20,
        edge_count=300,
        origin_site_count=4,
        origins_per_site=1,
        channel_count=100,
        viewer_count=6000,
        duration_s=180,
        bitrate_scale=0.45,
        edge_egress_mbps=1000,
        origin_egress_mbps=4000,
        trunk_capacities_mbps=(1000, 2000, 4000),
        flash_start_s=20,
        flash_ramp_s=45,
        flash_initial_viewers=40,
        flash_peak_viewers=6000,
        flash_edge_count=150,
        faults=(
            Fault(75, "kill", "relay:busiest", 10),
            Fault(88, "kill", "planner:leader", 10),
            Fault(100, "pause", "relay:busiest", 5),
            Fault(110, "cut", "trunk:dallas/houston", 10),
            Fault(122, "kill_wipe", "planner:follower", 5),
            Fault(132, "isolate", "planner:leader", 10),
            Fault(146, "kill_rollback", "node:chicago-001", 5),
            Fault(155, "isolate", "site:nashville", 8),
            Fault(166, "pause", "planner:all", 6),
        ),
    ),
    "curlew-1200": ScenarioParameters(
        viewer_count=4000,
        duration_s=75,
        bitrate_scale=0.02,
        fps=5,
        flash_start_s=10,
        flash_ramp_s=30,
        flash_initial_viewers=8,
        flash_peak_viewers=1200,
        faults=(
            Fault(45, "kill", "relay:busiest", 6),
            Fault(55, "kill", "planner:leader", 6),
            Fault(65, "cut", "trunk:dallas/houston", 5),
        ),
    ),
    "curlew": ScenarioParameters(),
    "curlew-10x": ScenarioParameters(
        metro_count=400,
        edge_count=12_000,
        origins_per_site=20,
        channel_count=30_000,
        viewer_count=25_000_000,
        duration_s=60,
        nearest_trunk_count=30,
        flash_start_s=10,
        flash_ramp_s=45,
        flash_initial_viewers=20_000,
        flash_peak_viewers=3_000_000,
        flash_edge_count=6000,
    ),
}
