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
    # With an application's token, a scrape also gets the bytes that nodes send, and is not slowed by a flood of strangers.
    # authorization: {credentials_file: /etc/prometheus/homeport.token}
    static_configs:
      - labels: {site: east}
        targets: [10.0.1.10:7100, 10.0.1.11:7100, 10.0.1.12:7100]
      - labels: {site: west}
        targets: [10.0.2.10:7100, 10.0.2.11:7100, 10.0.2.12:7100]
      - labels: {site: witness}
        targets: [10.0.3.10:7100]

  # A gateway counts its requests under the same names as a node. They are renamed here, so that none is counted twice.
  # This is for gateways that serve beyond loopback; one on an application's machine is scraped by that machine's own agent.
  - job_name: homeport-gateway
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/homeport-ca.crt
    static_configs:
      - labels: {site: east}
        targets: [10.0.1.50:7100]
    metric_relabel_configs:
      - source_labels: [__name__]
        regex: homeport_(request.*)
        target_label: __name__
        replacement: homeport_gateway_$1

  # The address that `homeport backup --follow` was given with --metrics.
  - job_name: homeport-archive
    static_configs:
      - targets: [10.0.3.20:7190]
