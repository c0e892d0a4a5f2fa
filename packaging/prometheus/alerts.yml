# Alert rules for quorumloop. Scrape every node in a job named quorumloop, at an interval of 15 s or less.
# The rules about replicas use the actuator nodes' metrics, so they hold whatever a faulty replica says about itself.
groups:
  - name: quorumloop
    rules:
      - alert: QuorumloopRedundancyLost
        expr: sum by (replica) (quorumloop_replica_absent_loops) > 0
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.replica }} is not voting on {{ $value }} loops. One more fault stops them."
      - alert: QuorumloopReplicaDisagrees
        expr: sum by (replica) (quorumloop_replica_disagreeing_loops) > 0
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.replica }} has signed false setpoints on {{ $value }} loops."
      - alert: QuorumloopDeadlinesMissed
        expr: >
          rate(quorumloop_missed_periods_total[1m])
          > 0.001 * (rate(quorumloop_applied_periods_total[1m]) + rate(quorumloop_missed_periods_total[1m]))
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.node }} misses more than 1,000 ppm of its deadlines."
      - alert: QuorumloopDeadlineMarginLow
        expr: >
          histogram_quantile(0.999, rate(quorumloop_actuation_latency_seconds_bucket[5m]))
          > 0.8 * quorumloop_period_seconds
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "On {{ $labels.node }}, the 99.9th percentile of latency is above 80% of the period."
      - alert: QuorumloopLoopsStalled
        expr: count(quorumloop_stalled_loops > 0) >= 2
        labels:
          severity: critical
        annotations:
          summary: "{{ $value }} replicas have loops that decide nothing. `quorumloop status` lists them."
      - alert: QuorumloopPeerRefused
        expr: count by (peer) (quorumloop_peer_refused > 0) >= 2
        labels:
          severity: warning
        annotations:
          summary: "The key or the settings of {{ $labels.peer }} differ from its peers'."
      - alert: QuorumloopDiskAlarm
        expr: quorumloop_disk_alarm > 0
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.node }} cannot write its {{ $labels.data }}."
      - alert: QuorumloopNodeDown
        expr: up{job="quorumloop"} == 0
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
