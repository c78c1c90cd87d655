# Alert rules for Prometheus. Scrape each node's admin_listen in a job named kiwara.
# They hold for any scrape_interval up to 1m: each range covers three scrapes, and each `for` two.
groups:
  - name: kiwara
    rules:
      - alert: KiwaraSettlementStopped
        # No node's batch runs more than max_unsettled_batches ahead of the settled one, so any role shows a stop.
        expr: max by (job) (kiwara_node_batch) <= max by (job) (kiwara_node_batch offset 90s)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No batch is settling. Look for three matchers down, or two replicas of one shard.
      - alert: KiwaraNoNodeAnswers
        expr: absent(up{job="kiwara"} == 1)
        for: 90s
        labels: {severity: critical}
        annotations:
          summary: Every scraped node is down or unreachable, so no other alert can show whether the network settles.
      - alert: KiwaraNodeDown
        expr: up{job="kiwara"} == 0
        for: 90s
        labels: {severity: warning}
        annotations:
          summary: The node does not answer, which uses up fault tolerance.
      - alert: KiwaraNodeFailed
        expr: kiwara_node_failed > 0
        labels: {severity: critical}
        annotations:
          summary: The node exited with an error, such as a divergence, and was restarted. kiwara status shows the error.
      - alert: KiwaraNodeRestarting
        expr: changes(process_start_time_seconds{job="kiwara"}[15m]) > 1 or changes(up{job="kiwara"}[15m]) > 3
        labels: {severity: warning}
        annotations:
          summary: The node keeps restarting. Read its log, and look for out-of-memory kills.
      - alert: KiwaraNodeNotReady
        expr: kiwara_node_ready == 0
        for: 90s
        labels: {severity: warning}
        annotations:
          summary: The node is out of service. /readyz gives the reason.
      - alert: KiwaraPeerDisconnected
        expr: kiwara_transport_disconnected_peers > 0
        for: 90s
        labels: {severity: warning}
        annotations:
          summary: A node or link is down. kiwara status --json names the peer and the error.
      - alert: KiwaraPeerSuspended
        expr: max_over_time(kiwara_suspended_peers[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: A peer sent an invalid message. The log and kiwara status name it.
      - alert: KiwaraBacklog
        expr: kiwara_unsettled_batches > kiwara_max_unsettled_batches / 2
        for: 90s
        labels: {severity: warning}
        annotations:
          summary: Clearing or a shard is behind by half of max_unsettled_batches.
      - alert: KiwaraStateFilling
        expr: kiwara_state_limit_ratio > 0.5
        for: 90s
        labels: {severity: warning}
        annotations:
          summary: The state exceeds half of state_limit_mib, from which the traders' default limits fall.
      - alert: KiwaraOrdersRefused
        expr: rate(kiwara_refused_envelopes_total[3m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The exchange is overloaded, or a trader sends invalid envelopes.
      - alert: KiwaraMatcherLied
        expr: >
          kiwara_evidence_entries > 0 or
          increase(kiwara_ledger_wrong_results_total[10m]) > 0 or kiwara_ledger_wrong_results_total > 0 and time() - process_start_time_seconds < 600
        labels: {severity: critical}
        annotations:
          summary: A matcher signed conflicting messages or a wrong result. Run kiwara audit.
      - alert: KiwaraLedgerStateWrong
        expr: increase(kiwara_ledger_wrong_states_total[10m]) > 0 or kiwara_ledger_wrong_states_total > 0 and time() - process_start_time_seconds < 600
        labels: {severity: critical}
        annotations:
          summary: A ledger node's state contradicted the certified one. Run kiwara audit.
      - alert: KiwaraDiskDamaged
        # increase misses what a process has counted before its first scrape, as in the check of its disk at a start.
        expr: increase(kiwara_ledger_repaired_batches_total[1h]) > 0 or kiwara_ledger_repaired_batches_total > 0 and time() - process_start_time_seconds < 3600
        labels: {severity: warning}
        annotations:
          summary: A disk returned corrupt data or read errors. Replace it.
      - alert: KiwaraDiskFilling
        expr: kiwara_disk_used_ratio > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The disk is 80% full. A full one takes the node out of service.
      - alert: KiwaraRevealsLost
        expr: rate(kiwara_excused_misses_total[3m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A gateway loses reveals, or lets its traders withhold without a fee.
      - alert: KiwaraGatewayFloods
        expr: kiwara_limited_gateways > 0
        for: 90s
        labels: {severity: warning}
        annotations:
          summary: A gateway ignores flow control. It gets only the capacity that the others leave.
      - alert: KiwaraUpgradeRequired
        expr: kiwara_upgrade_required > 0
        labels: {severity: critical}
        annotations:
          summary: An amendment needs a later release. The node stops before its effective batch.
      - alert: KiwaraEventLoopBusy
        expr: rate(kiwara_event_loop_busy_seconds_total[3m]) > 0.7 or rate(kiwara_read_loop_busy_seconds_total[3m]) > 0.7
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node's event loop, or a gateway's read loop, is near its limit.
      - alert: KiwaraArchiveBehind
        expr: kiwara_archive_lag_batches > 1500
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: An archive store is slow, full or unreachable, so the node's disk grows.
      - alert: KiwaraArchiveDamaged
        expr: >
          increase(kiwara_archive_unusable_copies_total[1h]) > 0 or kiwara_archive_unusable_copies_total > 0 and time() - process_start_time_seconds < 3600 or
          increase(kiwara_archive_dropped_objects_total[1h]) > 0 or kiwara_archive_dropped_objects_total > 0 and time() - process_start_time_seconds < 3600
        labels: {severity: warning}
        annotations:
          summary: An archive store lacks an intact copy of an object. The node's log names both.
