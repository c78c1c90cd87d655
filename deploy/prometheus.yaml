# The Prometheus of compose.yaml.
global: {scrape_interval: 15s, evaluation_interval: 15s}
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: kiwara
    static_configs:
      - targets:
          - matcher0:9000
          - matcher1:9000
          - matcher2:9000
          - matcher3:9000
          - matcher4:9000
          - matcher5:9000
          - matcher6:9000
          - ledger0:9000
          - ledger1:9000
          - ledger2:9000
          - gateway0:9000
