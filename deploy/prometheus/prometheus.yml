# Scrapes a cluster. docs/guides/monitor.md says how to make the two files named below.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: prearm
    scheme: https
    tls_config: { ca_file: prearm-ca.pem }
    authorization: { credentials_file: prearm-token }
    static_configs:
      - targets: ["10.0.0.1:8443", "10.0.0.2:8443", "10.0.0.3:8443", "10.0.0.4:8443", "10.0.0.5:8443"]
