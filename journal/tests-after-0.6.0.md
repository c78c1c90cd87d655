# Independent tests of 0.6.0 and of its first fixes

Three testers tried 0.6.0 for 35 to 55 minutes each, and six more tried the fixes for 10 to 25. All ran on eight shared cores at a light load, so none of this says anything about time limits or the peak.
Commit 151de544 has their scripts under `finds/`. Each takes a binary, a directory and a first port, and passes with `--control`.

| Part | Finds | Of those, open |
|---|---|---|
| Core of 0.6.0 | 3501 to 3504 | 3502 to 3504 |
| Clients and connectors of 0.6.0 | 3520 to 3526 | 3524, 3525 |
| Operators' tools of 0.6.0 | 3540 to 3544 | 3541, 3543, 3544 |
| Fixes of the SDKs, REST and reads | 3585, 3586 | |
| Fixes of recovery, backups and schedules | 3595 to 3597 | 3597 |
| Fixes of FIX and quotas | 3615 to 3617 | 3617 |
| Rules 6 | 3625, 3626 | 3625 |
| Fixes of 3540, 3585, 3501 and 3542 | 3635 to 3637 | 3636, 3637 |
| Fixes of cancel on disconnect | 3640, 3641 | Part of 3640, 3641 |

Nine were caused by a fix: 3595, 3596, 3615 to 3617, 3626 and 3635 to 3637. No tester has tried the fixes of 3595, 3596, 3615, 3616, 3626, 3635, 3640 and 3645. That of 3301 was only read, and not run at the peak.

The independent checker passed 11 of 12 runs of 0.6.0 with `--light` (seeds 35001 to 35012). `all-killed` with seed 35009 failed, which led to 3504. It does not model rules 6 yet.

## Scripts that need another procedure

| Scripts | Change |
|---|---|
| 3008 to 3010 | Repeat `recover plan` with the `--accept-lost-records` that its refusal prints |
| 101 | Leave `birth-time` out of the copied directories |
| 3501 | The client now leaves the faulty gateway, which the script takes for an error of its own |

## Leads

Seen, and not traced:

- A gateway that was cut off for longer than `retained_batches` stayed at "catching up" until a store answered.
- After a store outage, matchers logged "missing or corrupt when read back" for `.finalization` objects, twice.
- With 1,024 shards, a ledger node bypassed a correct matcher during a catch-up. The fix of 3301 covers only matchers as receivers.
- With a paused bucket, `audit` took 14 s to stop on SIGTERM.
- A statement listed a transfer whose segment no store and no voter had (3635).
- An idle trader's stored REST cut was up to nine batches behind its `Kiwara-Batch`.
- After a restore, a repeated FIX Canceled report kept its ExecID with another ClOrdID.
- 102 of 1,500 FIX market orders were rejected on a healthy link of 300 ms when a TestRequest followed them, by the 0.5 s rule of 3107.
- While another client floods the quota, 15 to 44% of a light client's orders get `over_quota`, against 0, 2, 5 and 70% in 0.6.0 (3616).
- TypeScript queues no query beyond 64, so its own reads made `placeMarketOrder` fail once.
- One of 106 snapshots of 200 books differed from the reference stream, probably because that had ended. A second run excluded such snapshots, and had none (3303).

By reading:

- **Recovery.** The planner ignores `birth-time`, so a restored ledger copy that never started counts as a witness. Replacing a store at the same path during an upload could advance `progress` past missing segments.
- **Wipes.** `can-stop --wipe` never approves a dead matcher if the archive was enabled late, and opens every bucket for a ledger node. A release checks the lowest shard first, so slow stores may starve the last.
- **FIX.** A sequence reset scans every ClOrdID under the journal's lock, which near 30 million would trip the disk watchdog. The search without a journal takes an empty history for "no own orders". A quota of 1 slot admits no request.
- **REST.** A keyed handle with a `timeout` below about 35 batches never resolves to `expired`, which the default is with 1 s batches. A resolution that waits for a dead gateway holds one of eight slots.
- **SDKs.** A cancel that is refused in a stall and overtaken by a later order ends as `expired`. A lying gateway can start a new client's stream at an old batch.
- **Rules.** A suspended issuer can send `set_holder`. Replacing a holder's keys keeps its approvals. Full keys share 256 connections, as in 3625. A trade-only scoped key may read another account's rejection as its order's status.
- **Schedules.** One of several phases that is run on a weekend closes an open market in about 5 s.

Not reached: clock jumps, long idle periods, a real midnight, the archive after a power loss, restores by `rsync` and restarts on other file systems than ext4 and overlayfs, and call orders in the simulator and the promise check.

## Expected failures

Each was seen to fail for its stated reason, and most were not tried against a fix. Those of 3007, 3015, 3016, 3525, 3637, 1234 and 2002 assume one of several possible fixes, and that of 3020's ledger key contradicts a documented cost.
The tests of 734 and 800 show fixable cases that their entries lack: a restore rebuilds no receipt for a cancel that the exchange rejected, and an initiator whose clock is 30 s behind gets an older order's status.

These have none: 218, 323, 330, 416, 417, 501, 745, 988, 1043, 1221, 1440, 1460, 1620, 1640, 1842, 1880, 2062, 2100, 2160, 2161, 3011, 3017, 3117, 3120 to 3123, 3207 and 3211.
