# Alert rules for quorumloop. Scrape every node in a job named quorumloop, at an interval of 15 s or less.
#
# A faulty replica can serve any samples, so the rules rely only on the labels that Prometheus sets. A rule about other
# nodes either counts the `instance`s that agree, or uses a device node's metrics, which it takes only from targets without
# the label role="replica". The other rules are a node's claims about itself, and name its `instance`.
#
# The rules that count replicas keep the labels deployment and site. If a target has a label site of its own, Prometheus
# renames the node's to exported_site, and they keep that too. The other rules keep every label but those
# that an alert overwrites: two samples that differ only in such a label would make the rule fail for all nodes.
groups:
  - name: quorumloop
    rules:
      - alert: QuorumloopRedundancyLost
        expr: quorumloop_replica_absent_loops{role!="replica"} > 0
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.replica }} is not voting on {{ $value }} loops of {{ $labels.site }}. One more fault stops them."
      - alert: QuorumloopReplicaDisagrees
        expr: quorumloop_replica_disagreeing_loops{role!="replica"} > 0
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.replica }} has signed false setpoints on {{ $value }} loops of {{ $labels.site }}."
      - alert: QuorumloopReplicaDistrusted
        expr: >
          count by (job, deployment, site, peer) (
            group by (job, deployment, site, peer, instance)
            (quorumloop_peer_distrusted > 0)
          ) >= 2
        labels:
          severity: critical
        annotations:
          summary: "{{ $value }} replicas get false or no votes from {{ $labels.peer }}."
      - alert: QuorumloopDeadlinesMissed
        expr: >
          rate(quorumloop_missed_periods_total{role!="replica"}[1m])
          > 0.001 * (rate(quorumloop_applied_periods_total{role!="replica"}[1m]) + rate(quorumloop_missed_periods_total{role!="replica"}[1m]))
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.node }} misses more than 1,000 ppm of its deadlines."
      - alert: QuorumloopRestartLoop
        expr: max_over_time(quorumloop_restart_loop{role!="replica"}[5m]) > 0
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.node }} keeps restarting, and misses deadlines each time."
      - alert: QuorumloopDeadlineMarginLow
        expr: >
          histogram_quantile(0.999, rate(quorumloop_actuation_latency_seconds_bucket{role!="replica"}[5m]))
          > 0.8 * quorumloop_period_seconds{role!="replica"}
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "On {{ $labels.node }}, the 99.9th percentile of latency is above 80% of the period."
      - alert: QuorumloopLoopsStalled
        expr: >
          count by (job, deployment, site) (
            group by (job, deployment, site, instance)
            (quorumloop_stalled_loops > 0)
          ) >= 2
        labels:
          severity: critical
        annotations:
          summary: "{{ $value }} replicas have loops that decide nothing. `quorumloop status` lists them."
      - alert: QuorumloopStaleInput
        expr: >
          count by (job, deployment, site, exported_site) (
            group by (job, deployment, site, exported_site, instance)
            (quorumloop_stale_loops > 0)
          ) >= 2
        labels:
          severity: critical
        annotations:
          summary: "Loops of {{ $labels.site }} lack valid readings. `quorumloop status` names the source or the channels."
      - alert: QuorumloopLatched
        expr: quorumloop_alarmed_loops{alarm="latched", role!="replica"} > 0
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.node }} holds the safe setpoints on {{ $value }} loops of {{ $labels.site }} until it is reset."
      - alert: QuorumloopPeriodsReused
        expr: quorumloop_alarmed_loops{alarm="periods_reused", role!="replica"} > 0
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.node }} refuses period numbers that it has already applied on {{ $value }} loops of {{ $labels.site }}."
      - alert: QuorumloopTripMissing
        expr: >
          quorumloop_alarmed_loops{alarm="state_lost", role!="replica"} > 0
          and on (job, instance) quorumloop_applied_periods_total
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.node }} refuses a state that lacks an operator's trip on {{ $value }} loops of {{ $labels.site }}."
      - alert: QuorumloopDeviceFailed
        expr: quorumloop_alarmed_loops{alarm="device_failed", role!="replica"} > 0
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.node }} cannot read or write the equipment of {{ $value }} loops of {{ $labels.site }}. `quorumloop status` gives the cause."
      - alert: QuorumloopLateOutput
        expr: quorumloop_alarmed_loops{alarm="late_output", role!="replica"} > 0
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.node }} has applied setpoints after their deadline on {{ $value }} loops of {{ $labels.site }}."
      # A failure can start and end between two scrapes.
      - alert: QuorumloopDeviceErrors
        expr: increase(quorumloop_device_errors_total{role!="replica"}[5m]) > 0
        labels:
          severity: warning
        annotations:
          summary: "Reads or writes of {{ $labels.node }} have failed in the last 5 minutes. Its log gives the cause."
      - alert: QuorumloopControllerCondition
        expr: >
          count by (job, deployment, site, exported_site, condition, cause, severity) (
            group by (job, deployment, site, exported_site, condition, cause, severity, instance)
            (quorumloop_condition_loops > 0)
          ) >= 2
        annotations:
          summary: "Loops of {{ $labels.site }} report {{ $labels.condition }}: {{ $labels.cause }}. `quorumloop status` lists them."
      - alert: QuorumloopLoopAlarm
        expr: >
          count by (job, deployment, site, exported_site, alarm, severity) (
            group by (job, deployment, site, exported_site, alarm, severity, instance)
            (quorumloop_alarmed_loops{alarm!~"controller_.*|device_failed|late_output|latched|periods_reused|stale_input"} > 0)
          ) >= 2
        annotations:
          summary: "Loops of {{ $labels.site }} have the alarm {{ $labels.alarm }}. `quorumloop status` lists them."
      - alert: QuorumloopClockUnsynchronized
        expr: max without (alertname, alertstate, severity) (quorumloop_node_alarm{alarm="clock_unsynchronized"} > 0)
        labels:
          severity: critical
        annotations:
          summary: "The clock of {{ $labels.node }} at {{ $labels.instance }} differs from the replicas' by over half the delay bound."
      - alert: QuorumloopNodeAlarm
        expr: >
          max without (alertname, alertstate)
          (quorumloop_node_alarm{alarm!~"clock_unsynchronized|checkpoints_unsaved|network_failed|recording_failed"} > 0)
        annotations:
          summary: "{{ $labels.node }} at {{ $labels.instance }} has the alarm {{ $labels.alarm }}. `quorumloop status` gives the cause."
      - alert: QuorumloopNetworkFailed
        expr: max without (alertname, alertstate, severity) (quorumloop_network_failed > 0)
        labels:
          severity: warning
        annotations:
          summary: "Network {{ $labels.network }} fails from {{ $labels.peer }} to {{ $labels.node }} at {{ $labels.instance }}."
      - alert: QuorumloopNetworkLossy
        # The first copies of both networks are all datagrams. The node's own alarm starts at a loss of 5%.
        expr: >
          sum without (alertname, alertstate, severity, arrival) (increase(quorumloop_network_datagrams_total[10m])) + 10
          < ignoring (network) group_left
          0.995 * sum without (alertname, alertstate, severity, arrival, network)
          (increase(quorumloop_network_datagrams_total{arrival="first"}[10m]))
        for: 15m
        labels:
          severity: warning
        annotations:
          summary: "Network {{ $labels.network }} loses over 0.5% from {{ $labels.peer }} to {{ $labels.node }} at {{ $labels.instance }}."
      - alert: QuorumloopPeerRefused
        expr: >
          count by (job, deployment, site, exported_site, peer) (
            group by (job, deployment, site, exported_site, peer, instance)
            (quorumloop_peer_refused > 0)
          ) >= 2
        labels:
          severity: warning
        annotations:
          summary: "The key or the settings of {{ $labels.peer }} differ from its peers'."
      - alert: QuorumloopDevicesDiffer
        expr: increase(quorumloop_dropped_total{reason="devices_differ", role!="replica"}[1m]) > 0
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.node }} refuses {{ $labels.peer }}, because only one of them is simulated."
      - alert: QuorumloopDiskAlarm
        expr: max without (alertname, alertstate, severity) (quorumloop_disk_alarm > 0)
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.node }} at {{ $labels.instance }} cannot write its {{ $labels.data }}."
      - alert: QuorumloopNodeDown
        expr: max without (alertname, alertstate, severity) (up{job="quorumloop"} == 0)
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
