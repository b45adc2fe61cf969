# A Prometheus configuration for one validator on the same machine.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: lattice
    static_configs:
      - targets: ["127.0.0.1:7700"]
