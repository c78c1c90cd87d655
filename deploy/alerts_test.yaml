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
