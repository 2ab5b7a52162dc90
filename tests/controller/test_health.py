from relaytree.controller.admin.health import DelayWindow


def test_delay_stays_visible_between_the_reports_of_nodes_and_then_expires() -> None:
    window, delays_ms = DelayWindow(), []
    for cumulative_counts in [[100]] * 5 + [[200]] * 7:
        window.add_sample(cumulative_counts)
        delays_ms.append(window.compute_percentile_ms(50))
    assert delays_ms == [2.5] * 11 + [None]
