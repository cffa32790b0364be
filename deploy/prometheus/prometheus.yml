# The alerts and the dashboard rely on the job's name and on the label "site".
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: homeport
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/homeport-ca.crt
    static_configs:
      - labels: {site: east}
        targets: [10.0.1.10:7100, 10.0.1.11:7100, 10.0.1.12:7100]
      - labels: {site: west}
        targets: [10.0.2.10:7100, 10.0.2.11:7100, 10.0.2.12:7100]
      - labels: {site: witness}
        targets: [10.0.3.10:7100]
