# The least that Prometheus needs to watch one validator. The alerts expect the job's name.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: tallyrun
    static_configs:
      - targets: ["127.0.0.1:8640"]
