# Certified ledger voters

U is `max_unsettled_batches`. [docs/protocol.md](../docs/protocol.md#ledger-voters) describes the result.

## The problem

In release 0.5.0 several placements could settle one batch, and five functions inferred which from fences, takeovers and revocations. Two keys of a ledger node shared one link, which timers in `daemon` assigned,
and which the simulator never ran. Four passes of fixes each added a rule. They left two forks ([790](bug-790-revoked-hosts-fork-restored-matchers.md), [1201](bug-1201-every-answer-is-no-read-quorum.md)),
a plan that dropped settled batches (812), and eight halts or losses around key replacements (961, 980, 1004, 1005, 1049, 1141, 1143, 1144).
The journal of bug 790 had already concluded that no rule on the ledger nodes alone can work: a revoked host cannot tell late successors from ones that are cut off and have taken over.

## Options

| Option | Decision |
|---|---|
| Decide the write quorum in the matchers' log, as Vertical Paxos does | Chosen. Completeness changes too often to log, so it only gates the reports |
| Carry that decision in an automatic amendment | No. It would take the sequence number that operators are signing, and older Go clients ignore every amendment after an unknown kind |
| Switch at the effective batch | No. One mistake, a host that is not started, halts the network, and a halted network finalizes no amendment ([bug 201](bug-201-revocation-applies-early.md)) |
| A joint quorum of both configurations for writes, as in Raft | No. It suffices that readers consult both, because the backlog bound limits how far the next settled batch can be. Writes keep one majority |
| An identity for each disk | No. With one replica dead and one wiped, the shard could not settle the batches that would admit the new disk |
| An identity for each key | Chosen. A key replacement becomes a move, and no link is shared |
| Put the voters in the result header | No. Clients verify that header. A section of each slice reaches the same certificate, and clients never get it |

## Safety

A witness holds every batch that it has announced. Suppose that a read quorum ends at H although a later batch has settled, and let M be the first batch above H to get a write quorum on that shard.
A correct matcher reported cut M within U of its watermark, which was then at most H, so M ≤ H + U. A configuration becomes `current` only after U batches have named it as `next`, so M's `current` is one of H's two.
A majority of it announced M, and a majority of it answered as witnesses. One replica did both, so H ≥ M.

An exhaustive model of one shard (U = 2, six batches, one wipe, two disjoint or three overlapping configurations) found no violation in 12.7 million states, and one for each of five weakened rules:
a transition that is one batch shorter, `next` also settling, a survey without `current`, one without `next`, and a wiped host that stays a witness. It omits message delay, liveness and the release of shards.

False readiness costs only availability. A ledger node that was restored from a backup still passes for a witness, which is why a survey waits 2 s for the other voters, and a starting gateway for all of them.

## Changes to the first design

| First design | Built | Reason |
|---|---|---|
| Every slice has the section | Only from the network's first live amendment on | A section makes an empty slice carry a 16-byte salt key, which does not compress: 220 MB a day for 32 idle shards, by calculation. A network without amendments keeps its bytes and its cost |
| Omit the section whenever the voters are those in force (considered) | Not built | A former voter that has missed the amendment would read its own configuration into a later batch, which is bug 790 again |
| A slice without the section implies the configuration in force | That is `current`, and `next` is the one in force U batches later | Otherwise the read rule fails for the last U batches that release 0.5.0 settled before an effective batch |
| A ledger node closes a retired sibling's link once it has sent its inventory | It never does, and limits what that sibling gets | A replaced process that was down at that moment would never be released, and so never exit. The retiring key dials, so that nobody dials a dead address for ever |
| A read quorum uses the voters of H | After a known recovery, those of its resume batch | A recovery changes the voters without a transition |
| The section has a record | It has none, and a second section states `next` | Every reader of records passes it unchanged, and it takes 3 bytes |
| A gateway's start bound needs every voter's announcement | It also needs a read quorum | Three former voters that were wiped and started again announce batch 0 of the genesis configuration, which would have bounded the watermark at 0 |

An upgrade could initialize the voters from the reports instead of the configuration in force, and so complete a move that release 0.5.0 has left half done. That was not built: it would be a second mechanism for one rare state.

## Wrong guesses

- Empty disks first counted at a network's first start, as in release 0.5.0. That [still forked](bug-1201-every-answer-is-no-read-quorum.md), so a new network now needs the records of `kiwara init`.
- The first cut was to initialize the voters through `GetFollowingVoters`. That reads the last recovery, which an audit knows before it replays earlier blocks, so the replay would have differed. It reads only the configuration in force.
- Two of the first 200 simulator seeds halted after a restart of every node at batch 1. Its ledger nodes started without the record that `kiwara init` writes, and had stored the batch before the matchers confirmed them as witnesses.
  The simulator now writes that record. Counting empty disks for the first U batches would have ended the halt too, but can fork. A restart from the genesis with `trust_vote_log` keeps that window of one batch, and then needs `kiwara accept-loss`.

## Measurements

On a shared 32-core machine under other load:

- `BenchmarkWatermarkOfOneBatch`, which encodes, decodes and counts three announcements: 42 µs per batch with 32 shards, and 1.4 ms with 1,024. The first version searched each list of shards linearly, which was quadratic; that was found by reading.
- The peak workload was not compared with release 0.5.0. A network without a live amendment gains 2 bytes per cut report and three lists of shards per announcement, and no message, signature or sync.
- The design expected 1,200 fewer lines of source. The nodes' packages stayed about as large: fences, takeovers, link timers and older protocols went, and configurations, promotion and inventories came. The operators' tools grew.

## Costs

- A change needs a running majority of the previous voters until it completes, U batches or more after its effective batch. In release 0.5.0 the new hosts could settle alone.
- A replaced key votes until its successor is ready, even if it was stolen. One host that never starts delays a whole configuration.
- If most replicas of a shard lose their disks and the matchers restart, an operator must run `kiwara accept-loss`. Release 0.5.0 resumed unaided, which was bug 1201.
- After the first amendment, results change without a rules version, so an older binary cannot audit later batches.
