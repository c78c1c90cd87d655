# Simulating changes of the ledger's voters

**Problem.** Moves, key replacements and revocations had had four rounds of fixes in code that the simulator never ran. [Certified voters](ledger-voters.md) replaced that mechanism, and its model covers neither messages, liveness nor releases.
[testing.md](../docs/testing.md#changes-of-the-ledgers-voters) lists the steps and the invariants of the runs that now do.

## Decisions

| Question | Choice | Reason |
|---|---|---|
| Which runs use the real link policy | All | One code path. No existing seed or script needed a change |
| Add the steps to the existing runs | No, a separate kind | Those restore ledger disks from backups, which pass for witnesses, so the check of surveys would not hold. Their regression seeds also keep their draws |
| Where the monitor gets the voters | The text of the amendments, and the sections of synced records | It shares no quorum logic with the product, and so finds the weakened rules |
| How often it reads a disk | At each new announcement, release, exit and wipe | It scans a copy of the synced state. That is 13% of a run, which takes 0.85 s of CPU time |
| Check surveys or forks | Surveys, and plans from the disks that are behind | A fork also needs a backup at just the right batch. A short survey shows the same fault in far more runs |
| What follows a rollback of every matcher | Their current disks return | The run can then check liveness too. A backup is used only if it lacks a settled batch, because anything else is indistinguishable from a restart |
| Messages of a closed link | Dropped in these runs, as by the transport | An announcement expires with its connection, so a later delivery would revive a dead replica |

The check that a node keeps what it has announced became narrower in one case. A shard that returns to a host starts a new log, which after a restart can be behind the released one (seed 1318).
The batch may now fall only across batches in which that replica was no voter.

## What the injected bugs showed

The first 200 seeds passed, and said little. Four of the five weakened rules were found at once, but three further bugs needed better faults:

| Missed in 60 to 100 seeds | Cause | Change |
|---|---|---|
| A wiped host that stays a witness | Rare: it needs a stale replica, a wipe and a restart on one side | Runs that end beyond the fault limit. They also found bug 1462 |
| An early release; an early wipe | A history of 50 batches is copied within a batch interval | A range of old batches is withheld from a new replica |
| Still, with random ranges | Two replicas rarely lacked the same batch | Half of the ranges start at batch 1 |

The first seeds that found the eight bugs were then 1, 4, 44, 49, 34, 49, 8 and 117, in the order of [EXECUTIONS.md](../internal/lab/EXECUTIONS.md#injected-bugs).
The reversals of the fixes of 1460 and 1463 are not among them: each takes about 150 seeds, and unit tests cover both.

## Bugs in the new mechanism

| Bug | Effect | Approximate frequency |
|---|---|---|
| [1460](bug-1460-retired-key-is-never-dialed.md) | A retired process never gets a link | 1 in 150 seeds |
| [1461](bug-1461-replaced-key-without-shards.md) | A replaced key without shards never exits | 1 in 1,500 |
| [1462](bug-1201-every-answer-is-no-read-quorum.md) | Restored matchers take empty disks for a first start, and can fork | 1 in 200 |
| [1463](bug-1463-stale-matchers-confirm-a-witness.md) | Surveys and plans miss settled batches | 1 in 150 |
| [1464](bug-1464-fetches-from-former-keys.md) | Settlement resumes late | 1 in 1,000 |
| [1465](bug-1465-release-to-lagging-voters.md) | A release leaves one copy | 1 in 1,200 |

Bug 1463 was suspected from reading, after thousands of seeds had passed: no partition had cut off more than f matchers together with a wiped node. A fault that is never drawn is the likeliest gap that remains.

`TestDisasterSeedsWithVoterChanges` found no loss, but the planner refused 4 of about 600 seeds although it had every disk of the surviving role.
In seed 573, with a `max_unsettled_batches` of 2, the new voters had stopped before the old ones, and a directory that is further behind than that limit may be a backup. The test now uses the default limit.
The same cause was first assumed for the refusals with `--lost ledger`. Seed 1051 disproved that, and is the open [bug 1466](bug-1466-deleted-snapshot-returns.md).

## The audit after a disaster

An audit at the end of that test first reported missing inputs in 6 of 60 seeds, and was removed without a trace of their cause. It is back, and both disaster tests now compute the findings that they expect.

- **One kind of finding occurred,** in 32 of 255 seeds, all with `--lost matchers` and an archive: the inputs from some segment up to the recovery's last batch. Only matchers hold inputs, and they upload a segment once it is complete and settled.
  Keeping more would make settlement wait for a store.
- **The old check excused any such tail,** however long. The new one requires each segment that the ledger had announced 300 ms before the disaster, the exact batches of each finding, and a recomputed result for every other batch.
- **Wrong guess: a segment is uploaded 300 ms after it settles.** Seed 13 of `TestDisasterSeeds` disproved it. Ledger nodes announce to the matchers only once per four batches by default.
- **Wrong guess: the results can reach a store before their inputs,** so that the audit starts early, or `--lost everything` keeps a batch without inputs. No seed did, not even with a `max_unsettled_batches` of 2 to 7 or segments of two to five batches. The test waits for both anyway.

## The old mechanism

The runs were ported to release 0.5.0 (db430be6), on a branch that is not part of the history. The port has these parts:

- `daemon/membership.go` is copied into the simulator, unchanged but for one constant.
- A node's generation exists only in the simulator. The keys of a node share one link, which the earliest key that both ends accept takes.
- The monitor keeps the checks of surveys and of liveness, but for the releases, which 0.5.0 did not promise. It counts any two replicas as a write quorum, and reads no disk.
- A "transition", for the timing of a split, is the 10 batches after an effective batch.

| Bug | Seed | Violation |
|---|---|---|
| 1201 | 2466 | A survey ends at batch 7 of 32. It has the answers of two empty disks and of a previous process, while that one's successor runs with batch 32 |
| 1141 | 1423 | A new process waits 60 s for batch 32. Its siblings' previous processes have its links and lack the same batches, while their successors hold them |
| 790 | 100456 | The added hosts take over at batch 19 and are cut off at 21. The revoked hosts settle batch 22, and a survey of the added ones ends at 21 |

The unfocused seeds from 1001 found the first two. **They did not find 790.** That took two more faults, which the current runs have too: joining replicas that reach neither the leaving ones nor one gateway,
and lost kinds of messages from the matchers to the leaving ones. It also took runs of only one move, its revocation and one split, at any time up to 20 batches after the effective one. One of 700 such seeds found it.

About 4% of the old seeds did not resume settlement or could not read the history with one dead replica. Seeds 144, 371 and 470 had short surveys too. Those were not traced to bug numbers.

## Not simulated

- Replacements of a matcher's key. The monitor and the operators' signatures assume one key for each index.
- Damaged or restored ledger disks, and an archive, together with the checks of the disks.
- Retired keys that lie.

Two former entries of this list are now faults of the runs. A link that stays open after its peer was wiped found [bug 1700](bug-1700-wiped-replica-announced-more.md) in 5 of the first 100 seeds.
Lies about ready configurations found nothing. Seed 309 showed that `can-stop --wipe` could wait 20 s for a node's [bound](bug-1463-stale-matchers-confirm-a-witness.md), because each poll asked only three matchers. It now asks all that have been silent.

## 20,000 seeds

| Commit | First seed | Seeds | Result |
|---|---|---|---|
| 580ba199 | 7000000 | At least 2,600, then stopped | Four timeouts of `can-stop`, which e55e6268 fixed |
| e55e6268 | 8000000 | At least 15,000, until the machine ran out of memory through other work | No failure |
| 7e91bd6e, with the paced window, the mirrored vote log and early shares | 9000000 | 20,000, in 11 minutes on 32 vCPUs | No failure |
