# The final check of 0.6.0

A tester that did not write the product traced the failures of the first round, fixed two bugs, and ran the second round.
The [checker](independent-check-of-the-venue.md) is `independent-check/` of commit 81688be1, with one correction in 457236ec. The [bug scripts](bug-scripts-0.6.0.md) are `bug-scripts/` of fba0a0c4.

| | Round 1 | Round 2 |
|---|---|---|
| Product | d02d69fe | 8bd9b84e, with the fixes below, except its rebuilt `console.js` |
| Checker runs that passed | 73 of 74 | 69 of 71 |
| Scenarios | All 69 | 67, without `large-books-checkpoints` and `outage-past-default-retention` |
| Runs with escrow | 44 | 69 |
| Operations | 13,333,409 | 9,886,901 |
| Seeds | 6101 to 6515 | 7101 to 7603 |
| Bug scripts that passed | 146 of 150, seven at a time on four CPUs | 149 of 150, fourteen at a time on twelve CPUs |

**No run lost data or gave a wrong answer. One exceeded the limit of 1 s between settlements, while the disk stalled.**
Each network of the checker had four CPUs. All networks shared one disk with the scripts and with other tests.

## Failures of round 1

| Run | Symptom | Cause |
|---|---|---|
| Script 331, `largest-expiry-listed-as-none` | Its program exited after `over_quota` | **A regression in both SDKs,** fixed as [bug 2340](bug-2340-raised-class-exceeds-quota.md) |
| Script 104, `matchers-archive-into-mount-point` | The archive did not catch up in 90 s | **A bug of the matchers, also in 0.5.0,** fixed as [bug 2341](bug-2341-complete-upload-stays-in-spool.md). The nodes' logs were not kept, so the evidence is a reproduction of the symptom |
| Script 103, `new-host-skips-backfill-unverified` | No handover in 60 s | Starvation. The network cut about half of its batches of 50 ms. The statuses after the timeout show the transition at batch 1,472, and the new voters at 1,478. Alone, the same binary passed in 62 s instead of timing out after 156 s |
| Script 405, `copied-cancel-overtakes-order` | 2 of 760 orders stayed open | The [stated limit](../docs/compatibility.md#faults-of-earlier-rules-and-clients) of clients of 0.4.0 |
| `no-faults`, trader reveals, seed 6101 | `coverage`: no fenced session request | The load was too small: 4,750 operations, where every other run had over 11,000. The history has 61 session requests, each with a current generation, so none had to be fenced. Longer runs with that preset and mode fenced as few as 8 of 268 |

## Failures of round 2

| Run | Symptom | Cause |
|---|---|---|
| `lying-matchers`, escrow, seed 7203 | `tolerated_fault_gap`: 1.10 s during `slow-leader` | The disk. For that batch all seven matchers logged `store` as the slowest stage, with 527 to 729 ms, while the scripts and package tests ran. Seed 7503 passed after the scripts had ended |
| `all-killed`, escrow, seed 7406 | `order_status_read`: rejected, where the model had no order | The checker. The TypeScript client's first order met a halted market, and the status agrees with that record. The model copied the record without setting the order's state. The same history passes with 457236ec |
| Script 406 | It exited at once | It was started without the path of the checker of 0.5.0. With that path it passed |

## After the last fix

[Bug 2360](bug-2360-reseal-shows-raised-class.md) then changed how both SDKs reseal an envelope. Its author, and not the tester, ran seven scenarios with escrow on 4c1d3f4a, the release's code, and all passed:
`reveal-mode-switch` with each preset (seeds 8101 and 8102), `parameter-amendments` (8103), `member-amendments` (8104), `paused-matchers` (8106), `quota-bursts` (8107), and `lying-matchers` with seed 7203, which had failed beside the disk's other writers.
That author also read the model's correction in 457236ec, which only adds an expected state. The bug scripts were not run again.

## Not covered

- The three scripts of bug 405 passed in round 2 without their trigger, because the faulty matcher forged no proposal. Two further runs of `copied-cancel-overtakes-order` forged none on either commit.
  On one CPU it forged three, and no order stayed open. So only round 1 tested that bug.
- Round 2 had two runs with trader reveals.
- Power loss, upgrades, proofs, the console, the trading commands, buckets, `rotate`, `fix-feed`, the holder register and PostgreSQL.
- Price bands, state and history limits, the replacement of a trader's keys, read-only scopes, and a recovery that loses settled batches.
- The new order types through the bridges or TypeScript, whose client sends only one-batch limit orders and is never killed.
- The scale of the brief. The checker's population is too small for the new epoch of bug 2280, and its load did not find bug 2340.
