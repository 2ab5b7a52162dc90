# Example Prometheus alert rules. Scrape /metrics of every planner, frontend and node under job="relaytree".
groups:
  - name: relaytree
    rules:
      - alert: RelaytreeProcessDown
        expr: up{job="relaytree"} == 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} does not answer."}
      - alert: RelaytreeNoLeader
        expr: (max(relaytree_planner_is_leader) or vector(0)) == 0
        for: 15s
        labels: {severity: page}
        annotations: {summary: "No planner leads. Running nodes keep serving, but repair only within their reservations."}
      - alert: RelaytreeReplicaDown
        expr: max(relaytree_planner_problems{kind="replica_down"}) > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "A planner is down. Restart no other planner until it is back."}
      - alert: RelaytreeNoPublisher
        expr: max(relaytree_planner_problems{kind="no_publisher"} and on (instance) relaytree_planner_is_leader == 1) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "{{ $value }} watched channels have no publisher; relaytree status names them."}
      - alert: RelaytreeViewersWithoutVideo
        expr: >-
          max by (kind) (relaytree_planner_problems{kind=~"lost_sites|stalled_publishers|refused_requests|unreachable_edges"}
          and on (instance) relaytree_planner_is_leader == 1) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "The leader reports {{ $labels.kind }}; see relaytree status."}
      - alert: RelaytreeDegraded
        expr: >-
          max by (kind) (relaytree_planner_problems{kind=~"no_nodes|disconnected_nodes|partitioned_nodes|overloaded_nodes|frontend_down|unreleased_capacity|unserved_pairs|full_edges|failed_inputs"}
          and on (instance) relaytree_planner_is_leader == 1) > 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "The leader reports {{ $labels.kind }}; see relaytree status."}
      - alert: RelaytreeSourceErrors
        expr: sum by (instance, channel, role) (increase(relaytree_input_errors_total[1m])) > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "The source of {{ $labels.channel }} at {{ $labels.instance }} keeps having errors; see relaytree channels."}
      - alert: RelaytreeSourceStalls
        expr: increase(relaytree_input_events_total{kind="stalls"}[2m]) > 0
        for: 3m
        labels: {severity: ticket}
        annotations: {summary: "The source of {{ $labels.channel }} at {{ $labels.instance }} keeps stalling."}
      - alert: RelaytreeRefusedPairs
        expr: max(relaytree_planner_pairs{state="refused"} and on (instance) relaytree_planner_is_leader == 1) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "{{ $value }} (channel, edge) pairs are refused; see relaytree explain."}
      - alert: RelaytreeUnprotectedPairs
        expr: >-
          max(relaytree_planner_pairs{state="unprotected"} and on (instance) relaytree_planner_is_leader == 1)
          > 0.01 * max(relaytree_planner_pairs{state="watched"} and on (instance) relaytree_planner_is_leader == 1)
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Over 1% of pairs would lose frames if one edge failed."}
      - alert: RelaytreeLostNodesOrTrunks
        expr: max(relaytree_planner_lost_nodes + relaytree_planner_lost_trunks and on (instance) relaytree_planner_is_leader == 1) > 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "The plan avoids lost nodes or trunks; see relaytree status."}
      - alert: RelaytreeDelayAboveBound
        expr: histogram_quantile(0.99, rate(relaytree_frame_delay_seconds_bucket[1m])) > 0.4
        for: 2m
        labels: {severity: page}
        annotations: {summary: "The p99 delay at {{ $labels.instance }} exceeds 400 ms, or its clock is wrong."}
      - alert: RelaytreeCertificateExpiry
        expr: relaytree_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {severity: ticket}
        annotations: {summary: "The {{ $labels.use }} certificate of {{ $labels.instance }} ends within 21 days."}
      - alert: RelaytreeViewerGaps
        expr: sum(rate(relaytree_viewer_gaps_total[1m])) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Viewers keep receiving gap markers."}
