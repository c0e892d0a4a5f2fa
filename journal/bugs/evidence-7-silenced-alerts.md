# One replica's metrics silenced the alerts of all nodes

An independent test of the operator's tools served two samples that differed only in `severity` or `alertname`. Prometheus then
fired no disk, node or node-down alert.

**Cause.** Four rules passed a replica's labels through and overwrote one of them. Two alerts with equal labels make the whole
rule fail.

**Fix.** Those rules aggregate over the labels that an alert overwrites. The other rules already exclude replicas or name their
labels.

**Test.** `alerts.test.yml` serves such pairs of every metric that a rule uses, beside true alarms of other nodes.

**Cost.** Operators must load the new `alerts.yml`.
