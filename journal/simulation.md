# The simulator

The goal was 100,000 seeds of the whole system, SDK included, and proof that its checks can fail, with no test branch in
production code.

## Variants by overlay

Injected bugs and a cheap signature both need different production code. Flags would put "quorum of four" into the binary,
and build tags would put it into the tree. `go test -overlay` applies text patches at build time instead. The price is that
patches break when the code changes: the signature patch broke twice within 20 minutes, once by no longer matching and once
because a new signing function bypassed it. A unit test catches the first kind, and every seed fails on the second.

A seed costs 0.2 to 0.3 core-seconds with the hash signature, on a busy AMD EPYC (Zen 5).

## A clean sweep was not evidence

The first 2,500 seeds found no bug, so I tested the simulator instead of trusting it.

| Weakness | How it showed | Change |
|---|---|---|
| "Reading above the watermark" was never found | 0 of 20 seeds | The patch removed one of two guards, so it was no bug. With both: 24 of 40 |
| "Counting a signer twice" was rarely found | 1 of 20 seeds | One fault now sends every kind of forged certificate: 10 of 40 |
| Missing chunk syncs showed only as a stall after a power loss everywhere | 3 of 40 seeds, with chunks *never* synced | Sampled votes are checked against a copy of the synced disk. That finds a vote that is merely early |
| No run rolled a 64 MiB segment, missed a cache or shared a verification | Reading the constants | The overlay shrinks them |
| Nothing read old history after a wipe | Reading the checks | One client replays from batch 0 at the end |

## Failures

| Seeds | Cause | Resolution |
|---|---|---|
| 4 of about 10,000 | Settlement gaps of 1.02 to 1.06 s with two faulty matchers. In the seed that I traced, two consecutive leaders timed out just as the longer reveal window after a start ended | Fixed in consensus (see `consensus.md`); `TestLeadersThatFailSoonAfterTheStartAreMasked` fails on the old code |
| 5 of 2,500 | False: the search for plaintext matched another envelope with the same body | The check decodes the frame |
| 3 of about 6,000 | False: the checker took clients that were all cut off for a backlog | See `checker.md` |

After the consensus fix, seeds 100,001 to 155,000 ran in ranges of 5,000 on eleven successive commits. Only two of the false
backlog reports above occurred, and no safety violation.

A failing seed is a poor regression test, because any change to a message or a timer gives it a different run. Failures
therefore become scripted executions.

## 100,000 further seeds

Seeds 1,000,001 to 1,100,000 at d5467f5 had no safety violation and seven liveness failures.

| Seeds | Cause | Outcome |
|---|---|---|
| 1018746 | Only a lying matcher offered the newest snapshot, and a stalled download could be replaced only by a newer one | Any other snapshot may replace it. The seed passes with that change alone; `TestStalledDownloadFallsBackToAnOlderSnapshot` keeps it. Slow senders are in `matcher-recovery.md` |
| 1006692, 1017290, 1035649, 1037637, 1063746, 1072125 | At the first start, both pairs of twins abstained, and so did a correct matcher with an empty log, which leaves no quorum | `kiwara init` now creates the vote log (`matcher-recovery.md`). All six seeds pass with that change alone. They also failed without the overlay, so `go test` runs them, beside `TestMatcherThatStartsLateCompletesTheQuorum` |

## 100,000 seeds on 0.2.0

The simulator now also flips one bit on every matcher at once, and every matcher writes a checkpoint each five batches. Seeds 2,000,001 to
2,053,500 ran on 16 commits from e5ac048 to d4f0f35, with 192,611 restarts from a checkpoint and 51,458 snapshot downloads. None failed.
Neither did the next 46,500, on d67101e.

That does not cover everything. Two checkpoint bugs (`matcher-recovery.md`) were found by reading the code, and the simulator
injects no memory corruption, which one of them needs.

## Escrow and amendments

The seed selects the mode by its remainder, not by a draw, so the regression seeds keep their genesis and faulty nodes. HPKE takes its ephemeral key
from the operating system, so the trace checksum omits the bytes of key responses. A seed costs 0.26 s of CPU over all variants. X25519 is 5% of that
and the rest of the profile is flat, so only signatures are substituted.

| The first 7,000 seeds found | Cause |
|---|---|
| An envelope ended `expired` although it had settled `over_quota` | The SDK waited for a resealed envelope's other version, but `over_quota` uses the nonce |
| A settled envelope had the verdict `nonce_reused` | That was the verdict of its other version |
| The SDK refused every escrowed order, for a header 32 minutes ahead | The matchers' clocks had jumped forward. Batch time never decreases, so that would have outlasted their repair |
| A gap of 1.1 s after a switch to trader reveals | The escrow batches had opened no window, which looked like an outage |
| A gateway never caught up | The simulator: it drew a task's duration on enqueueing, so a repaired machine had 40 s of slow work left |
| An honest trader was charged | The new check was too wide: a gateway's slow network delays its client links, which no gateway can tell from withholding |

On commit e114bd6, 122,970 new seeds in ranges from 8,000,000 and 10,320,000 had one failure. Seed 10321853 was a false report of P7 by the checker, and passes since its correction.

Seed 40251113 (1 of 44,800 on a4b0bca) falsely reported a vote before a chunk's sync. `bit_flips` had hit the signature of the synced chunk,
which the matcher corrects on each read, and the monitor searched the raw log for that signature. The monitor now also accepts the signature
with exactly the injected flip, if the log held it intact before. Reproducing the report needs the small segments of `simulate seeds`.

## Seeds 41250155 and 41240192

Seed 41250155 was a defect in rules 3. Clearing truncated the quota weight of a compact envelope's slot to an integer, so 4 wasted slots that use 7 of the quota cost 4.
The matchers therefore throttled a trader later than the checker's model, which follows `docs/market-rules.md`.
Clearing now multiplies first, and rounds up per envelope.

Seed 41240192 was a false report. The only writer of snapshot 15 had a full disk while the durable store corrupted writes, so it dropped the snapshot, as `docs/archive.md` specifies.
Injected faults then damaged the other store's copy, and every batch was still recomputed.
The check now also excludes a writer that logged the drop of that object with `ENOSPC`. The durable store must still lack an intact copy.

On a4b0bca, 44,800 new seeds from 40,000,000 and 5,600 with `--archive` from 41,000,000 had only the three failures above.
