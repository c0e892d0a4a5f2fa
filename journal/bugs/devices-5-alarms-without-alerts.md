# `late_output` and a clamped command raised no alert

- **Found by:** an independent test of cd37a280.
- **Symptom:** Prometheus had the alarm's series, and no rule fired.
- **Cause:** the general rule excluded both, and the clamp was an alarm but no condition.
- **Fix:** a rule for `late_output`; the alarms and the metric share one list of conditions.
- **Test:** `each_alarm_has_an_alert_rule`, and the metric in `tests/deployment/parameters.rs`.
- **Cost:** none.
