# Scrape every coordinator: each tells of itself, and the leader of the whole farm.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: ferry
    scheme: https
    tls_config:
      ca_file: ferry-ca.pem
    authorization:
      credentials_file: ferry-token
    static_configs:
      - targets: ["ferry1:7480", "ferry2:7480"]
