# Matcher recovery

Cluster figures are from one 32-vCPU AMD EPYC machine at 250,000 operations/s. "Quiet" is one without AVX-512 and without other work.

## The first start

Six of 100,000 seeds halted at batch 0 or 1: both faulty matchers stopped voting, and a correct one that started after the first view
took its empty log for a lost one.

| Option | Outcome |
|---|---|
| Vote if no peer holds one of this matcher's votes | Unsafe: two liars and two lagging peers give a wiped matcher the same answers |
| Vote after a timeout without progress | A partition would turn every wiped disk into a fault |
| A `first_start` setting | Replacing a machine copies the configuration, and with it the claim |
| `kiwara init` creates the vote log | Chosen. The claim is made when it is certain, and is lost with the disk |

The network ID does not exist at that time, so the log waits in `new-<public key>` until the first start renames it. An operator who runs
`init` on a new machine and then copies in the old key gets no trusted log. Nor does a key from an amendment, whose predecessor did vote.
A copy of the initial log is an old log like any other, and any vote that a peer holds exposes it.

Reading that path found another bug: peers keep a member's last nullify vote indefinitely. Once its key had been replaced, the
restarted member rejected every recovery answer that held it. Such a vote is now ignored.

## Flipped bits

One flipped bit truncated a vote log and made its matcher abstain, so three of them halted the network.

| Option | Outcome |
|---|---|
| Ask the peers for the lost vote | Unsafe, as above |
| Write each record twice | A new format, and too expensive for chunks |
| Locate the bit with the existing CRC-32C | Chosen. It costs nothing until a checksum fails, and works on existing logs |

A torn write of n bytes looks like a flipped bit with probability 8n / 2^32, which is 0.2% for a 1 MiB chunk. So each correction must also
pass the record's signatures or digest. I first meant to cover only votes, but the matchers' chunk logs are nearly identical: without
the correction, flipping the same offset on all seven disks lost an acknowledged order in both test seeds.

Wider damage keeps the later syncs. The first later notarize or nullify vote bounds the views of the lost ones, so damage that is older than the
last few views causes no abstention. The old truncation also erased the proof of damage before the abstention was logged.

## Restart time

`workloads/peak_restart.json` kills all matchers for 0.5 s just before a snapshot becomes stable. In one such run, 0.7 s went to the
process start, 1.3 s to reading the logs and the snapshot, and 4.2 s to replaying 164 batches.

One snapshot of 51 MB, on six threads:

| Step | Wall, ms | CPU, ms | Allocated, MiB |
|---|---|---|---|
| Capture | 21 | 110 | 60 |
| Encode | 30-40 | 30-44 | 38 and the nonce table; now 1 MiB at a time |
| Hash | 43 | 48 | 0 |
| Write a new file | 126-328 | 96-326 | 0 |
| Restore | 434 | 490 | 419 |

A snapshot every 50 batches would need no code, but all seven capture the same batch, which would then be 2% of the batches and so set
the p99. It would also not help an existing genesis. An unsigned local checkpoint can be taken at a different batch on each matcher.
Quiet machine, alternating runs, with checkpoints off and on:

| | Settlement gap, ms | p99 before the fault, ms | Matcher cores |
|---|---|---|---|
| Off | 6,238, 6,847, 6,292 | 404, 412, 402 | 7.28, 7.26, 7.02 |
| On | 3,132, 3,019, 3,169 | 401, 412, 405 | 7.04, 7.22, 7.21 |

Both rows restore the state while the logs are read, and validate the genesis keys (220 ms on one thread) in parallel. Those two changes
were not measured by themselves.

Three mistakes:

- Starting consensus from the checkpoint dropped the blocks before it, so a peer that was further behind could not fetch them from anyone.
  `TestRestartedMatchersServeTheBlocksBeforeTheirCheckpoints` halts on that version.
- Skipping a checkpoint soon after a snapshot ignored that a snapshot takes 6 s to become stable. On a busy machine the gap was 5.9 s
  with that rule and 3.9 s without, in one run each.
- A checkpoint of corrupted memory has a valid checksum, and would have made every later start fail in the same way. A start now hides
  the checkpoint until its replay has succeeded. The price is a replay from the snapshot after a second crash within those two seconds.

I expected snapshots to set the p99 of a long run. They do not: in the six runs above, the slowest operation within two seconds of the
snapshot batch took 428 to 447 ms, against about 415 ms in a typical second, and it is one batch in 150. The capture was left as it is.

## Restarting every node

`workloads/peak_full_restart.json` kills all 42 processes for 0.5 s. The goal is settlement within 2 s of their start. Each column is one run on a host
with other tenants, the first with trader reveals and the others with escrow. Times are in seconds, from status polls and stage metrics.

| | At first | Genesis cache, checkpoint every 21 batches | Also one scan buffer, parallel restore, faster ledger start |
|---|---|---|---|
| Kill to a matcher's first log line | 1.7-2.0 | 1.2-1.4 | 1.0-1.2 |
| Reading the logs | 0.43-0.55 | 0.41-0.52 | 0.34-0.54 |
| Restoring the state, at the same time | 0.71-0.75 | 0.93-0.96 | 0.43-0.55 |
| Batches replayed | 31, 46 | 8, 62 | 9, 15, 21 |
| Kill to a ready gateway | 3.7 | 3.2 | 2.8 |

In the last run the first new batch was published 2.9 s after the kill: 2.4 s after the restart was due, and 1.8 s after the matchers' first log lines.

- **Genesis.** Every process parsed 7 MB of JSON (110-150 ms), and checked 40,000 keys and the network ID (210-320 ms). Together that is 17 CPU seconds.
  A node now keeps the outcome in `genesis.cache`, under a digest of the genesis file and of the Go type.
- **Restore.** A pass that only counts varints finds each trader's bytes, so no format changed. On six threads of a busy machine, alternating: 264, 278 and 423 ms before; 150, 111 and 147 ms after.
- **Scan buffer.** It avoids allocating the whole chunk log again. Its gain is within the noise of these runs.
- **Checkpoints.** A write takes 140 ms, so the shorter interval costs seven matchers about 0.14 cores more. Its effect on latency was not measured by itself.
  The matcher that replayed 62 batches was killed at its checkpoint batch, and fell back to the snapshot. The schedule lets that happen to only one at a time.
  With this interval a checkpoint often finds a snapshot whose write is still delayed, so that snapshot's copy is now completed in the background at once.

What remains is the replay: a batch takes 63 to 80 ms while every client reconnects and resends its backlog, against 20 ms in steady state.

With four ledger nodes and 40,000 operations/s, one run never recovered: 16 s after the kill, half of the operations went unanswered and every read failed. The guess had been a slow credit ramp.
But 40,000 key lookups had filled each ledger node's queue of 1,024, every refusal scanned that queue on the event loop, and the failed clients tried again. A gateway now runs 512 lookups at a time
and skips those of closed sessions, and a refusal takes constant time. With both changes, the same run had no failed operation, and p99 316 ms from 6 to 11 s after the kill.

At 250,000/s and with 32 ledger nodes, one of two runs on a shared host had no failure in that period, at p99 318 ms. The other was short of CPU time and failed 57%.

A node used to fault in its reserved heap before it started, and now does so in the background. In three alternating runs at 20,000/s on a heavily loaded host, the longest gap was 4.0, 6.5 and 3.2 s
before, and 3.8, 3.2 and 2.5 s after, the 0.5 s outage included.

## Failed leaders and wiped disks

Neither needed a change for escrow. One run each, with no failed operation:

| Workload | Settlement p50 / p99 / p99.9, ms | Time that the vCPUs waited for the host |
|---|---|---|
| `peak_leader_faults`: two kills, two pauses, snapshots | 185 / 332 / 439 | 4 s |
| `peak_wiped_matcher`, which was back after 4.8 s | 231 / 494 / 627 | 435 s |

The second run misses the goal of 500 ms at p99.9. How much of that was the starved host is not known.

## The first batches after an outage

The scripted 30 s pause of three matchers passed even without a batch size limit, because its load was too low. The new test uses the lowest
limit that a genesis permits: without the limit a batch has 4,946 envelopes instead of at most 4,096.

On real processes (`workloads/peak_three_paused.json`), settlement resumed 0.35 s after the pause, but 124,007 acknowledged operations ended
unrevealed, and 7,000 to 52,000 did in each restart above. The first batch holds several batches of backlog and had the usual 150 ms.
It now gets six windows. Detecting the outage by batch times alone failed its test, because the first cut can consist of reports from before
the pause. The next run had no unrevealed operation, though the machine was also less busy.

## Slow snapshot sources

A minimum download rate would restart correct downloads on a slow link. Requiring f + 1 equal offers would block a matcher whose correct peers
are split between two snapshots. Switching on "any other offer" lets a liar win each race by sending more offers. So three equal offers
take over at once, and otherwise the peers choose in index order, in turns that double.

## Memory

The peak RSS of a matcher rose from 1,378 to 1,498 MiB between minutes 2 and 10. In heap profiles of a matcher at batches 140 and 440, the nonce
table stayed at 13 to 14 MB and only orders and books grew. Clearing ten minutes of `peak` with the exchange alone:

| Minute | 1 | 2 | 5 | 10 |
|---|---|---|---|---|
| Open orders | 70,920 | 74,649 | 88,146 | 105,670 |
| Live heap of the exchange, MB | 276 | 279 | 285 | 291 |

A cluster that ran 2,500 batches at 9,000 operations/s, with 20,000 accounts, showed nothing that grows per batch either: the live heap was 38, 31 and
35 MB at batches 590, 1,490 and 2,390. So I found no leak: the workload's books grow, by 12 MB. The rest is probably the collector, whose goal is twice the live heap, so a
collection during a snapshot counted its buffers twice. Streaming the encoding removed the largest of them.
