# promtool test rules packaging/prometheus/alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: the loss of one replica is named while no deadline is missed
    interval: 15s
    input_series:
      - { series: 'quorumloop_replica_absent_loops{node="actuator0",replica="replica1"}', values: 0x8 }
      - { series: 'quorumloop_replica_absent_loops{node="actuator0",replica="replica2"}', values: 0x3 200x4 }
      - { series: 'quorumloop_applied_periods_total{node="actuator0"}', values: 0+1500000x8 }
      - { series: 'quorumloop_missed_periods_total{node="actuator0"}', values: 0x6 9000 90000 }
    alert_rule_test:
      - { eval_time: 45s, alertname: QuorumloopRedundancyLost }
      - eval_time: 60s
        alertname: QuorumloopRedundancyLost
        exp_alerts:
          - exp_labels: { replica: replica2, severity: critical }
            exp_annotations: { summary: replica2 is not voting on 200 loops. One more fault stops them. }
      - { eval_time: 90s, alertname: QuorumloopDeadlinesMissed }
      - eval_time: 120s
        alertname: QuorumloopDeadlinesMissed
        exp_alerts:
          - exp_labels: { node: actuator0, severity: critical }
            exp_annotations: { summary: "actuator0 misses more than 1,000 ppm of its deadlines." }
  - name: one replica cannot accuse a peer
    interval: 15s
    input_series:
      - { series: 'quorumloop_peer_refused{node="replica0",peer="replica3"}', values: 1 1 }
      - { series: 'quorumloop_peer_refused{node="replica1",peer="replica3"}', values: 0 1 }
    alert_rule_test:
      - { eval_time: 0s, alertname: QuorumloopPeerRefused }
      - eval_time: 15s
        alertname: QuorumloopPeerRefused
        exp_alerts:
          - exp_labels: { peer: replica3, severity: warning }
            exp_annotations: { summary: "The key or the settings of replica3 differ from its peers'." }
