# The least that Prometheus needs to watch one validator. The alerts expect the job's name.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml
  - service-alerts.yml

scrape_configs:
  - job_name: tallyrun
    # Take these two out if the API has no TLS. The certificate does not name this machine's loopback.
    # From another machine, use the validator's host name, and give `ca_file` its authority instead.
    scheme: https
    tls_config: { insecure_skip_verify: true }
    static_configs:
      - targets: ["127.0.0.1:8640"]

  # For a member's export, settler and monitor, list those that you run, as in ["127.0.0.1:8650"].
  - job_name: tallyrun-services
    static_configs:
      - targets: []
