# The independent bug scripts on 0.6.0

Independent tests of 0.4.0 and 0.5.0 left 149 scripts, each of which reproduces one bug on real processes. A model that wrote none of the product's code ran them again.
The scripts are not in this tree, but in `bug-scripts/` of commit fba0a0c4.

**Result, on d76b2b32:** 113 pass unchanged, 35 pass with an adapted procedure, and one fails. That one seals its envelopes as a client of 0.4.0 does (bug 405): 4 of 600 orders stayed open.
An added copy that binds them to their gateway, as the SDKs do, left 0 of 520 open. No script found a new bug in that run.

The run took 22 minutes on four CPUs: seven scripts at a time, then seven heavy ones alone (105, `audit-recomputes-nothing` of 123, 206 to 208, 406, and `catalog-reads-take-anonymous-budget` of 412).
51 of them ran again on db76ee33, after the fixes of 2062 and 1901.

All 150 ran twice more in the [final check](final-check-0.6.0.md), which explains each failure.
On d02d69fe, 146 passed, and two of the others found [bug 2340](bug-2340-raised-class-exceeds-quota.md) and [bug 2341](bug-2341-complete-upload-stays-in-spool.md).
With both fixes all passed: 406 after a wrong invocation, and the three of 405 without reaching their trigger.

## Adaptations

No promise's assertion, limit or load changed.

| Name | What changed in the product | What the copy does |
|---|---|---|
| store | Nodes [never create a directory store](../docs/archive.md#switching-it-on) | Runs `kiwara archive init` once, at the setup. Mount points that a script creates later stay empty |
| window | A distant amendment is only [scheduled](../docs/operations.md#changing-the-rules), and changes nothing | Sets `amendment_window_ms` to 48 hours. The amendment is then confirmed and pending, which is the bug's trigger |
| stop | A replaced ledger process exits only once every voter runs, and the script has crashed one | Stops that process with SIGTERM once the replacement has completed |
| padding | `SealCompact` takes a padding | Passes `WidePadding`, the format of 0.5.0 |
| queue | During an outage, the paced window forwards only about 7,500 of the 100,000 envelopes | Its precondition, that half of them are pending, counts those in the gateway's queue. All 100,000 then settled |
| rules | The checker of 0.5.0 models rules 4, and fails at the first `admin_action` | Runs with `--parameters rules_version=4` |

## Failures of the first run

The first run, on 4920b5a0, omitted 406 and had seven scripts at a time throughout. Eight did not pass: that of 405, four that needed an adaptation (206 to 208 and 1202), and these, which pass unchanged alone.

| Script | With seven networks on four CPUs | Alone |
|---|---|---|
| `history-omits-handed-over-shard` | Its setup did not reach 3,500 batches of 20 ms in 150 s | Passed twice |
| `audit-recomputes-nothing` | Its setup did not reach 1,300 batches of 50 ms in 120 s | Passed twice |
| `catalog-reads-take-anonymous-budget` | The other source's slowest read took 11.3 s, against a limit of 2 s | 1.1 s and 1.0 s |

The last one failed its assertion, so it was compared with its control and with 0.5.0, in one run each. The cells have the other source's slowest read, and its failed reads.

| Other load on the four CPUs | This release | Its control | 0.5.0 |
|---|---|---|---|
| 16 busy loops, and the three networks | 11.4 s; 11 of 555 | 1.8 s; 0 of 1,276 | 11.3 s; 3 of 534 |
| Seven other scripts | 11.7 s; 17 of 324 | 4.8 s; 0 of 659 | Not run |

So it is no regression, but on starved CPUs a heavy anonymous source halves another's rate of reads. The likely cause, from reading the scheduler: a source may run four depth reads at once.
While those wait for a slow ledger, the other source starts a catalog read, whose cost delays the next four by 100 ms. The first guess, the limit on TLS handshakes, was wrong: it fails a connection after 3 s.

## What the run does not show

- 206 no longer reaches its trigger, which was 93,000 envelopes pending at the matchers. `TestSharesOfChunksFromBeforeAnOutageAreReadAtOnce` covers that.
- 406 ran under rules 4 only, and on four CPUs where it asks for six.
- The adapted copies were not run against the releases that had their bugs, and no control was run but that of 412.
- The bugs 1160, 1213 to 1216, 1218 to 1221, 1230 and 1233 to 1236 have no script in this set.

## Every script

| Bug | Script | On d76b2b32 | Seconds | On db76ee33, if run |
|---|---|---|---|---|
| 101 | `operator-leads/handover-to-stale-hosts` | Passed unchanged | 111 | Passed |
| 101 | `upgrade/handover-drops-settled-batches` | Passed unchanged | 333 | Passed |
| 102 | `operator-leads/can-stop-wipes-last-copies` | Passed unchanged | 35 | Passed |
| 103 | `operator-leads/new-host-skips-backfill-unverified` | Passed adapted: store | 141 | Passed |
| 103 | `recovery/replaced-ledger-node-prunes-unverified` | Passed adapted: store | 131 | Passed |
| 104 | `operator-leads/ledger-prunes-into-mount-point` | Passed adapted: store | 45 | Passed |
| 104 | `operator-leads/matchers-archive-into-mount-point` | Passed adapted: store | 62 | Passed |
| 104 | `operator-leads/plan-accepts-unmounted-archive` | Passed adapted: store | 24 | Passed |
| 105 | `history/history-omits-handed-over-shard` | Passed unchanged | 89 |  |
| 106 | `recovery/can-stop-wipe-during-repair` | Passed unchanged | 125 | Passed |
| 106 | `storage/missing-batches-reported-as-zero` | Passed unchanged | 88 | Passed |
| 107 | `operator-leads/restored-matchers-fork-during-move` | Passed adapted: window | 50 | Passed |
| 107 | `operator-leads/restored-matchers-fork-past-slow-replica` | Passed unchanged | 34 | Passed |
| 108 | `history/stale-read-during-shard-move` | Passed adapted: window | 31 | Passed |
| 109 | `clearing/sweep-depends-on-reveal-order` | Passed unchanged | 20 | Passed |
| 109 | `clearing/sweep-splits-the-matchers` | Passed unchanged | 27 | Passed |
| 110 | `operator-leads/plan-certifies-unfinalized-block` | Passed adapted: store | 12 | Passed |
| 110 | `recovery/plan-certifies-altered-envelope-key` | Passed adapted: store | 18 | Passed |
| 111 | `recovery/plan-ignores-matchers-spool` | Passed adapted: store | 46 | Passed |
| 112 | `recovery/repair-hides-archived-batches` | Passed adapted: store | 36 | Passed |
| 113 | `operator-leads/second-plan-poisons-archive` | Passed adapted: store | 36 | Passed |
| 114 | `operator-leads/reinstalled-plan-reuses-batches` | Passed adapted: store | 30 | Passed |
| 115 | `recovery/install-accepts-replaced-key` | Passed adapted: store | 55 | Passed |
| 115 | `recovery/install-refuses-plan-after-key-change` | Passed unchanged | 21 | Passed |
| 116 | `recovery/install-deletes-every-ledger-snapshot` | Passed adapted: store | 61 | Passed |
| 116 | `recovery/install-leaves-recomputed-batch-out` | Passed adapted: store | 15 | Passed |
| 117 | `operator-leads/plan-adopts-amendment-late` | Passed adapted: store | 59 | Passed |
| 117 | `recovery/rules-amendment-in-skipped-batches` | Passed adapted: window | 26 | Passed |
| 118 | `recovery/absent-ledger-node-serves-void-fills` | Passed unchanged | 59 | Passed |
| 119 | `storage/scrub-skips-damaged-batches` | Passed unchanged | 111 | Passed |
| 120 | `recovery/pending-key-replacement-dropped` | Passed unchanged | 47 | Passed |
| 121 | `operator-leads/proof-refused-after-early-key-change` | Passed adapted: window | 22 | Passed |
| 121 | `operator-leads/void-proof-verifies` | Passed unchanged | 10 | Passed |
| 122 | `recovery/plan-digest-depends-on-directory-order` | Passed unchanged | 14 | Passed |
| 123 | `operator-leads/audit-recomputes-nothing` | Passed unchanged | 70 |  |
| 123 | `recovery/audit-fails-after-handover-and-pruning` | Passed adapted: store | 19 |  |
| 123 | `recovery/audit-stops-at-shard-handover` | Passed unchanged | 19 |  |
| 124 | `recovery/audit-reports-fork-while-pruning` | Passed adapted: store | 95 |  |
| 125 | `storage/balance-page-expires-while-paging` | Passed unchanged | 28 |  |
| 128 | `storage/stale-balance-proof-after-restart` | Passed unchanged | 49 |  |
| 129 | `storage/audit-needs-write-access` | Passed unchanged | 9 |  |
| 201 | `upgrade/revocation-applies-early` | Passed adapted: window | 36 |  |
| 202 | `history/new-matcher-key-displaces-current-one` | Passed adapted: window | 72 | Passed |
| 202 | `upgrade/replacement-process-takes-links` | Passed adapted: window | 43 | Passed |
| 203 | `history/key-rotation-halts-network` | Passed unchanged | 23 |  |
| 204 | `stress/compact-envelope-stops-gateway` | Passed unchanged | 11 |  |
| 205 | `quorum/one-proposal-stops-settlement` | Passed unchanged | 100 | Passed |
| 206 | `quorum/shares-throttled-after-outage` | Passed adapted: padding, queue | 69 |  |
| 207 | `quorum/unescrowed-first-envelope-throttles-matchers` | Passed adapted: padding | 44 |  |
| 208 | `quorum/restarted-gateway-throttles-matchers` | Passed adapted: padding | 58 |  |
| 209 | `upgrade/gateway-address-applies-early` | Passed adapted: window | 25 |  |
| 210 | `upgrade/pending-ledger-key-stops-archive` | Passed adapted: store, window | 52 |  |
| 211 | `recovery/can-stop-counts-pending-matcher-key` | Passed adapted: window | 43 | Passed |
| 211 | `upgrade/can-stop-counts-pending-matcher` | Passed adapted: window | 29 | Passed |
| 212 | `bridges/pending-gateway-blocks-bridges` | Passed adapted: window | 11 |  |
| 212 | `upgrade/rest-ignores-added-gateway` | Passed unchanged | 16 |  |
| 213 | `upgrade/site-losses-count-pending-nodes` | Passed adapted: window | 9 |  |
| 214 | `upgrade/gateway-awaits-removed-ledger-node` | Passed unchanged | 26 |  |
| 216 | `storage/snapshot-download-hangs-with-many-shards` | Passed unchanged | 35 |  |
| 217 | `reports/node-stderr-sigpipe` | Passed unchanged | 9 |  |
| 301 | `sdk/typescript-verified-stream-drops-fills` | Passed unchanged | 50 | Passed |
| 302 | `bridges/fix-logout-confirms-unread-reports` | Passed unchanged | 11 |  |
| 302 | `bridges/fix-logout-timeout-loses-fills` | Passed unchanged | 10 |  |
| 303 | `bridges/rest-concurrent-replaces` | Passed unchanged | 15 |  |
| 303 | `sdk/result-has-another-orders-fill` | Passed unchanged | 29 | Passed |
| 304 | `history/cancel-overtakes-order` | Passed unchanged | 52 |  |
| 304 | `sdk/cancel-overtakes-order-with-new-key` | Passed unchanged | 159 |  |
| 304 | `sdk/refused-order-is-placed-after-cancel-all` | Passed unchanged | 136 |  |
| 305 | `client-leads/client-stays-on-partitioned-gateway` | Passed unchanged | 20 | Passed |
| 306 | `client-leads/earlier-envelopes-wait-ends-early` | Passed unchanged | 66 |  |
| 306 | `client-leads/fix-restart-rejects-order-that-opens` | Passed unchanged | 49 |  |
| 306 | `client-leads/rest-keyed-order-trades-twice` | Passed unchanged | 60 |  |
| 307 | `bridges/rest-key-window-after-interval-amendment` | Passed unchanged | 65 |  |
| 307 | `bridges/rest-transfer-id-overrides-key` | Passed unchanged | 5 |  |
| 307 | `bridges/rest-two-bridges-keyed-order` | Passed unchanged | 37 |  |
| 307 | `client-leads/rest-key-window-after-recovery` | Passed unchanged | 28 |  |
| 308 | `reports/fix-resend-new-directory` | Passed unchanged | 13 |  |
| 309 | `client-leads/history-ends-before-last-batch` | Passed unchanged | 22 |  |
| 310 | `bridges/fix-mass-quotes-rejected-after-outage` | Passed unchanged | 19 |  |
| 310 | `history/one-gateway-never-resolves` | Passed unchanged | 17 |  |
| 311 | `sdk/go-callback-query-deadlocks` | Passed unchanged | 90 |  |
| 312 | `bridges/fix-cancel-on-disconnect-after-crash` | Passed unchanged | 5 |  |
| 312 | `bridges/fix-cancel-on-disconnect-full-disk` | Passed unchanged | 17 |  |
| 312 | `bridges/fix-restart-keeps-stale-quote` | Passed unchanged | 37 |  |
| 312 | `client-leads/fix-shutdown-leaves-orders-open` | Passed unchanged | 34 |  |
| 313 | `bridges/fix-resent-order-reports-earlier-fill` | Passed unchanged | 5 |  |
| 313 | `bridges/fix-reused-clordid-names-earlier-order` | Passed unchanged | 6 |  |
| 314 | `sdk/clients-adopt-amendment-of-replaced-keys` | Passed unchanged | 67 |  |
| 315 | `bridges/rest-balances-omit-new-account` | Passed unchanged | 14 |  |
| 315 | `bridges/rest-market-state-of-earlier-batch` | Passed unchanged | 36 |  |
| 316 | `client-leads/reads-go-back-after-restart` | Passed unchanged | 117 |  |
| 316 | `client-leads/stream-goes-back-after-failover` | Passed unchanged | 32 |  |
| 317 | `client-leads/rejected-replace-has-earlier-status` | Passed unchanged | 8 |  |
| 317 | `sdk/order-status-adds-unrelated-fills` | Passed unchanged | 24 |  |
| 318 | `bridges/rest-operations-replace-after-place` | Passed unchanged | 3 |  |
| 318 | `bridges/rest-resolution-omits-operations` | Passed unchanged | 4 |  |
| 319 | `sdk/go-one-traders-connections-block-broker` | Passed unchanged | 24 |  |
| 319 | `sdk/go-timeout-refuses-other-callers` | Passed unchanged | 13 |  |
| 320 | `reports/long-interval-refusals` | Passed unchanged | 72 |  |
| 320 | `sdk/go-short-expiry-expires-idle-orders` | Passed unchanged | 31 |  |
| 320 | `sdk/typescript-clock-step-places-late-order` | Passed unchanged | 46 |  |
| 320 | `sdk/typescript-orders-expire-during-replay` | Passed unchanged | 112 |  |
| 321 | `bridges/fix-mass-quote-currency` | Passed unchanged | 4 |  |
| 321 | `bridges/fix-mass-quote-side-without-size` | Passed unchanged | 6 |  |
| 321 | `client-leads/fix-second-mass-quote-rejected` | Passed unchanged | 8 |  |
| 322 | `client-leads/fix-lost-cancel-says-unknown-order` | Passed unchanged | 4 |  |
| 322 | `client-leads/fix-restart-panics-on-new-market` | Passed unchanged | 24 |  |
| 322 | `client-leads/fix-status-before-catch-up` | Passed unchanged | 21 |  |
| 323 | `bridges/fix-cancel-on-disconnect-outage-growth` | Passed unchanged | 68 |  |
| 324 | `sdk/account-created-record-repeats` | Passed unchanged | 19 |  |
| 325 | `sdk/statement-ignores-timeout` | Passed unchanged | 41 |  |
| 326 | `reports/hedged-queries-overloaded` | Passed unchanged | 17 |  |
| 327 | `sdk/typescript-invalid-order-fails-its-bundle` | Passed unchanged | 18 |  |
| 328 | `reports/fix-logout-gap` | Passed unchanged | 6 |  |
| 331 | `client-leads/issuer-available-is-negative` | Passed unchanged | 3 |  |
| 331 | `client-leads/largest-expiry-listed-as-none` | Passed unchanged | 6 |  |
| 331 | `client-leads/rest-shutdown-answers-400` | Passed unchanged | 12 |  |
| 401 | `stress/small-frames-exhaust-memory` | Passed unchanged | 27 |  |
| 402 | `stress/anonymous-page-blocks-public-reads` | Passed unchanged | 41 |  |
| 402 | `stress/expired-catalog-page-fails-other-clients` | Passed unchanged | 19 |  |
| 402 | `stress/expired-pages-block-queries` | Passed unchanged | 23 |  |
| 403 | `stress/invalid-reveals-drop-failover-reveal` | Passed unchanged | 13 |  |
| 403 | `stress/unmatched-reveals-bypass-quota` | Passed unchanged | 12 |  |
| 404 | `stress/trade-only-key-blocks-its-revocation` | Passed unchanged | 23 |  |
| 405 | `quorum/copied-bound-cancel-overtakes-order` | Passed; added copy with bound envelopes | 34 | Passed |
| 405 | `quorum/copied-cancel-overtakes-order` | Failed, as a [stated limit](../docs/compatibility.md#faults-of-earlier-rules-and-clients); adapted: padding | 36 |  |
| 405 | `quorum/copied-envelope-charges-honest-trader` | Passed unchanged | 138 |  |
| 406 | `history/overload-refuses-small-traders` | Passed adapted: rules | 72 |  |
| 408 | `client-leads/revoked-key-charges-other-trader` | Passed unchanged | 82 |  |
| 410 | `clearing/emptied-balances-escape-state-limit` | Passed unchanged | 91 |  |
| 411 | `clearing/unrequested-transfer-uses-balance-limit` | Passed unchanged | 11 |  |
| 411 | `stress/transfers-starve-recipients-stream` | Passed unchanged | 21 |  |
| 412 | `stress/anonymous-frames-block-broker-login` | Passed unchanged | 17 |  |
| 412 | `stress/anonymous-subscriptions-refuse-other-sources` | Passed unchanged | 6 |  |
| 412 | `stress/catalog-reads-take-anonymous-budget` | Passed unchanged | 35 |  |
| 412 | `stress/unread-http-replies-block-public-reads` | Passed unchanged | 46 |  |
| 412 | `stress/unread-output-blocks-anonymous-clients` | Passed unchanged | 35 |  |
| 414 | `stress/repeated-subkey-requests-starve-broker` | Passed unchanged | 68 |  |
| 415 | `clearing/small-quota-blocks-key-operations` | Passed unchanged | 18 |  |
| 415 | `client-leads/replace-ignores-lowered-limit` | Passed unchanged | 4 |  |
| 1201 | `restore/restored-matchers-fork-past-running-successor` | Passed unchanged | 48 | Passed |
| 1202 | `restore/plan-counts-previous-ledger-process` | Passed adapted: stop | 22 | Passed |
| 1203 | `reports/recover-proxy-404` | Passed unchanged | 21 | Passed |
| 1204 | `restore/recovery-leaves-history-unindexed` | Passed unchanged | 125 | Passed |
| 1210 | `restore/order-status-names-unsearched-batch` | Passed unchanged | 56 | Passed |
| 1211 | `reports/fix-sighup-leaves-orders` | Passed unchanged | 13 | Passed |
| 1212 | `reports/rest-empty-chunked-cancel` | Passed unchanged | 6 | Passed |
| 1217 | `reports/alerts-default-scrape-interval` | Passed unchanged | 143 |  |
| 1231 | `reports/tls-renewal-not-loaded` | Passed unchanged | 39 | Passed |
| 1232 | `reports/key-credential-mode` | Passed unchanged | 1 | Passed |
