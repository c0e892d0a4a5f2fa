# A central Prometheus server for the deployment of docs/deployment.md. Each node serves its metrics at the host of its
# `address` and the next port.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
# Alerts reach people only through an Alertmanager. Name yours here.
alerting:
  alertmanagers:
    - static_configs:
        - targets: ["localhost:9093"]
scrape_configs:
  - job_name: quorumloop
    static_configs:
      # The label deployment tells the alerts of several deployments apart. The label role keeps a faulty replica from
      # raising the alerts of a device node. List each node once.
      - targets: ["a:7401", "b:7401", "c:7401", "d:7401"]
        labels: { deployment: north, role: replica }
      - targets: ["s:7401", "t:7401"]
        labels: { deployment: north }
