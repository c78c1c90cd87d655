# The independent check of rules 5

**Problem.** Since 0.5.0 the ledger voters, keyed orders, FIX sessions, both bridges, flow control, the order of syncs, early escrow shares, the nonce index and acknowledgments were redesigned.
Their tests were written with their code. This check was extended from the manual, the schema and `go doc`, without reading `internal/clearing` or `internal/lab`. Product code was read only to explain bug 1980.

**Product:** 60fd7702. **Checker:** the directory `independent-check/` of commit 8234127b, which is kept in the history. Its README has the commands, and `plan.txt` the runs below:

```sh
git archive 8234127b independent-check | tar -x -C /tmp && cd /tmp/independent-check
./run-plan CHECKOUT OUTPUT_DIRECTORY < plan.txt
```

For 60fd7702 itself, add `--admin-log=false` to each line of the plan.

**Result.** In 58 runs of 41 scenarios, no client saw a lost, repeated or wrong result, and no time bound was missed. One promise was broken: an audit reported a false finding. Four runs failed through faults of the checker.

## Bug 1980: an audit reports the gap of a released log

In `shard-moves-archive` (seed 138), every ledger node was ready with `missing_count` 0, and the whole history had been replayed three times, each with two nodes stopped. `kiwara audit` of their data directories still exited with 1:

    FINDING: ledger:0: batches 1 to 420 are missing until the node has backfilled them, so the later ones were not read

Two nodes had been wiped, had installed snapshots, and then released the shards of `placement-3/` before its backfill ended. The release is correct, because the voters have every batch that the log has.
But such a log is never backfilled, and `history.ScanEntries` makes each gap an error. `operator/audit` never calls `ledger.IsHandedOver`, as `recover` and `check-upgrade` do.
So the finding is permanent, against docs/audit.md, where a handed-over shard is `not checked`. On a copy without the two released directories, the audit passes. No data is lost. `shard-moves-random` (seed 159), which has no archive, did not reproduce it.

Commit 3235b139 fixes it. With that fix, the audit of the same ledger directories lists both gaps as `not checked`, and exits with 0. That build cannot decode the run's matcher snapshot, which has the unreleased rules 5 of 60fd7702.

## Promises and their checks

The numbers are those of the list made for 0.4.0. R and X are the contracts of docs/rest.md and docs/fix.md, which replace most of its G and H.

| Promise | Checks | Reached by |
|---|---|---|
| P1, A5, E3, F3, F4: one outcome, at most one effect, also for a replay after a restart (nonce index) | `acknowledged_outcome`, `duplicate_outcome`, `duplicate_verdict`, `failed_then_settled`, `status_mismatch`, `definite_outcome`, `one_final_status`, `after_expiry`, `true_reason`, `resolution`, `escrow_applied` | Every run |
| P2, A1, B1 to B7, B9, B10, B13, B16, B17: clearing | `uniform_price`, `limit_price`, `input_digest`, `batch_identity`; `model_results`, `model_records` and `market_data` compare each record with a model | Every run |
| New: a unique order opens once; `amend_order` converts decimals; a session fences, counts and evicts | The model, and `record_order` | Every run, also across recoveries |
| P3: atomic settlement, zero sum | `zero_sum`, `zero_sum_read`, `posting_chain` | Every run |
| P4, C1 to C3, E4, F7: ordered streams, reads of one prefix | `monotonic_stream`, `monotonic_read`, and each read against the model at its batch | Every run |
| P5, C5, I3 to I6, I12: nothing settled is lost or changed | `history_changed`, `history_unavailable`, `equivocation`, `premature_readiness` | Every run ends with a kill of all nodes, and replays with replicas stopped |
| P6, D5, as far as a client sees | `sealing`, `reveal_mode`, `invalid_applied`, `gateway_binding` | Every run; `reveal-mode-switch` |
| P7, A6: tolerated faults cost at most 1 s and 0.1% | `tolerated_fault`, `tolerated_fault_gap`, `tolerated_fault_read`, `progress`, `stall` | `tolerated-faults`, `lying-matchers` |
| P8, A3, M1, M2: bounded backlog, fair refusal | `bounded_backlog`, `fair_overload` | `overload`, `overload-control`, `partitions` |
| P9, D7: no fee for the exchange's fault | `honest_fee`, `honest_over_quota` | Runs with trader reveals |
| F1, F8: acknowledgments verify, also deferred ones; submissions keep their order | `acknowledgment_proof`, `gateway_protocol`, `submission_order` | Every run; `deferred-acknowledgments` |
| I7, I11, L7, L8: moves, new keys and amendments under load; a replaced process exits with 0; a wipe after `can-stop` is safe | `documented_command`, `stall`, `unexpected_exit`, and P1 to P5 | `every-host-replaced`, `ledger-key-replacement`, `matcher-key-handover`, `shard-moves-*`, `*-amendments` |
| K1 to K4, K6: recoveries, also during a move and with lost ledger keys | `settled_batch_lost`, `skipped_batch_status`, and the model across the gap | `recover-*` |
| J3, J6: pruned batches stay readable; a healthy network passes its audit | `history_changed`, `documented_command` | `shard-moves-archive`; `--audit` |
| R1, R3: a change takes effect once, a definite error means no effect, and a key gets its first reply from any bridge | `rest_once`, `rest_no_effect`, `rest_reply`, `rest_repeated_reply`, `rest_conflict`, `rest_resolution` | `--bridges` |
| R4, R5: reads include what the bridge has reported; streams resume exactly | `monotonic_read`, `balance_read`, `open_orders_read`, `rest_stream` | `--bridges` |
| X1, X2, X6: once, in order, with a true answer; quotes supersede atomically | `fix_once`, `fix_order`, `fix_answer`, `fix_rejection`, `fix_quote` | `--bridges` |
| X3 to X5: each event is reported under one ExecID, also from an old copy; a start fences earlier processes | `fix_report`, `fix_repeated_report`, `fix_session`, `fix_fencing` | `--bridges faulty` |

`no-faults` also corrupts its own history, and fails unless each corruption is detected: 66 with escrow and bridges.

## Runs

The checker, its 130 clients and 13 to 17 nodes had 4 cores of a busy machine. Two networks usually shared them and saturated them, except in the runs marked *alone*. The default is `--rate 1000` and `single-site`.
The checker grew during the runs: seeds 101 to 103 had no operations of rules 5, and mass cancels and FIX's quantities are checked from seed 124 on.

| Seed | Scenario | Mode | Flags | Operations | Outcome |
|---|---|---|---|---|---|
| 101 | `no-faults` | escrow |  | 9,717 | pass, alone |
| 102 | `ledger-add-remove` | escrow |  | 43,042 | pass, alone |
| 103 | `overload` | escrow |  | 635,893 | pass, alone |
| 104 | `overload-control` | escrow |  | 43,380 | pass, alone |
| 105 | `random` | trader |  | 42,282 | pass, alone |
| 106 | `shard-moves-random` | escrow |  | 120,141 | pass |
| 107 | `recover-matchers` | escrow |  | 57,478 | pass |
| 110 | `no-faults` | trader |  | 9,578 | pass, alone |
| 111 | `no-faults` | escrow | `--bridges steady` | 16,452 | pass |
| 112 | `member-amendments` | escrow |  | 115,788 | pass |
| 113 | `recover-ledger` | trader |  | 60,726 | pass |
| 114 | `no-faults` | escrow | `--preset low-latency` | 20,639 | pass |
| 115 | `ledger-key-replacement` | escrow | `--bridges faulty` | 110,409 | pass |
| 116 | `every-host-replaced` | escrow | `--bridges faulty` | 123,244 | pass |
| 117 | `recover-ledger-keys` | escrow | `--bridges faulty --rate 500` | 24,649 | pass |
| 118 | `recover-matchers-during-move` | trader | `--bridges faulty --rate 500` | 22,113 | pass |
| 119 | `recover-ledger-during-move` | escrow | `--bridges faulty --rate 500` | 27,576 | pass |
| 120 | `gateway-kills` | escrow | `--bridges faulty` | 50,873 | pass |
| 121 | `random` | trader | `--bridges faulty` | 74,024 | `fix_rejection`: [the checker](#faults-of-the-checker) |
| 122 | `deferred-acknowledgments` | escrow |  | 118,128 | pass |
| 123 | `random` | escrow | `--preset low-latency --bridges faulty --rate 500` | 58,856 | pass |
| 124 | `partitions` | trader | `--bridges faulty --rate 500 --audit` | 42,781 | pass |
| 125 | `overload-faults` | escrow | `--bridges faulty --rate 500 --audit` | 221,454 | pass |
| 126 | `reveal-mode-switch` | escrow | `--bridges faulty --rate 500 --audit` | 41,196 | pass |
| 127 | `lying-matchers` | escrow | `--bridges steady --rate 500` | 36,134 | pass |
| 128 | `ledger-pause-rollback-6` | escrow | `--rate 500 --audit` | 21,896 | pass |
| 129 | `ledger-loss-with-matcher-restart` | trader | `--rate 500 --audit` | 0 | `harness`: [the checker](#faults-of-the-checker) |
| 129 | `ledger-loss-with-matcher-restart` | trader | `--rate 500 --audit` | 22,755 | pass |
| 130 | `matcher-rollback` | escrow | `--rate 500 --audit` | 26,721 | pass |
| 131 | `ledger-wipe-two` | escrow | `--bridges faulty --rate 500 --audit` | 20,958 | pass |
| 132 | `matcher-key-handover` | escrow | `--bridges faulty --rate 500 --audit` | 37,243 | pass |
| 133 | `all-killed` | trader | `--preset low-latency --bridges faulty --rate 500 --audit` | 38,756 | pass |
| 134 | `recover-matchers` | escrow | `--bridges faulty --rate 500 --audit` | 39,014 | `fix_fencing`: [the checker](#faults-of-the-checker) |
| 134 | `recover-matchers` | escrow | `--bridges faulty --rate 500 --audit` | 21,126 | pass |
| 135 | `every-host-replaced` | trader | `--preset low-latency --rate 300 --audit` | 39,877 | pass |
| 136 | `connection-resets` | escrow | `--bridges faulty --rate 500` | 32,251 | pass |
| 137 | `client-connection-resets` | trader | `--bridges faulty --rate 500` | 41,294 | pass |
| 138 | `shard-moves-archive` | escrow | `--rate 500 --audit` | 112,767 | **bug 1980** |
| 139 | `long-pauses` | escrow | `--bridges faulty --rate 500` | 24,895 | pass |
| 140 | `matcher-wipe` | escrow | `--preset multi-site --rate 500` | 24,801 | pass |
| 141 | `one-gateway` | escrow | `--bridges faulty --rate 500` | 14,094 | pass |
| 142 | `overload` | trader | `--bridges steady` | 342,684 | pass, alone |
| 143 | `overload-control` | trader | `--bridges steady` | 43,013 | pass, alone |
| 144 | `overload` | escrow | `--preset low-latency` | 747,707 | pass, alone |
| 145 | `overload-control` | escrow | `--preset low-latency` | 44,482 | pass, alone |
| 146 | `tolerated-faults` | escrow |  | 93,724 | pass, alone |
| 147 | `ledger-key-replacement` | trader | `--preset low-latency --rate 300 --audit` | 30,157 | pass |
| 148 | `parameter-amendments` | escrow | `--bridges faulty --rate 500 --audit` | 68,366 | pass |
| 149 | `recover-ledger-keys` | trader | `--preset low-latency --bridges faulty --rate 300 --audit` | 21,641 | `fix_rejection`: [the checker](#faults-of-the-checker) |
| 150 | `three-matchers-wiped` | escrow | `--rate 500` | 11,350 | pass |
| 151 | `ledger-corruption` | escrow | `--rate 500` | 23,847 | pass |
| 152 | `matcher-corruption` | trader | `--rate 500` | 16,785 | pass |
| 153 | `gateway-failovers` | trader | `--rate 500` | 25,309 | pass |
| 154 | `ledger-wipe-in-turn` | escrow | `--rate 500` | 21,133 | pass |
| 156 | `no-faults` | escrow | `--bridges steady` | 12,043 | pass |
| 157 | `large-books-random` | escrow | `--rate 500` | 547,931 | pass |
| 158 | `quota-bursts` | escrow | `--rate 500` | 1,100,617 | pass |
| 159 | `shard-moves-random` | escrow | `--rate 500 --audit` | 76,685 | pass |

In all: 5,872,475 operations, 963,174 reads, 50,012 repeated unique orders, 16,171 fenced requests, 1,890 evictions, 89,706 REST changes (31,099 after their key's success), and 30,997 FIX requests across 219 openings of a session.

Two more runs of `no-faults` with escrow tested `run-plan`, and passed: seed 160 with steady bridges, and seed 161 with faulty ones on the later commit 0f5bcef2, after the model had learned to count `admin_action` records.

With trader reveals on saturated cores, honest misses of the reveal window reached 29% of a run's envelopes. None was charged. Three misses were not excused, in seed 137, where the trader's own connection was reset with the reveal in it: a stated limit.

### Faults of the checker

Each was corrected. The histories of 121 and 149 were then checked again and passed, and 129 and 134 ran again with their seeds.

- **121:** `fix_rejection` reported two cancels that were rejected and then took effect. The client had resent each with PossResend after the rejection. "Resent requests" permits that, although contract 2 did not. The check now exempts only a resent cancel.
- **129:** a genesis with three ledger nodes has no `shard_hosts`, and the new choice of replicas panicked before any fault.
- **134:** the timeout of `fix_fencing`, 150 batches, counted the 399 that a recovery skipped. It fired before the second process had opened its session. It now starts at the resume batch.
- **149:** `fix_rejection` took an OrderCancelReject with a QuoteID for the rejection of that MassQuote. It was about an earlier quote, which was still Pending New and never reached a batch. The manual did not list that case. The check now compares the reports of each side of a quote instead.

## Findings in the manual

The model of rules 5 matched every record at the first attempt, and each procedure worked as written. These were corrected:

- docs/fix.md: contract 2 lacked the exception for a resent cancel, and "Quotes" the OrderCancelReject of seed 149.
- docs/recovery.md did not say that unique order IDs and sessions survive, on which both bridges depend. They do.
- docs/proofs.md's table of records lacked those of rules 5.

Still missing: rest.md and openapi.json list neither the states of a resolution nor the row types of `/v1/events` as enumerations, so a client needs sdk.md and cli.md too.

## Not covered

- **The order of syncs.** SIGKILL keeps unsynced writes, so this needs a power loss.
- **The secrecy of early escrow shares,** which no client can observe. Only liveness under wrong shares and keys was checked.
- REST's order of arrival (R2), `/v1/operations`, and the lapse of keys after an hour. FIX's `--cancel-on-disconnect`, status requests, reused ClOrdIDs, day orders at midnight and damaged journals.
- A bridge's envelopes, which stay in its process. The model takes their operations from the trader's records, and the `input_digest` of those batches from the certificate.
- The TypeScript SDK, the trading commands, the console and proofs; price bands, trader limits, history debts and traders' key changes (B8, B11, B12, B14, B15); a recovery that loses settled batches (K5); upgrades (L1 to L6); buckets.
- The target scale, network delays, and everything that landed after 60fd7702. The load uses none of the later order types, phases, fee tiers or roles.
- Of the checker's scenarios: `rolling-restart`, `matcher-crash`, `two-matchers-repeatedly`, `quorum-loss-repeatedly`, `ledger-crash`, `ledger-replacement-metric`, `ledger-damage-during-backfill`, `ledger-pause-rollback-3`, `gateway-pauses`, `outage-past-retention`, `gateway-link-delays`, `paused-matchers`, `gateway-steal-time`, `overload-failovers`, `overload-failovers-small-limit`, `cpu-starvation`, `archive-pruning`, `outage-past-default-retention`, `random-with-checkpoints`, `random-default`, `large-books`, `large-books-ledger-faults`, `large-books-checkpoints`, `long-outage`, `brief-faults`, `descriptor-limits`, `file-size-limits`, `random-32-ledgers`.

## Repetition after the new flow control, write path and snapshots

The same checker ran on later commits, with new seeds, and with `--rate 500` unless the flags say otherwise. Two networks shared four cores, often with builds and tests, except in the runs marked *alone*.
**In 41 runs of 40 scenarios, with 6,733,127 operations, no client saw a lost, repeated or wrong result. Two runs missed a time bound (bug 2062).**
They include 27 of the 28 scenarios above. `random-32-ledgers` was stopped after 10 s, for the comparison below. The other limits of the coverage remain, and most runs precede the last commits.

| Seed | Commit | Scenario | Mode | Flags | Operations | Outcome |
|---|---|---|---|---|---|---|
| 201 | 982c408e | `rolling-restart` | escrow | `--bridges faulty` | 62,720 | pass |
| 202 | 982c408e | `matcher-crash` | trader |  | 21,573 | pass |
| 203 | 982c408e | `ledger-crash` | escrow | `--audit` | 14,267 | pass |
| 204 | 982c408e | `two-matchers-repeatedly` | escrow | `--preset low-latency --rate 300` | 33,167 | pass |
| 205 | 982c408e | `quorum-loss-repeatedly` | escrow |  | 32,812 | pass |
| 206 | 982c408e | `ledger-damage-during-backfill` | escrow | `--audit` | 48,669 | pass |
| 207 | 982c408e | `file-size-limits` | escrow |  | 41,205 | pass |
| 208 | 982c408e | `descriptor-limits` | trader |  | 33,722 | pass |
| 209 | 982c408e | `archive-pruning` | escrow | `--audit` | 35,625 | pass |
| 210 | 982c408e | `ledger-replacement-metric` | escrow |  | 9,695 | pass |
| 211 | 982c408e | `ledger-pause-rollback-3` | trader |  | 22,123 | pass |
| 212 | 982c408e | `gateway-pauses` | escrow | `--bridges faulty` | 29,944 | pass |
| 213 | 982c408e | `outage-past-retention` | escrow |  | 27,561 | pass |
| 214 | 982c408e | `brief-faults` | escrow |  | 25,861 | pass |
| 215 | 982c408e | `large-books-ledger-faults` | escrow |  | 1,665,917 | pass |
| 216 | 982c408e | `gateway-link-delays` | escrow |  | 29,929 | pass |
| 217 | 982c408e | `long-outage` | escrow |  | 22,042 | pass |
| 219 | 982c408e | `cpu-starvation` | escrow |  | 31,676 | pass |
| 220 | 982c408e | `random-with-checkpoints` | escrow |  | 112,823 | pass |
| 221 | 982c408e | `large-books-checkpoints` | escrow |  | 1,612,638 | pass |
| 222 | cacc3674 | `random-default` | trader |  | 66,166 | pass |
| 223 | cacc3674 | `outage-past-default-retention` | escrow |  | 84,108 | pass |
| 224 | cacc3674 | `large-books` | escrow |  | 496,101 | pass |
| 225 | be3e3ec0 | `all-killed` | escrow | `--preset low-latency --rate 300 --audit` | 15,628 | pass |
| 226 | be3e3ec0 | `recover-matchers` | escrow | `--bridges faulty --audit` | 21,466 | pass |
| 227 | be3e3ec0 | `shard-moves-archive` | escrow | `--audit` | 98,549 | pass |
| 228 | be3e3ec0 | `recover-ledger` | trader |  | 25,780 | pass |
| 229 | cacc3674 | `matcher-wipe` | escrow |  | 19,266 | pass |
| 230 | cacc3674 | `ledger-wipe-two` | escrow | `--audit` | 18,417 | pass |
| 231 | cacc3674 | `matcher-rollback` | escrow | `--audit` | 18,547 | pass |
| 233 | cacc3674 | `ledger-corruption` | escrow |  | 17,463 | pass |
| 234 | cacc3674 | `matcher-corruption` | escrow |  | 14,283 | pass |
| 235 | cacc3674 | `recover-ledger-during-move` | escrow |  | 19,391 | pass |
| 237 | cacc3674 | `three-matchers-wiped` | escrow |  | 10,191 | pass |
| 250 | cacc3674 | `overload` | escrow | `--rate 1000` | 1,535,562 | pass, alone |
| 251 | cacc3674 | `paused-matchers` | escrow | `--rate 1000` | 64,644 | **`tolerated_fault_gap`**, alone |
| 252 | 13674c2e | `overload-failovers` | trader | `--rate 1000` | 43,960 | pass, alone |
| 253 | 13674c2e | `tolerated-faults` | escrow | `--rate 1000` | 77,680 | pass, alone |
| 254 | 13674c2e | `gateway-steal-time` | trader | `--rate 1000` | 61,031 | pass, alone |
| 255 | 13674c2e | `overload-failovers-small-limit` | trader | `--rate 1000` | 42,742 | pass, alone |
| 256 | 13674c2e | `paused-matchers` | escrow | `--rate 1000` | 68,183 | **`tolerated_fault_gap`**, alone |

### Bug 2062: a gap above one second when two paused matchers resume

Both runs of `paused-matchers` had one gap above the 1 s of P7, in ten pauses each: 1.02 s and 1.03 s. Each came as the two matchers resumed, reconnected and caught up. The 13 matchers and ledger nodes shared three cores.
The first guess was a build that ran beside seed 251 at idle priority. Seed 256 had none, which refutes that.
Four more runs alternated the nodes' commit, with the same clients. Three of four runs of the later commits missed the bound, and neither of 60fd7702, so it may be a regression. The cause was not traced.

| Seed | Nodes | Outcome |
|---|---|---|
| 256 | 60fd7702 | Pass |
| 257 | 13674c2e | **A gap of 1.16 s.** A rebase and `go vet` ran beside it, at idle priority |
| 257 | 60fd7702 | No gap, but `unexpected_exit`: two paused matchers got SIGHUP (status 129) in the second in which the launching shell exited |
| 258 | 13674c2e | Pass |

With eight otherwise idle cores per network, e2f910c5 passed `paused-matchers` with the seeds 251, 256, 257 and 258. So the miss needs scarce cores or a busy machine. That does not explain the difference from 60fd7702, and the bug stays open.
