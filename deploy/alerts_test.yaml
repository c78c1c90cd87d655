rule_files: [alerts.yaml]
evaluation_interval: 15s
tests:
  - name: settlement stops after five minutes, while one node never advances
    interval: 15s
    input_series:
      - {series: 'kiwara_watermark{job="kiwara", instance="a"}', values: 0+75x20 1500x20}
      - {series: 'kiwara_watermark{job="kiwara", instance="b"}', values: 0x40}
    alert_rule_test:
      - {alertname: KiwaraSettlementStopped, eval_time: 5m}
      - alertname: KiwaraSettlementStopped
        eval_time: 8m
        exp_alerts:
          - exp_labels: {job: kiwara, severity: critical}
            exp_annotations:
              summary: No batch is settling. Look for three matchers down, or two replicas of one shard.
  - name: a node restarts between scrapes
    interval: 15s
    input_series:
      - {series: 'process_start_time_seconds{job="kiwara", instance="a"}', values: 100x10 200x10 300x10}
    alert_rule_test:
      - {alertname: KiwaraNodeRestarting, eval_time: 4m}
      - alertname: KiwaraNodeRestarting
        eval_time: 7m
        exp_alerts:
          - exp_labels: {job: kiwara, instance: a, severity: warning}
            exp_annotations:
              summary: The node keeps restarting. Read its log, and look for out-of-memory kills.
