# promtool test rules packaging/prometheus/alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: the loss of one replica is named while no deadline is missed
    interval: 15s
    input_series:
      - { series: 'quorumloop_replica_absent_loops{node="actuator0",site="east",replica="replica1"}', values: 0x8 }
      - { series: 'quorumloop_replica_absent_loops{node="actuator0",site="east",replica="replica2"}', values: 0x3 200x4 }
      - { series: 'quorumloop_applied_periods_total{node="actuator0",site="east"}', values: 0+1500000x8 }
      - { series: 'quorumloop_missed_periods_total{node="actuator0",site="east"}', values: 0x6 9000 90000 }
    alert_rule_test:
      - { eval_time: 45s, alertname: QuorumloopRedundancyLost }
      - eval_time: 60s
        alertname: QuorumloopRedundancyLost
        exp_alerts:
          - exp_labels: { node: actuator0, site: east, replica: replica2, severity: critical }
            exp_annotations: { summary: replica2 is not voting on 200 loops of east. One more fault stops them. }
      - { eval_time: 90s, alertname: QuorumloopDeadlinesMissed }
      - eval_time: 120s
        alertname: QuorumloopDeadlinesMissed
        exp_alerts:
          - exp_labels: { node: actuator0, site: east, severity: critical }
            exp_annotations: { summary: "actuator0 misses more than 1,000 ppm of its deadlines." }
  - name: one replica cannot accuse a peer
    interval: 15s
    input_series:
      - { series: 'quorumloop_peer_refused{instance="replica0:7401",node="replica0",peer="replica3"}', values: 1 1 }
      - { series: 'quorumloop_peer_refused{instance="replica1:7401",node="replica1",peer="replica3"}', values: 0 1 }
    alert_rule_test:
      - { eval_time: 0s, alertname: QuorumloopPeerRefused }
      - eval_time: 15s
        alertname: QuorumloopPeerRefused
        exp_alerts:
          - exp_labels: { peer: replica3, severity: warning }
            exp_annotations: { summary: "The key or the settings of replica3 differ from its peers'." }
  - name: replicas are counted per site, and every such alert names its site
    interval: 15s
    input_series:
      - { series: 'quorumloop_stalled_loops{instance="replica0:7401",node="replica0",site="east"}', values: 1 1 }
      - { series: 'quorumloop_stalled_loops{instance="replica1:7401",node="replica1",site="east"}', values: 1 1 }
      - { series: 'quorumloop_stalled_loops{instance="replica2:7401",node="replica2",site="west"}', values: 1 1 }
      - { series: 'quorumloop_peer_refused{instance="replica0:7401",node="replica0",site="east",peer="replica3"}', values: 1 1 }
      - { series: 'quorumloop_peer_refused{instance="replica1:7401",node="replica1",site="east",peer="replica3"}', values: 1 1 }
      - { series: 'quorumloop_peer_refused{instance="replica2:7401",node="replica2",site="west",peer="replica3"}', values: 1 1 }
      - { series: 'quorumloop_peer_distrusted{instance="replica0:7401",node="replica0",site="east",peer="replica3"}', values: 1 1 }
      - { series: 'quorumloop_peer_distrusted{instance="replica1:7401",node="replica1",site="east",peer="replica3"}', values: 1 1 }
      - { series: 'quorumloop_peer_distrusted{instance="replica2:7401",node="replica2",site="west",peer="replica3"}', values: 1 1 }
      - { series: 'quorumloop_stale_loops{instance="replica0:7401",node="replica0",site="east",channel="level"}', values: 1 1 }
      - { series: 'quorumloop_stale_loops{instance="replica1:7401",node="replica1",site="east",channel="level"}', values: 1 1 }
      - { series: 'quorumloop_stale_loops{instance="replica2:7401",node="replica2",site="west",channel="level"}', values: 1 1 }
      - { series: 'quorumloop_alarmed_loops{instance="replica0:7401",node="replica0",site="east",alarm="state_lost",severity="warning"}', values: 1 1 }
      - { series: 'quorumloop_alarmed_loops{instance="replica1:7401",node="replica1",site="east",alarm="state_lost",severity="warning"}', values: 1 1 }
      - { series: 'quorumloop_alarmed_loops{instance="replica2:7401",node="replica2",site="west",alarm="state_lost",severity="warning"}', values: 1 1 }
    alert_rule_test:
      - eval_time: 15s
        alertname: QuorumloopLoopsStalled
        exp_alerts:
          - exp_labels: { site: east, severity: critical }
            exp_annotations: { summary: "2 replicas have loops that decide nothing. `quorumloop status` lists them." }
      - eval_time: 15s
        alertname: QuorumloopPeerRefused
        exp_alerts:
          - exp_labels: { site: east, peer: replica3, severity: warning }
            exp_annotations: { summary: "The key or the settings of replica3 differ from its peers'." }
      - eval_time: 15s
        alertname: QuorumloopReplicaDistrusted
        exp_alerts:
          - exp_labels: { site: east, peer: replica3, severity: critical }
            exp_annotations: { summary: 2 replicas get false or no votes from replica3. }
      - eval_time: 15s
        alertname: QuorumloopStaleInput
        exp_alerts:
          - exp_labels: { site: east, severity: critical }
            exp_annotations: { summary: "Loops of east lack valid readings. `quorumloop status` names the source or the channels." }
      - eval_time: 15s
        alertname: QuorumloopLoopAlarm
        exp_alerts:
          - exp_labels: { site: east, alarm: state_lost, severity: warning }
            exp_annotations: { summary: "Loops of east have the alarm state_lost. `quorumloop status` lists them." }
  - name: the alarms of one node keep all labels
    interval: 15s
    input_series:
      - { series: 'quorumloop_alarmed_loops{deployment="north",node="actuator0",site="east",alarm="latched"}', values: 0 3 }
      - { series: 'quorumloop_node_alarm{instance="sensor0:7401",node="sensor0",site="east",alarm="clock_unsynchronized"}', values: 0 1 }
      - { series: 'quorumloop_node_alarm{instance="replica0:7401",node="replica0",alarm="reload_incomplete",severity="warning"}', values: 0 1 }
      - { series: 'quorumloop_dropped_total{node="actuator0",site="east",peer="sensor0",reason="devices_differ"}', values: 1 7500 }
    alert_rule_test:
      - { eval_time: 0s, alertname: QuorumloopLatched }
      - { eval_time: 0s, alertname: QuorumloopClockUnsynchronized }
      - eval_time: 15s
        alertname: QuorumloopLatched
        exp_alerts:
          - exp_labels: { deployment: north, node: actuator0, site: east, alarm: latched, severity: critical }
            exp_annotations: { summary: actuator0 holds the safe setpoints on 3 loops of east until it is reset. }
      - eval_time: 15s
        alertname: QuorumloopClockUnsynchronized
        exp_alerts:
          - exp_labels: { instance: "sensor0:7401", node: sensor0, site: east, alarm: clock_unsynchronized, severity: critical }
            exp_annotations: { summary: "The clock of sensor0 at sensor0:7401 differs from the replicas' by over half the delay bound." }
      - eval_time: 15s
        alertname: QuorumloopNodeAlarm
        exp_alerts:
          - exp_labels: { instance: "replica0:7401", node: replica0, alarm: reload_incomplete, severity: warning }
            exp_annotations: { summary: "replica0 at replica0:7401 has the alarm reload_incomplete. `quorumloop status` gives the cause." }
      - eval_time: 15s
        alertname: QuorumloopDevicesDiffer
        exp_alerts:
          - exp_labels: { node: actuator0, site: east, peer: sensor0, reason: devices_differ, severity: critical }
            exp_annotations: { summary: "actuator0 refuses sensor0, because only one of them is simulated." }
  - name: only an actuator node can report a restart loop, and the alert outlasts the report
    interval: 15s
    input_series:
      - { series: 'quorumloop_restart_loop{instance="a",node="actuator0"}', values: 0 1 0 }
      - { series: 'quorumloop_restart_loop{instance="b",role="replica",node="actuator1"}', values: 1 1 1 }
    alert_rule_test:
      - { eval_time: 0s, alertname: QuorumloopRestartLoop }
      - eval_time: 30s
        alertname: QuorumloopRestartLoop
        exp_alerts:
          - exp_labels: { instance: a, node: actuator0, severity: critical }
            exp_annotations: { summary: "actuator0 keeps restarting, and misses deadlines each time." }
  - name: only an actuator node can report reused periods
    interval: 15s
    input_series:
      - { series: 'quorumloop_alarmed_loops{instance="a",node="actuator0",site="east",alarm="periods_reused"}', values: 0 3 }
      - { series: 'quorumloop_alarmed_loops{instance="b",role="replica",node="actuator1",site="west",alarm="periods_reused"}', values: 3 3 }
    alert_rule_test:
      - { eval_time: 0s, alertname: QuorumloopPeriodsReused }
      - eval_time: 15s
        alertname: QuorumloopPeriodsReused
        exp_alerts:
          - exp_labels: { instance: a, node: actuator0, site: east, alarm: periods_reused, severity: critical }
            exp_annotations: { summary: actuator0 refuses period numbers that it has already applied on 3 loops of east. }
  - name: a device error between two scrapes raises a warning
    interval: 15s
    input_series:
      - { series: 'quorumloop_device_errors_total{node="actuator0",site="east"}', values: 0 0 1 }
      - { series: 'quorumloop_alarmed_loops{instance="actuator0:7401",node="actuator0",site="east",alarm="device_failed"}', values: 0 0 0 }
    alert_rule_test:
      - { eval_time: 15s, alertname: QuorumloopDeviceErrors }
      - { eval_time: 30s, alertname: QuorumloopDeviceFailed }
      - eval_time: 30s
        alertname: QuorumloopDeviceErrors
        exp_alerts:
          - exp_labels: { node: actuator0, site: east, severity: warning }
            exp_annotations: { summary: Reads or writes of actuator0 have failed in the last 5 minutes. Its log gives the cause. }
  - name: a condition of the controller is named with its cause once 2 replicas report it
    interval: 15s
    input_series:
      - { series: 'quorumloop_condition_loops{instance="replica0:7401",node="replica0",site="east",condition="tripped",cause="battery alarm",severity="critical"}', values: 1 1 }
      - { series: 'quorumloop_condition_loops{instance="replica1:7401",node="replica1",site="east",condition="tripped",cause="battery alarm",severity="critical"}', values: _ 1 }
    alert_rule_test:
      - { eval_time: 0s, alertname: QuorumloopControllerCondition }
      - eval_time: 15s
        alertname: QuorumloopControllerCondition
        exp_alerts:
          - exp_labels: { site: east, condition: tripped, cause: battery alarm, severity: critical }
            exp_annotations: { summary: "Loops of east report tripped: battery alarm. `quorumloop status` lists them." }
  - name: the endpoint of one replica counts as one witness, and never as a device node
    interval: 15s
    input_series:
      - { series: 'quorumloop_peer_distrusted{instance="a",role="replica",node="replica0",peer="replica3"}', values: 1 1 }
      - { series: 'quorumloop_peer_distrusted{instance="a",role="replica",node="replica1",peer="replica3"}', values: 1 1 }
      - { series: 'quorumloop_peer_refused{instance="a",role="replica",node="replica0",peer="replica3"}', values: 1 1 }
      - { series: 'quorumloop_peer_refused{instance="a",role="replica",node="replica1",peer="replica3"}', values: 1 1 }
      - { series: 'quorumloop_stalled_loops{instance="a",role="replica",node="replica0",site="east"}', values: 1 1 }
      - { series: 'quorumloop_stalled_loops{instance="a",role="replica",node="replica1",site="east"}', values: 1 1 }
      - { series: 'quorumloop_stale_loops{instance="a",role="replica",node="replica0",channel="level"}', values: 1 1 }
      - { series: 'quorumloop_stale_loops{instance="a",role="replica",node="replica1",channel="level"}', values: 1 1 }
      - { series: 'quorumloop_alarmed_loops{instance="a",role="replica",node="replica0",alarm="state_lost"}', values: 1 1 }
      - { series: 'quorumloop_alarmed_loops{instance="a",role="replica",node="replica1",alarm="state_lost"}', values: 1 1 }
      - { series: 'quorumloop_condition_loops{instance="a",role="replica",node="replica0",condition="tripped"}', values: 1 1 }
      - { series: 'quorumloop_condition_loops{instance="a",role="replica",node="replica1",condition="tripped"}', values: 1 1 }
      - { series: 'quorumloop_replica_absent_loops{instance="a",role="replica",node="actuator0",replica="replica3"}', values: 1 9 }
      - { series: 'quorumloop_replica_disagreeing_loops{instance="a",role="replica",node="actuator0",replica="replica3"}', values: 1 9 }
      - { series: 'quorumloop_alarmed_loops{instance="a",role="replica",node="actuator0",alarm="latched"}', values: 1 9 }
      - { series: 'quorumloop_alarmed_loops{instance="a",role="replica",node="actuator0",alarm="device_failed"}', values: 1 9 }
      - { series: 'quorumloop_missed_periods_total{instance="a",role="replica",node="actuator0",site="east"}', values: 1 9 }
      - { series: 'quorumloop_applied_periods_total{instance="a",role="replica",node="actuator0",site="east"}', values: 1 9 }
      - { series: 'quorumloop_device_errors_total{instance="a",role="replica",node="actuator0",site="east"}', values: 1 9 }
      - { series: 'quorumloop_dropped_total{instance="a",role="replica",node="actuator0",reason="devices_differ"}', values: 1 9 }
    promql_expr_test:
      - { eval_time: 15s, expr: ALERTS, exp_samples: [] }
  - name: a dead sensor node raises one alert about its readings
    interval: 15s
    input_series:
      - { series: 'quorumloop_stale_loops{instance="a",role="replica",site="east",channel="level"}', values: 1 1 }
      - { series: 'quorumloop_stale_loops{instance="a",role="replica",site="east",channel="flow"}', values: 1 1 }
      - { series: 'quorumloop_alarmed_loops{instance="a",role="replica",site="east",alarm="stale_input"}', values: 1 1 }
      - { series: 'quorumloop_stale_loops{instance="b",role="replica",site="east",channel="level"}', values: 1 1 }
      - { series: 'quorumloop_stale_loops{instance="b",role="replica",site="east",channel="flow"}', values: 1 1 }
      - { series: 'quorumloop_alarmed_loops{instance="b",role="replica",site="east",alarm="stale_input"}', values: 1 1 }
    promql_expr_test:
      - { eval_time: 15s, expr: count(ALERTS), exp_samples: [{ labels: "{}", value: 1 }] }
  - name: a failed or lossy network is named with both ends of its link
    interval: 15s
    input_series:
      - { series: 'quorumloop_node_alarm{instance="a",node="replica0",alarm="network_failed"}', values: 0 1 }
      - { series: 'quorumloop_network_failed{instance="a",node="replica0",peer="sensor0",network="0"}', values: 0 0 }
      - { series: 'quorumloop_network_failed{instance="a",node="replica0",peer="sensor0",network="1"}', values: 0 1 }
      - { series: 'quorumloop_network_datagrams_total{instance="a",node="replica0",peer="replica1",network="0",arrival="first"}', values: 0+9000x80 }
      - { series: 'quorumloop_network_datagrams_total{instance="a",node="replica0",peer="replica1",network="0",arrival="timely"}', values: 0+900x80 }
      - { series: 'quorumloop_network_datagrams_total{instance="a",node="replica0",peer="replica1",network="1",arrival="first"}', values: 0+1000x80 }
      - { series: 'quorumloop_network_datagrams_total{instance="a",node="replica0",peer="replica1",network="1",arrival="timely"}', values: 0+9000x80 }
    alert_rule_test:
      - { eval_time: 15s, alertname: QuorumloopNodeAlarm }
      - eval_time: 15s
        alertname: QuorumloopNetworkFailed
        exp_alerts:
          - exp_labels: { instance: a, node: replica0, peer: sensor0, network: "1", severity: warning }
            exp_annotations: { summary: Network 1 fails from sensor0 to replica0 at a. }
      - eval_time: 20m
        alertname: QuorumloopNetworkLossy
        exp_alerts:
          - exp_labels: { instance: a, node: replica0, peer: replica1, network: "0", severity: warning }
            exp_annotations: { summary: Network 0 loses over 0.5% from replica1 to replica0 at a. }
  - name: samples of one replica that differ only in a label of alerts silence no rule
    interval: 15s
    input_series:
      - { series: 'up{job="quorumloop",instance="a",role="replica",alertname="x"}', values: 0x4 }
      - { series: 'up{job="quorumloop",instance="a",role="replica",alertname="y"}', values: 0x4 }
      - { series: 'up{job="quorumloop",instance="a",role="replica",severity="z"}', values: 0x4 }
      - { series: 'up{job="quorumloop",instance="b"}', values: 0x4 }
      - { series: 'quorumloop_disk_alarm{instance="a",role="replica",alertname="x"}', values: 1+1x4 }
      - { series: 'quorumloop_disk_alarm{instance="a",role="replica",alertname="y"}', values: 1+1x4 }
      - { series: 'quorumloop_disk_alarm{instance="a",role="replica",severity="z"}', values: 1+1x4 }
      - { series: 'quorumloop_disk_alarm{instance="b"}', values: 1+1x4 }
      - { series: 'quorumloop_node_alarm{instance="a",role="replica",alertname="x",alarm="clock_unsynchronized"}', values: 1+1x4 }
      - { series: 'quorumloop_node_alarm{instance="a",role="replica",alertname="y",alarm="clock_unsynchronized"}', values: 1+1x4 }
      - { series: 'quorumloop_node_alarm{instance="a",role="replica",severity="z",alarm="clock_unsynchronized"}', values: 1+1x4 }
      - { series: 'quorumloop_node_alarm{instance="b",alarm="clock_unsynchronized"}', values: 1+1x4 }
      - { series: 'quorumloop_node_alarm{instance="a",role="replica",alertname="x",alarm="reload_incomplete"}', values: 1+1x4 }
      - { series: 'quorumloop_node_alarm{instance="a",role="replica",alertname="y",alarm="reload_incomplete"}', values: 1+1x4 }
      - { series: 'quorumloop_node_alarm{instance="a",role="replica",severity="z",alarm="reload_incomplete"}', values: 1+1x4 }
      - { series: 'quorumloop_node_alarm{instance="b",alarm="reload_incomplete"}', values: 1+1x4 }
      - { series: 'quorumloop_replica_absent_loops{instance="a",role="replica",alertname="x"}', values: 1+1x4 }
      - { series: 'quorumloop_replica_absent_loops{instance="a",role="replica",alertname="y"}', values: 1+1x4 }
      - { series: 'quorumloop_replica_absent_loops{instance="b"}', values: 1+1x4 }
      - { series: 'quorumloop_replica_disagreeing_loops{instance="a",role="replica",alertname="x"}', values: 1+1x4 }
      - { series: 'quorumloop_replica_disagreeing_loops{instance="a",role="replica",alertname="y"}', values: 1+1x4 }
      - { series: 'quorumloop_replica_disagreeing_loops{instance="b"}', values: 1+1x4 }
      - { series: 'quorumloop_peer_distrusted{instance="a",role="replica",alertname="x"}', values: 1+1x4 }
      - { series: 'quorumloop_peer_distrusted{instance="a",role="replica",alertname="y"}', values: 1+1x4 }
      - { series: 'quorumloop_peer_distrusted{instance="b"}', values: 1+1x4 }
      - { series: 'quorumloop_peer_distrusted{instance="c"}', values: 1+1x4 }
      - { series: 'quorumloop_missed_periods_total{instance="a",role="replica",alertname="x"}', values: 1+1x4 }
      - { series: 'quorumloop_missed_periods_total{instance="a",role="replica",alertname="y"}', values: 1+1x4 }
      - { series: 'quorumloop_missed_periods_total{instance="b"}', values: 1+1x4 }
      - { series: 'quorumloop_applied_periods_total{instance="a",role="replica",alertname="x"}', values: 1+1x4 }
      - { series: 'quorumloop_applied_periods_total{instance="a",role="replica",alertname="y"}', values: 1+1x4 }
      - { series: 'quorumloop_applied_periods_total{instance="b"}', values: 1+1x4 }
      - { series: 'quorumloop_actuation_latency_seconds_bucket{instance="a",role="replica",alertname="x",le="1"}', values: 1+1x4 }
      - { series: 'quorumloop_actuation_latency_seconds_bucket{instance="a",role="replica",alertname="y",le="1"}', values: 1+1x4 }
      - { series: 'quorumloop_period_seconds{instance="a",role="replica",alertname="x"}', values: 1+1x4 }
      - { series: 'quorumloop_period_seconds{instance="a",role="replica",alertname="y"}', values: 1+1x4 }
      - { series: 'quorumloop_stalled_loops{instance="a",role="replica",alertname="x"}', values: 1+1x4 }
      - { series: 'quorumloop_stalled_loops{instance="a",role="replica",alertname="y"}', values: 1+1x4 }
      - { series: 'quorumloop_stalled_loops{instance="b"}', values: 1+1x4 }
      - { series: 'quorumloop_stalled_loops{instance="c"}', values: 1+1x4 }
      - { series: 'quorumloop_stale_loops{instance="a",role="replica",alertname="x"}', values: 1+1x4 }
      - { series: 'quorumloop_stale_loops{instance="a",role="replica",alertname="y"}', values: 1+1x4 }
      - { series: 'quorumloop_stale_loops{instance="b"}', values: 1+1x4 }
      - { series: 'quorumloop_stale_loops{instance="c"}', values: 1+1x4 }
      - { series: 'quorumloop_alarmed_loops{instance="a",role="replica",alertname="x",alarm="latched"}', values: 1+1x4 }
      - { series: 'quorumloop_alarmed_loops{instance="a",role="replica",alertname="y",alarm="latched"}', values: 1+1x4 }
      - { series: 'quorumloop_alarmed_loops{instance="b",alarm="latched"}', values: 1+1x4 }
      - { series: 'quorumloop_alarmed_loops{instance="a",role="replica",alertname="x",alarm="late_output"}', values: 1+1x4 }
      - { series: 'quorumloop_alarmed_loops{instance="a",role="replica",alertname="y",alarm="late_output"}', values: 1+1x4 }
      - { series: 'quorumloop_alarmed_loops{instance="b",alarm="late_output"}', values: 1+1x4 }
      - { series: 'quorumloop_alarmed_loops{instance="a",role="replica",alertname="x",alarm="device_failed"}', values: 1+1x4 }
      - { series: 'quorumloop_alarmed_loops{instance="a",role="replica",alertname="y",alarm="device_failed"}', values: 1+1x4 }
      - { series: 'quorumloop_alarmed_loops{instance="b",alarm="device_failed"}', values: 1+1x4 }
      - { series: 'quorumloop_alarmed_loops{instance="a",role="replica",alertname="x",alarm="state_lost"}', values: 1+1x4 }
      - { series: 'quorumloop_alarmed_loops{instance="a",role="replica",alertname="y",alarm="state_lost"}', values: 1+1x4 }
      - { series: 'quorumloop_alarmed_loops{instance="b",alarm="state_lost"}', values: 1+1x4 }
      - { series: 'quorumloop_alarmed_loops{instance="c",alarm="state_lost"}', values: 1+1x4 }
      - { series: 'quorumloop_device_errors_total{instance="a",role="replica",alertname="x"}', values: 1+1x4 }
      - { series: 'quorumloop_device_errors_total{instance="a",role="replica",alertname="y"}', values: 1+1x4 }
      - { series: 'quorumloop_device_errors_total{instance="b"}', values: 1+1x4 }
      - { series: 'quorumloop_condition_loops{instance="a",role="replica",alertname="x"}', values: 1+1x4 }
      - { series: 'quorumloop_condition_loops{instance="a",role="replica",alertname="y"}', values: 1+1x4 }
      - { series: 'quorumloop_condition_loops{instance="b"}', values: 1+1x4 }
      - { series: 'quorumloop_condition_loops{instance="c"}', values: 1+1x4 }
      - { series: 'quorumloop_peer_refused{instance="a",role="replica",alertname="x"}', values: 1+1x4 }
      - { series: 'quorumloop_peer_refused{instance="a",role="replica",alertname="y"}', values: 1+1x4 }
      - { series: 'quorumloop_peer_refused{instance="b"}', values: 1+1x4 }
      - { series: 'quorumloop_peer_refused{instance="c"}', values: 1+1x4 }
      - { series: 'quorumloop_dropped_total{instance="a",role="replica",alertname="x",reason="devices_differ"}', values: 1+1x4 }
      - { series: 'quorumloop_dropped_total{instance="a",role="replica",alertname="y",reason="devices_differ"}', values: 1+1x4 }
      - { series: 'quorumloop_dropped_total{instance="b",reason="devices_differ"}', values: 1+1x4 }
    promql_expr_test:
      # All but QuorumloopDeadlineMarginLow. A rule that cannot be evaluated also fails the test.
      - { eval_time: 60s, expr: 'count(ALERTS{instance!="a",alertstate="firing"})', exp_samples: [{ labels: "{}", value: 19 }] }
