# Matchers that are rolled back together

## Problem

A restarted matcher asked only its peers what it had missed. With all seven restored from one backup, nobody contradicted anybody.
`TestMatchersBehindTheLedgerWait` reproduced it on real processes of 0.2.0: a ledger node exited with "the network has forked" at batch 14.
`TestNoMixOfMatcherDisksForks` runs the 36 mixes of old, empty and current disks under three ledger conditions. 0.2.0 failed 25 of these 108 runs.

## Options

Only the last was built; the others were rejected by argument.

| Option | Outcome |
|---|---|
| Compare only when signing the result of the ledger's latest batch | Too late: the cuts before it are certified, so traders hold conflicting acknowledgments. |
| Refuse to sign anything at or below that batch | Certificates are not stored. A replica that is behind needs the unsettled ones signed again. |
| Vote only once the *finalized* chain reaches that batch | A power loss can leave finalize votes but no certificate. With two matchers down, only new votes finalize that block. |
| Vote once the *notarized* chain reaches it; sign everything else once its header is reproduced | Chosen. Clearing needs no signature, so the wait cannot deadlock, and the hash chain makes one comparison cover all earlier results. |

Votes are held back as well as reports. Otherwise restored matchers would vote again in old views, and the current disks could not simply be put back.

## Which ledger nodes to wait for

All of them would let one dead node block a start. The first majority of a shard can be an empty and an old replica.
So a matcher waits for all, or for 2 s after a majority of every shard, which is eight times the longest redial delay.
A start therefore takes 2 s longer while a ledger node is down, and does not complete while a shard has no majority, when nothing could settle anyway.
If the only current replica is slower than that and every matcher is old, they sign until its first announcement arrives.

## A wrong guess

One run (1 old, 5 empty, 1 current) still had conflicting votes. I blamed the old disk, whose unrevealed rollback the fault model excludes, and exempted it from
that check. The run failed unchanged, and the exemption was removed. Abstention was bounded by the first five answers, and those can come from peers that
have lost the same views. The bound now rises with every answer and at the end of recovery. 432 runs (four seeds per case) then passed.

## 11 unsettled batches

The bound is right, and the figure measures something else. Matchers cut at most 10 above the watermark, which the simulator checks on every report.
Clients count from the last batch that a gateway has read and delivered. `TestBacklogBoundCountsFromTheWatermark` stalls the ledger between
a batch's commit and its delivery: the cut stops at exactly 10 above the watermark, and the gateway counts 11.
Making cuts wait for delivery would let one stalled gateway stop the network.
