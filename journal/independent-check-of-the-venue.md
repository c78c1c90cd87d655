# The independent check of the venue's features

## Problem

The [check of rules 5](independent-check-of-rules-5.md) had no post-only, market or notional orders, phases, scoped keys, account controls, fee tiers, roles, restricted assets or book streams,
and used neither the TypeScript SDK nor the database index. A tester that did not write the product added them from the manual, the SDKs' references and `proto/`. The checker's `PROMISES.md` lists the new promises and their checks.

## Result

**No run broke a promise: 58 runs of 48 scenarios, with 7,740,753 operations; 33 used trader reveals.** Two or three networks shared four cores, except for the seeds 401 to 410.
The seeds below 400 ran on 4920b5a0 or 106795bb, 401 to 410 on 46b71c94, and the others on 930c4b2f.
`no-faults` corrupts its own history in 94 ways with trader reveals and bridges, 29 of them new, and each was detected. No defect was injected into the product itself.

| Seed | Scenario | Mode | Preset | Operations | Outcome |
|---|---|---|---|---|---|
| 310 | `no-faults` | trader |  | 6,855 | model: scope, log |
| 311 | `recover-matchers` | trader |  | 37,193 | pass |
| 312 | `random` | trader |  | 37,111 | model: flag |
| 313 | `recover-ledger` | escrow |  | 33,435 | model: flag |
| 314 | `all-killed` | trader | low-latency | 27,417 | pass |
| 315 | `matcher-wipe` | trader |  | 20,350 | model: filter |
| 316 | `lying-matchers` | escrow |  | 51,731 | pass |
| 317 | `ledger-wipe-two` | trader |  | 23,104 | model: filter |
| 321 | `matcher-key-handover` | trader |  | 39,371 | model: flag |
| 322 | `ledger-key-replacement` | escrow |  | 65,875 | model: flag |
| 323 | `every-host-replaced` | trader |  | 51,671 | pass |
| 324 | `recover-ledger-keys` | escrow |  | 22,415 | pass |
| 325 | `partitions` | escrow | low-latency | 24,713 | pass |
| 330 | `no-faults` | escrow |  | 10,212 | pass |
| 331 | `gateway-kills` | escrow |  | 28,657 | pass |
| 340 | `recover-ledger` | trader |  | 35,051 | pass |
| 341 | `recover-matchers-during-move` | escrow |  | 26,901 | pass |
| 342 | `quorum-loss-repeatedly` | trader |  | 28,154 | pass |
| 343 | `large-books-random` | trader |  | 618,698 | pass |
| 344 | `random-32-ledgers` | escrow |  | 75,502 | pass |
| 345 | `reveal-mode-switch` | trader |  | 44,972 | pass |
| 346 | `archive-pruning` | trader |  | 35,996 | pass |
| 347 | `long-outage` | escrow |  | 26,276 | pass |
| 348 | `one-gateway` | trader |  | 14,409 | pass |
| 350 | `parameter-amendments` | trader |  | 94,330 | pass |
| 351 | `recover-ledger-during-move` | trader | low-latency | 28,021 | pass |
| 352 | `member-amendments` | trader | low-latency | 55,681 | model: call |
| 353 | `client-connection-resets` | escrow |  | 41,297 | pass |
| 354 | `matcher-rollback` | trader | multi-site | 38,981 | pass |
| 355 | `three-matchers-wiped` | trader |  | 14,348 | pass |
| 356 | `quota-bursts` | trader |  | 1,079,395 | pass |
| 357 | `shard-moves-archive` | escrow |  | 100,577 | pass |
| 358 | `gateway-pauses` | trader |  | 29,340 | pass |
| 360 | `overload-faults` | trader |  | 529,655 | pass |
| 361 | `ledger-corruption` | trader | low-latency | 16,512 | pass |
| 362 | `long-pauses` | trader | low-latency | 17,492 | pass |
| 363 | `large-books-ledger-faults` | escrow |  | 1,164,418 | pass |
| 370 | `deferred-acknowledgments` | escrow |  | 133,394 | pass |
| 401 | `no-faults` | trader |  | 11,637 | pass |
| 402 | `tolerated-faults` | escrow |  | 106,214 | pass |
| 403 | `overload` | trader |  | 1,180,069 | pass |
| 404 | `overload` | escrow | low-latency | 759,623 | pass |
| 405 | `recover-matchers` | escrow | low-latency | 23,181 | pass |
| 406 | `gateway-steal-time` | trader |  | 68,989 | pass |
| 407 | `no-faults` | escrow | low-latency | 5,190 | pass |
| 408 | `overload-failovers` | trader |  | 49,355 | pass |
| 409 | `paused-matchers` | escrow |  | 83,376 | pass |
| 410 | `recover-ledger-keys` | trader |  | 21,789 | pass |
| 421 | `reveal-mode-switch` | escrow | low-latency | 43,464 | pass |
| 422 | `ledger-replacement-metric` | escrow |  | 12,327 | pass |
| 423 | `connection-resets` | trader |  | 35,299 | pass |
| 424 | `ledger-add-remove` | escrow | low-latency | 25,081 | pass |
| 425 | `ledger-pause-rollback-3` | escrow | low-latency | 17,349 | pass |
| 431 | `recover-matchers` | trader | low-latency | 35,638 | pass |
| 432 | `long-pauses` | escrow | multi-site | 24,570 | pass |
| 433 | `large-books` | trader |  | 468,326 | pass |
| 434 | `matcher-crash` | escrow | low-latency | 17,876 | pass |
| 435 | `brief-faults` | trader | low-latency | 21,890 | pass |

Before the load was extended, `lying-matchers` (302), `member-amendments` (303) and `matcher-key-handover` (304) passed on 4920b5a0, `random-32-ledgers` (301) failed as described below, and `ledger-key-replacement` (305) was stopped unfinished.

## Faults of the checker

Eight runs differed from the model. Each difference was traced to a second reading of the manual, the model was changed, and the same history then passed.

- **Flag:** a block that is cleared in the same batch still closes the account's orders. The first guess, a removal from an allowlist that was reverted, did not explain seed 321.
- **Scope:** a scoped key's replace of an unknown order gets `unknown_order`.
- **Log:** the `approve` of a proposal has its own `admin_action`.
- **Filter:** a history by account includes flags and allowlist entries. `queries.proto` says so, but the comments of both SDKs exclude them.
- **Call:** a call starts in the batch that sets `call_until_ms`, so a halted market stays in it.

Seed 301 reported `history_unavailable`, because the final replay kept only every third of 32 ledger nodes, and so stopped all replicas of one shard. It now keeps one of each, and still requires the whole history. That history could not be checked again; seed 344 ran instead.

## Not covered

- Power loss, upgrades, proofs, the console, the trading commands, buckets, `rotate`, `fix-feed`, the holder register and PostgreSQL.
- Price bands, state and history limits, the replacement of a trader's keys, read-only scopes, and a recovery that loses settled batches.
- The new order types through the bridges or TypeScript, whose client sends only one-batch limit orders and is never killed.
- The scale of the brief.
