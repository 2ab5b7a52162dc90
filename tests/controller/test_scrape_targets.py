"""The addresses at which Prometheus scrapes the nodes."""

from relaytree.controller.admin.scrape_targets import list_targets
from relaytree.model.topology import Node, Site, Topology
from relaytree.runtime.config import ClusterConfig


def test_targets_follow_http_url_or_else_the_default_port_and_omit_removed_nodes():
    nodes = (
        Node("origin", 0, "origin", 100, "[2001:db8::1]:9000"),
        Node("proxied", 0, "edge", 100, "10.0.0.2:9000", http_url="http://video.example/edge-2/"),
        Node("removed", 0, "edge", 100, "10.0.0.3:9000", is_removed=True),
    )
    config = ClusterConfig("cluster", [], [], {}, http_tls=True)
    urls = [
        f"{group['labels']['__scheme__']}://{group['targets'][0]}{group['labels']['__metrics_path__']}"
        for group in list_targets(config, Topology((Site("east", 0.5, 0.1),), nodes, (), ()))
    ]
    assert urls == ["https://[2001:db8::1]:8080/metrics", "http://video.example/edge-2/metrics"]


def test_mistyped_url_that_an_earlier_release_saved_hides_no_other_target():
    nodes = (Node("edge", 0, "edge", 100, "10.0.0.2:9000", http_url="https://[2001:db8:::1]:8080"),)
    (group,) = list_targets(ClusterConfig("cluster", [], [], {}), Topology((Site("east", 0.5, 0.1),), nodes, (), ()))
    assert group["targets"] == ["[2001:db8:::1]:8080"]
