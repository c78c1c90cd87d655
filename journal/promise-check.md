# An independent check of the promises

A model that wrote none of the code listed the promises, read the shipped checks and the storage code, and recorded
client histories on failing clusters with its own program. That program is not in this repository; the last section describes its successor, which is.

## The promises

"Record" is this check. "Shipped" names what else tests the promise.

| Promise | Record | Shipped |
|---|---|---|
| P1: an acknowledged order settles in exactly that batch or has a true rejection; at most once; a definite outcome by expiry | Yes | Checker, simulator |
| P2: one price, no fill beyond its limit, identical bytes for any arrival order and core count | Each fill, fee, posting and order event equals a third model's | Checker, property tests |
| P3: all or nothing, zero sum, only issuers negative | Yes | Checker, audit |
| P4: increasing batches across reconnects; a read is one named, complete prefix and never older than one seen | Balances, open orders, order status, keys, prices and volumes | Checker (balances), simulator |
| P5: settled batches are never lost or changed; one surviving copy suffices | History reread from each replica after a full restart | Simulator |
| P6: nothing leaves the trader before the cut, nothing joins after it | Certificates, SDK timestamps, a search of node files for unrevealed bodies | Simulator, SDK tests |
| P7: two matchers cannot stop, censor, hide a reveal, or cut or close early | Failed share and latency under mixed pairs of liars | Simulator |
| P8: bounded backlog and memory; overload refused before acknowledgment, fairly, cancels last | The backlog bound only | Simulator, gateway tests, bench |
| Old, empty, corrupt and full disks recover without an operator, a wiped node within 60 s | Yes | Simulator; bench for old and empty disks |
| Killing every node loses no acknowledgment or settled batch | SIGKILL, not power loss | Simulator (power loss) |
| Two faulty matchers: gap at most 1 s, 0.1% failed, p99 750 ms. One ledger node: no visible effect | At 2,200 operations/s | Fault workloads |
| No quorum, or a stalled shard: nothing settles, and settlement resumes within 5 s | Yes | Fault workloads, simulator |
| A killed gateway's traders fail over within 1 s, learn every outcome and pay no fee | Outcomes only | Fault workloads, simulator |
| Market rules: replace, cancel-all, dead-man switch, good-till-time, transfers, issuance, trade-only and revoked keys, withholding fee, quota | Yes | Checker, exchange tests |
| `refused` and `expired` had no effect; `unknown` only after a close or revocation; a new key connects at once; acknowledgments verify offline | Yes | SDK tests |
| More than two lost vote logs halt without loss, and `trust_vote_log` resumes | Four lost logs | Not examined |
| The executions and injected bugs in [testing.md](../docs/testing.md) | Three matchers paused for 30 s | Each named test exists |
| Hostile input is refused in bounded memory; no trader reads another's account; matcher logs are pruned | Spending from another's account only | Fuzz, gateway, transport and store tests |
| Rolling restarts and amendments keep settling; the FIX bridge loses and repeats no report | No | Daemon and bridge tests |
| Figures use the intended send time, with fsync and TLS on | Read and traced | |

## Method

The cluster had 7 matchers, 32 shards on 6 ledger nodes, and 3 gateways. Twenty Go SDK clients sent every trading operation for 200
traders at 2,200 operations/s, with scarce funds, reused order IDs, duplicates up to 12 s late, withheld and corrupt reveals, and keys
that were revoked while in use. Snapshots came every 20 batches. One scenario ran at 250,000 operations/s with 4,000 traders and the
default interval.

After each scenario every process was killed and restarted. The streams of 200 traders were replayed from batch 0, and 64 traders'
state and history were read three times, each time with one replica of every shard running. Eight mutations of a clean record were
each reported, so the checks can fail.

| Scenarios | Faults |
|---|---|
| Overlap; the same at peak | Two matchers, one replica of every shard and a gateway at once: kill, wipe, rollback, bit flips, pause, partition, delay, lies |
| Kill everything | Also twice in a row, with two matcher and two ledger disks wiped or rolled back, and liars afterwards |
| Beyond the quorum; long pause | Any number of nodes stopped while two matchers lie; three matchers paused for 30 s |
| Two replicas; stalled shard | Two copies of every slice lost; matchers wiped and restarted while a shard is stalled |
| Bit flips (three scenarios) | Every kind of file, on running and stopped nodes; one bit on every ledger node; one bit on every matcher |
| Full disk | Up to five tmpfs filled to ENOSPC, with restarts while full |
| Gateways; new key | Two or all gateways down, once for over 15 s; a key added while a gateway is paused |
| Mixed liars; lost vote logs; no fault | 20 pairs of behaviours on consecutive leaders; the documented recovery procedure |

## Defects

| Defect | Found by | State |
|---|---|---|
| **Settled batches lost.** A starting ledger node truncated its log at the first damaged record. One flipped bit per replica, in different records, destroyed batches 59 to 97 of some shards on every copy and halted the network | Reading, then a run | Fixed in 62bcffc |
| **Acknowledged orders lost.** The matchers' chunk logs did the same, and the network halted at batch 41 of 59 | Reading, then a run | Fixed in 1801fd2 |
| Three concurrent history reads failed as unavailable when one replica with 16 shards was left | A run | Fixed in 62bcffc |
| A lagging gateway rejected a settled new key as unregistered, which stops an SDK client permanently | Reading; 12 attempts on real processes missed the race | Fixed in 2cdf976 |
| `kiwara bench` did not report failed reads, never gave market data to the checker, and did not say when its directory was a tmpfs | Reading | Fixed in 4802c48 |
| After a full restart at 250,000/s, the resent backlog made 99,000 acknowledged operations unrevealed, and the gap was 8.3 s | One run on a busy machine | Addressed by cfb81f7 and 8c46407; that run was not repeated |
| A gateway delayed by 150 ms makes nearly all of its traders' orders unrevealed (83,000/s of 250,000/s). The SDK stays on it, and honest traders pay the fee from the fourth incident | A run | Addressed by f3f5e49 and de9e212: the SDKs leave such a gateway. In 0.2.0, a delay of 3.6 s at 250,000/s cost 34,000 operations, 99% of them in its first second |
| A vote log is still truncated at its first damaged record. Damage on every holder of a finalized block would destroy it | Reading | Fixed in 0.2.0 |
| With two replicas rolled back and the third down, a new client read batch 120 after batch 132 had settled | A run | Fixed: a new gateway serves nobody until its watermark is proven current (`TestRestartedGatewayWaitsWhileASettledBatchMayBeHidden`) |

Both losses were invisible to the simulator, because it damages one ledger disk and two matcher disks at most. Within that model,
truncating and fetching again is correct. It fails once undetected damage has accumulated on the other copies.

The benchmark measures latency from the intended send time, and counts `failed_share` as documented. A system-call trace of the smoke
workload showed `fdatasync` on the vote, chunk and ledger logs, and TLS record headers on about 46,700 socket writes; the
admin listeners and the generators' link to the coordinator are plain by design. These remain favourable to the system:

- `settled_per_s` includes deliberately unfunded and late operations that were applied.
- A wiped ledger node counts as recovered before its backfill ends, and `kiwara bench` never rereads history.
- The checker tolerates an excess backlog for 10 s, and takes `unrevealed` on trust. Only the simulator checks either exactly.
- The simulated 30 s pause of three matchers runs at a low rate, so it does not reach the batch size limit.

Four early failures were errors of this check. It took a refusal to cover a copy that another client had forwarded, matched a
resubmitted identical body as leaked plaintext, lacked the quota rule, and gave 600 serial history reads two minutes. The rereads now
cover 64 traders, not 200.

## Result

On cfb81f7, with a new seed, all 16 scenarios had no violation: 5.8 million operations, 4,105 batches, 118,862 reads and market updates,
and 19,095 history reads. After every recovery a new order settled within 1.7 s. Under mixed liars, 0 of 31,870 honest envelopes failed,
at a p99 of 378 ms from sealing. The scenario at 250,000/s lasted only 17 s. In it 8% of operations were unrevealed without being withheld, three
quarters of them during the gateway's delay, and 4% were refused.

## Repeat on the final code

A second model that wrote neither the code nor the check ran it once on 99ad51a with seed 100029. All 16 scenarios passed, with no
violation and no warning: 5.6 million operations, 4,087 batches, 122,114 reads and market updates, and 19,423 history reads. All eight
mutations were reported. After every recovery a new order settled within 1.6 s. Under mixed liars, 0 of 31,576 honest envelopes failed,
at a p99 of 362 ms. At 250,000/s, 4.9% of operations were refused, and 0.6% were unrevealed without being withheld, all sealed in the
second in which every node was killed. The delayed gateway there had been killed 3 s earlier, so it may have had no clients.

It also reviewed the four corrections, in their final form only. Each addresses a real error of the check, but three reduce strictness:

| Correction | Right | As strict |
|---|---|---|
| A refused envelope may settle if a second client forwarded it | Yes: a client cannot know of that copy | Except for the 5% of envelopes that are duplicated, where a false refusal is undetectable. At most once and `expired` still apply to them |
| The plaintext search skips bodies with fewer than three operations | Yes: a resubmitted body can equal a revealed one | No: excluding only the bytes that were also revealed suffices |
| The quota rule | Yes. It omits the restoration after 3,000 batches, which no run reaches | Yes: both a missing and a false `over_quota` are violations |
| Rereads cover 64 traders, three at a time | Yes: no promise bounds the duration of 600 reads | No: every replica of every shard is read, but for 64 of 200 traders |

A copy of the check that rereads all 200 traders and uses the narrower plaintext exclusion passed the two scenarios that it ran, with
seed 100030: two replicas, and one bit on every ledger node. It gave one warning, the open stale read above: a new client read batch 99
after batch 116 had settled. Both versions take `unrevealed` on trust, and ignore audit findings after bit flips.

## Release 0.2.0

A third model, which wrote none of the code, read the changes since 0.1.0 (d10009d) in the matcher, admission, exchange, consensus,
storage, ledger, gateway, transport, socket and Go SDK code against the list above, and extended the check to 21 scenarios. It did not read the assembly.

| Further promise | Check |
|---|---|
| Speculation changes when a result is ready, never its bytes | 1% to 50% of reveals delayed by up to 170 ms, at 6,000 operations/s. Proxies delay the gateways' links to up to six matchers by 10 to 400 ms, with liars and gateway crashes. An instrumented build counted 5,153 book rollbacks and 5,127 retracted reveal chunks |
| A stream is complete wherever and whenever it starts | In every scenario, clients connect to any gateway at random points of a batch, trade and leave. Half resume after an earlier batch |
| A lost checkpoint costs only time; a flipped bit on every matcher loses nothing | Everything is killed. One matcher is rolled back, one keeps its checkpoint and loses a log or its certificates, two get a corrupt checkpoint, and all a flipped log bit. Also at 250,000/s |
| The data of 0.1.0 opens whole, and its clients keep working | Clients built from the 0.1.0 SDK trade through an upgrade after batch 280: once after SIGTERM, and once after SIGKILL with acknowledged batches unsettled |
| No data race | Nodes and clients built with `-race`, under overlapping faults |
| P7: no early close. P8: no leak | No batch with a withheld or late reveal settles within the window. Goroutines and descriptors are bounded after the clients have left |

### Changes to the check

| Check | Now |
|---|---|
| A refused envelope that settles | Is excused only if another client forwarded it before that batch's first reveal |
| Leaked plaintext | Only bodies that were also revealed are excluded. All files are also searched for the salt of every unrevealed envelope |
| Rereads | 200 traders from each replica again, with a longer timeout, since no promise bounds their duration |
| `kiwara audit` | Must be clean after bit flips too |
| More than two lost vote logs | Deletes the logs. With flipped bits the scenario failed, because the network rightly no longer halts |

Two failures were errors of the extension: it searched for the all-zero salt of envelopes that were never sealed, and it read a counter that had just been removed.

### Defects

All three came from reading. No run on real processes found one.

| Defect | State |
|---|---|
| A new ticker stream missed the tickers of its first batch if an older filter had selected that batch's excerpts. A test of each millisecond offset failed at 3 of 30, and passed on 0.1.0 | Fixed in c91b84d and 5535e55 |
| A checkpoint with a valid checksum and invalid content, as after a memory error, made every start fail | Fixed in 598a6ee |
| Matchers freed zero balances, but ledger nodes kept them until a restart | Fixed in 0bcc923 |

### Tests that changed since 0.1.0

No existing workload, seed, simulator invariant or checker rule was relaxed, and the simulator still finds all ten injected bugs.

| Test | Change | Assessment |
|---|---|---|
| `TestNormalPathNeedsNoFetch` | Matchers know batch 28, not 30 | Weaker. It again requires 30, after the documented 300 ms |
| `TestWrongResultsOfTwoMatchersAreReplaced` | Large slices only | Weaker. The small case is a test again |
| Leaving a slow gateway, in both SDKs | Eight operations per late batch, not one | The promise itself is weaker, and documented. New tests cover light clients, which can now use up all three free withholding incidents before they leave |
| Simulated matchers | Start with the initial vote log | Right, as `kiwara init` does so. Random seeds no longer cover a first start with empty logs, which can still halt |
| The simulator's fault table | Has `bit_flips` too | Stricter, but an old seed no longer gives its old run. Scripted tests cover what those seeds found |
| The checker's model | Omits the new balance limit | Only unit tests cover that limit |
| `TestHistoryHoldsExactlyTheRequestedSections`, `TestCorruptedStateFailsTheBatch`, `TestReaderStartsAtTheWatermarkDespiteAWipedReplica`, `TestStalledDownloadFallsBackToAnOlderSnapshot`, the gateway server's clock, the field arithmetic | Rewritten for the new code | As strict |

### Result

On 0bcc923 with seed 9137, all 21 scenarios had no violation: 8.3 million operations, 6,143 batches, 192,292 reads and market updates,
and 38,279 history reads and streams. The load average reached 65 on 32 cores. After each fault a new order settled within 3.1 s, except with the race
detector, where it twice took longer than 5 s (8.4 and 5.5 s). Under mixed liars, 0 of 32,712 honest envelopes failed, at a p99 of 536 ms
(372 ms in an earlier run). At 250,000/s, with faults for most of the run, 8.1% of operations were refused and 0.8% were unrevealed without being withheld.

| Further check | Result |
|---|---|
| 0.1.0 ran a quarter of `workloads/peak.json`, and was killed | The new audit recomputed 134 results, of 3.6 million operations. The new nodes resumed within 16 s on two threads each, and the audit of 0.1.0 accepted their later, empty batches |
| The TypeScript SDK of 0.1.0, with its own tests | 21 of 21 pass against the new binary |
| Go SDK API, schema, configuration fields, each command's help, metric names | Only additions, except that the undocumented stage `wait_for_verification` is now `wait_for_verdicts` |
| `kiwara bench` built with `-race`: 1,200 connections and seven faults | No race and no violation |
| Simulator seeds 7,700,001 to 7,701,500 | Pass |

## Not covered

Power loss and torn writes on real disks, one-way partitions, clock faults, liars other than the shipped behaviours, heap growth,
fairness under overload, other CPU architectures, halts, amendments, the balance limit, slices above 32 MiB, the console and the
FIX bridge. No scenario had more than about 500 batches or more than 20,000 accounts.

## The check in the repository

A check that is rewritten for each release protects no commit in between. Another model that wrote none of the system therefore wrote
`internal/lab/promisecheck` from the documents and the SDK. [testing.md](../docs/testing.md#promise-check) lists its checks.

| Decision | Alternative | Reason |
|---|---|---|
| Keep envelopes and settlements encoded, and check after the run | Check during the run | Recording is one append, so checking takes no CPU from the nodes. The cost is memory in proportion to the run |
| Recompute result codes, postings and reads, but only validate fills | A third auction implementation | The history checker already recomputes the allocation. The remaining book shows a wrong volume or priority |
| Duplicate only admitted envelopes | Duplicate any envelope, as before | No duplicate can then excuse a false refusal |
| Bound an early cut or close by the last seal time of a batch | Measure from the acknowledgment | A late acknowledgment on a busy machine would look like an early close |
| Put wall-clock limits behind a flag | Longer reveal windows in CI | CI keeps the default timing parameters, and the limits stay strict where they apply |

The first version began each fault one second after the nodes were ready. The next fault then fell within the 5 s allowed for the
previous recovery, which gave three violations that could not be attributed. A fault now waits until every client has traded again.

Its first runs found two defects. In `gateways`, with seed 1 on 6e720e5, honest traders were charged the withholding fee 78 times.
In `mixed`, with nodes built with `-race` that got about 0.27 cores each, nothing settled for over 90 s after two wiped matchers restarted:
each other matcher had a saturated event loop and sent about 1,050 messages per second. CI runs that build only on 8 or more cores.

## Release 0.3.0

A model that wrote neither the system nor the check compared the check with the manuals. It also read the snapshot, certification, feed, replay,
consensus and transport code, and most of the protocol and node packages.

| Promise that was not checked | Now |
|---|---|
| Reserved and available funds; depth | Compared with the model at the read's batch, during the faults |
| Proofs | Half of the final replays verify every record, and proofs of balances are compared with the model |
| Anyone can recompute the results | `kiwara audit` ends every local run |
| Pruned batches read the same, and each store holds every input | `--archive` |
| Tolerable faults fail no read | Failed reads were ignored. They are now a violation |
| Bounded memory, fairness, and that no client makes another's orders fail | Still only measured by `kiwara bench`; see [gateway-isolation.md](gateway-isolation.md) |
| Venue controls, key replacements, moving shards, disaster recovery | Still only in their own tests |

### Defects

All three came from reading, and each has a test that failed first.

| Defect | Fix |
|---|---|
| Two faulty matchers and one replaced key could make a lagging matcher log wrong envelope keys. Signature checks rely on the link in the same way | Each message carries the epoch of its link's key, and the ledger's batch decides whether that key counts. Signing the vectors would have added work to every batch, and covered only them |
| After an amendment moved two replicas of a shard to nodes that did not run yet, a restarted matcher never signed. Three restarts halted the network | A majority of the nodes that serve the shard also ends the wait |
| A faulty matcher could make a wiped one download the snapshot of a batch that a disaster recovery had voided | Such offers are ignored |

One failure was an error of the check. In `lying` with escrow and seed 4101, nothing settled for 1.8 s and, in a second run, 2.6 s. The two flooding matchers'
queues took 7 s to drain, so their shares were still delayed when two others began to send wrong ones. The next fault now waits until no peer is throttled.
The limits are unchanged, and cover that wait.

### Fault workloads

All nine of `workloads/faults/` ran once in each mode with `--rate-scale 0.1`, on 568e7df (`one_gateway_down` with trader reveals just before the three fixes), at load averages
of 30 to 197 on 32 cores. None had a violation or charged an honest trader.

| Workload | Failed operations: `trader`, `escrow` |
|---|---|
| `one_gateway_down` | 0.010%, 0.003% |
| `three_matchers_down`, `shard_stalled` | Only as overloaded or expired, while settlement was stopped or resuming |
| The other six | None |

A first run of `hot_ledger_wiped` with `--ledgers 10` stopped settlement for 4.7 s. With ten nodes, its two targets are a majority of some shards.

### Result

On b92df82 with seed 5303, at 2,000 operations/s and with the time limits, twelve runs had no violation: the five scenarios with faults in each mode (`mixed` with `--archive`),
`mixed --amend`, and `none` with escrow. They covered 63 faults, 1,973 batches, 670,765 operations and 83,318 reads, at load averages of 50 to 73.
Every honest envelope was applied in `tolerable` and `lying`. In `gateways` and `no-quorum`, 276 honest envelopes were unrevealed, and all were excused.

Three later commits changed the audit and the archive's decoder. On the last, 1b504ac, `mixed` passed again with seed 6007: with `--archive` in each mode, with `--amend`, and with escrow.
On 82122ef, three runs of 15 faults each at 10,000 operations/s had also passed.

### After the speed work

Another model that wrote none of the system repeated the check. No run lost a settled batch, gave a wrong result or charged an honest trader.

| Failure | Cause | State |
|---|---|---|
| 50,306 wrong results at 250,000/s, with seed 7102 on 3fe6cc9 | The check's model kept the reservation of rules 1 after 79c4254. One unit decided one order, and the rest followed | Fixed in e5d7106. Reads of reserved funds must now be exact |
| Simulator seed 21001777 with `--archive`: the audit skipped 8 batches | The only matcher that uploaded a snapshot lost its disk before it could replace the corrupted copies | Since a1e7d24 the audit replays from an earlier snapshot. The damage stays a finding, so that seed still fails there |
| `lying`: gaps of up to 2.7 s and up to 16% failed, in four runs beside 10 or 11 other clusters on 22 cores | A flood takes up to 6 more cores, and 4 to 15% were idle. Two clusters on 3 cores stalled for 11 s | Reduced by the limits per sender ([flooding-matchers.md](flooding-matchers.md)): two clusters on 3 cores then had gaps of up to 2.0 s, and 14 and 20% failed. With smaller limits, nothing failed and one gap took 1.01 s, because a former flooder was still behind when `wrong-shares` began. Still open on cores that other work shares. With a 4-core machine each, b92df82 and 8d7393f both passed three times |
| `lying` with escrow: one gap of 1.4 s with idle CPUs | The host's I/O stalled for 1.1 s at that time. I first suspected the wrong shares, which had just begun | Three runs with that seed and commit had neither a stall nor a gap |
| `tolerable`: 0.45% failed, with seed 7405 on 7355079, beside nine other clusters | One gateway's reveals missed batch 48, just as two paused matchers resumed. All were excused. 9% of the CPUs were idle, but the cause is not established | Not a fault of the resumption, as far as tests show: the simulator loses no reveal at any offset in a batch, and 18 runs on machines of their own passed. With that seed it recurred in one of seven runs at load averages of 60 to 120 on 32 cores, again with every miss excused. [Traced later](#seed-7405) to the host's scheduling |
| `address already in use` in 3 of 28 runs on those machines | Their ephemeral ports are 16384 to 32767, the range that local clusters used on 8d7393f | A defect of local clusters, not of the nodes |

These runs had no violation:

| Runs | Commit, seed | Applied operations |
|---|---|---|
| Twelve at 2,000/s, as above | 3fe6cc9, 7101 | 0.6 million |
| The ten without `lying`, twice | a1e7d24 and 57f459b, 7203 | |
| Nine of those ten | 7355079, 7405 | |
| `mixed` at 250,000/s, trader reveals | 693bccb, 7102 | 6.4 million |
| The same with escrow | a1e7d24, 7203 | 6.8 million |
| Power loss at 250,000/s on 13 machines, trader reveals | 57f459b, 7301 | 13.5 million. All 18,091 honest misses were excused |
| The same with escrow | 7355079, 7302 | 14.2 million |

In turn, a matcher, a ledger node, a gateway, every ledger node, every matcher and every node lost power for 2 s.
Simulator seeds 21,000,000 to 21,009,199 ran on six commits from 3fe6cc9 to 7355079, 2,300 of them with `--archive`, and only the one above failed.

## Release 0.4.0

A model that wrote none of the system compared the check with the manuals, and read the patched snapshots, the log summaries and the subkey relay.

| New promise | Check, each with a mutation |
|---|---|
| P2: no better limit stays unfilled | The book after each auction. The load reaches neither a band nor the fill limit of rules 2 |
| The SDK's queue keeps the order, and the quota | Nonces follow the order of submission; a trader's slots in a batch |
| Compact envelopes need rules 3 | None is admitted before, and some are after. `--amend` now continues to rules 3 and standby leaders |
| `expired` is true | Already checked. No gateway here hides an outcome; only the SDKs' tests have one that does |

That release's two changes to the check, `valid-flood` and waiting for suspensions instead of throttling, weaken nothing: the gap and the failed share cover that wait.
Key replacements, the state limit, sites and the lengths of ciphertexts remain in their own tests.

These runs had no violation, with the time limits:

| Runs | Commit, seed | Applied operations |
|---|---|---|
| Thirteen at 2,000/s: five scenarios in each mode (`mixed` with `--archive`), and `--amend` with `mixed`, `tolerable` and `lying` | 7dde101, 9101 | 0.8 million |
| `mixed` at 250,000/s with escrow, on a busy machine | a4b0bca, 9102 | 7.8 million; 19% were refused or expired |
| Power loss at 50,000/s on 13 machines, in each mode: every ledger node, every matcher, then every node, for 2 s each | e6c2b48, 9301 | 1.2 million each. All 2,712 honest misses were excused |
| `lying` and `tolerable` in each mode, and `lying --amend` | e6c2b48, 9201 | 0.4 million |
| On 8-core machines of their own: the ten scenarios, `--amend` twice, and `tolerable` with seed 7405 in each mode | 08f6e20, 9202 and 9203 | 0.8 million |

Power loss at 250,000/s, on 08f6e20 with seed 9302, hit a gateway, every ledger node, every matcher and then every node. It applied 9.4 million operations with
escrow and 8.8 million with trader reveals. No batch was lost and no result was wrong, but two checks failed:

| Report | Cause |
|---|---|
| With trader reveals, honest traders were charged 7,274 times | The check's own garbage collection, and the backlog after an outage: see [below](#honest-traders-charged-at-250000s) |
| In each mode, one trader exceeded its quota in one batch, by a quarter, and got a true `over_quota` | Each followed a gateway's loss. A refusal freed an envelope's slots while an earlier copy could still be cut, and a failover resent such envelopes. Both were reproduced in unit tests and fixed ([sdk-queue.md](sdk-queue.md)) |

| Observation | State |
|---|---|
| `--amend`, seed 9001: no settlement within 5 s of a full restart | No CPU was idle, up to 466 threads were runnable, and the processes needed 2 s to start |
| `--write-genesis` omits trader reveals, so the documented commands formed an escrow network | testing.md now passes `--reveal-mode` |
| Escrow with 40,000 traders, seed 9002, at load averages above 100: 52,566 operations expired in a `mixed` run that needed 30 s to recover from the full restart, and half were refused in a `gateways` run | No wrong outcome; [traced below](#escrow-with-40000-traders-on-a-starved-host). On machines of their own, both scenarios passed with seeds 9002 and 9005, and at most 3% failed. I suspected slow subkeys, and that authenticating 5,000 traders outlasts the SDK's timeout. With trader reveals on four cores the latter did not occur |
| `mixed` at 250,000/s with trader reveals, on a4b0bca, and a first run with escrow | Each recovered and passed the audit, but was ended before its record had been checked. Rereading takes 150 s, because histories wait for the query budget |

### Honest traders charged at 250,000/s

I repeated the run on 13 machines with the times of each acknowledgment and reveal, the collector's trace, and the kernel's count of unread bytes on each client socket every 10 ms.
The SDK always revealed within 30 ms of handling an acknowledgment. But it handled them up to 1.8 s after the cut, against about 50 ms otherwise, while up to 1.9 MB lay unread in its sockets.
All attested misses fell in a collection of the record (0.2 to 3.3 s each) or within 0.3 s of its start, or in the 2 s after settlement resumed. So there were two causes, and my guess had been only the first.

| Run, seed 9302, all four power losses | Applied operations | Honest misses that were attested | Charges | Live heap; duration |
|---|---|---|---|---|
| Before, trader reveals, 48 s | 8.8 million | 143,868 | 7,274 | 9 GB in the repeat |
| Record without pointers, 60 s | 12.6 million | 23,255, in seven batches, all just after an outage | 0 | 2.2 GB; 350 s |
| Also no attestation after an outage, and parallel histories | 12.0 million | 0 of 803,532 | 0 | 2.3 GB; 194 s |
| Escrow, without the change of attestations | 13.5 million | | | 2.4 GB; 200 s |
| 3b5f39a, trader reveals, only large backlogs spared: no violation | 12.1 million | 21,180 of 553,520 | 0 | 2.1 GB; 202 s |

After an outage, the records of up to `max_unsettled_batches` batches precede the next acknowledgments on a socket. Both times a collection of 0.3 to 0.4 s coincided. The clients were late, but because of the exchange, and one session missed four consecutive batches.
In the third run, a gateway attested nothing for that many intervals after settlement resumed. That spared too much: a new network's first 2 s, which an SDK test caught, and 602 of 739 withheld envelopes in `no-quorum`, which this check reported.
It now spares only connections that were sent 512 KiB since. `no-quorum` then excused 153 of 678, against 262 of 842 without the rule in a concurrent run, at a load average of 178, where both exceeded the 5 s for a recovery. The check itself excuses nothing new.
The third and fourth runs still reported one `over_quota` each, on commits before its fix (4f04444). The last run kept no times, so its attested misses are not traced. They stayed within the free incidents, but
are about as many as without the rule, so one run does not show that the narrower rule gains anything.

### Concurrent histories collapsed

Reading 256 histories at once, each on its own budget, cut that step from 199 s to 43 s. One run on a starved host then stayed in it for two minutes. A gateway ran up to 62 pages at once, each on three replicas after its hedges.
Once the ledger's queue exceeded the 3 s timeout, it read only pages that had already failed. A gateway now runs 8 long scans at a time, and the others wait without a timeout. Slow archive reads share those 8.

| 256 histories on a thirteenth of a core, two runs | Failed pages | Duration |
|---|---|---|
| Before | 2,652 and 3,250 | Unfinished after 143 s |
| After | 0 and 5 | 130 and 99 s |

### Seed 7405

With a timer in every process that logged delays above 40 ms, the failure recurred in one of 13 runs at load averages of 60 to 120: 93 excused misses in one batch, while the paused matchers caught up.
Six clients had their acknowledgments 207 to 221 ms after the batch's time and two after 313 ms, and all revealed within 1 ms. Eight processes were delayed in that batch, one gateway by 41 ms just as the others acknowledged, and by 40 ms just after those reveals.
Each matcher sends its notice to all gateways at once, so the protocol adds no such skew. The host's scheduling used up the window. The other 12 runs had no miss. A further one with a low priority on three cores failed half of its operations.

### Escrow with 40,000 traders on a starved host

`gateways` with seed 9002, every process on four busy cores, and counters on the clients' connections:

| Suspect | Finding |
|---|---|
| Subkeys | The cause. In two runs 48% and 46% of the operations were refused, most as unavailable. The matchers answered about 800 requests/s, and the load reached new traders faster, so a request waited longer than an operation's 5 s. With the load after the prefetch, none was refused |
| A loop in subkeys | Bounded. A client repeats a request every 2 s, and the repetition queued behind all others, so matchers answered twice. The relay now drops it once a quorum has answered. In alternating runs without faults, 40,000 traders got 59,500 and 84,900 answers before, and 47,200 and 66,500 after, but the host's load varied too much to attribute that |
| A loop in authentication | None. The clients sent 355,000 credentials, which is one set for each of the about 70 connections that the faults required. Restarting both gateways costs 80,000 signatures and checks, which took over 5 s on those cores; operations expired meanwhile |

### Upgrades

| Procedure | Result |
|---|---|
| A running 0.2.0 network with an amendment of a member, to 0.4.0 by the changelog | Its first step failed: clients of 0.4.0 refuse gateways of 0.2.0. With the nodes first, every step passed, through rules 2, escrow and rules 3, an audit and a restart |
| 0.3.0 rolled to 0.4.0 under a flood, with two TypeScript clients of 0.3.0 at 20 orders/s each, then rules 3 | Escrow, with a new epoch: 2,706 of 2,706 settled. Trader reveals: 1,759 of 1,786 at a load average of about 80, with 27 unrevealed and no fee, which I did not trace; 1,838 of 1,838 in a second run. Streams and balances agreed |

## The last check of 0.4.0

Another model that wrote none of the system ran the unchanged check twice, on virtual machines whose network is tunnelled and loses packets.
At 250,000/s, a gateway, every ledger node, every matcher and then every node lost power for 2 s; each node's log has the expected starts.
The 16 local runs had an 8-core machine each, with the time limits: the five scenarios in each mode, `--archive` in each mode, and `--amend` with `mixed`, `tolerable`, `lying` and `--archive`.

| Commit | Run | Seed | Applied operations | Honest misses that were attested | Violations |
|---|---|---|---|---|---|
| 06360a9 | Power loss, escrow | 9401 | 12.4 million | | None |
| 06360a9 | Power loss, trader reveals | 9403 | 11.8 million | 29,793 of 768,523 | None |
| 06360a9 | 16 local runs, 5 to 8 faults each | 9402 | 0.9 million | None outside `--amend` | None |
| 21db37f | Power loss, escrow | 9501 | 13.2 million | | None |
| 21db37f | Power loss, trader reveals | 9503 | 12.1 million | 46,141 of 553,067 | None |
| 21db37f | 16 local runs, 5 to 8 faults each | 9502 | 1.0 million | None outside `--amend` | None |

| Observation | Cause | State |
|---|---|---|
| `--amend`: 190 honest misses were not excused, and on 21db37f 8 and 29 | In eight repetitions with seed 9402, all such misses were in batch 8, under rules 1, which excuse nothing | As documented. Those with seed 9502 were not traced |
| With escrow, correct matchers bypassed each other 12 times, each within 0.5 s of the restart of every matcher; 10 times on 21db37f | All exceeded the limit for shares. The receiver granted that allowance only after it had read its disk | [Fixed](flooding-matchers.md#shares-at-a-restart) |
| With escrow, a read-only key's CLI operation failed as unavailable after 5 s | Such a key gets no subkeys | Both SDKs now refuse it at once |

### Attested honest misses

The unchanged runs keep no times, so I added logs to copies of 06360a9: each attestation, and when each frame of reveals was queued, written to the socket and decoded by the gateway. The deadline is 113 ms after the acknowledgments.

| Build, at 250,000/s with trader reveals | Seed | Honest misses that were attested | Of those, in batches with a backlog of 512 KiB after an outage | Charges |
|---|---|---|---|---|
| Without the rule for backlogs | 9451 | 157,722 | 85,317 | 7,874, from batch 141, just after the matchers' restart |
| Without it | 9453 | 50,563 | 9,261 | 885, from batch 38, before any fault |
| With it | 9404 | 8,408 | Spared | 0 |
| With it | 9454 | 4,129 | Spared | 0 |

- **The check's clients were late.** In the last two runs and two without faults (9405 and 9455, ended after the load), 113 frames above 20 KB arrived after their attestation. The earliest left its client 108 ms after the acknowledgments
  were queued, and the median after 141 ms. From the write to the gateway's decoding took 8 ms in the median and at most 37 ms. `RevealedAt` hides that delay, because it precedes the write by up to 150 ms.
  Eight clients share 8 cores with the record, and nearly every such batch of the first two runs overlaps one of its collections.
- **The rule stays.** After an outage the clients had up to 7 MB unread, which the exchange caused. In 9451 that lasted four consecutive batches, and the charges began there. Two runs each do not give the size of its gain.
- **The charges in 9453 are another case**, which the rule would not have prevented. Four times up to batch 38, up to 5.8 MB waited in the clients' send queues for about 250 ms, and twice the acknowledgments were late with nothing unread.
  That suggests the network, where a load machine had over 300 fast retransmissions in three runs. It did not recur while I sampled the gateways' sockets, so it is not established.
  Such delays look like withholding, as the manual says, so this run can fail on a lossy network.

### Promises that the check does not cover

| Promise | Gap |
|---|---|
| P1 in the bridges and the TypeScript SDK: a request in flight at a crash, idempotency keys, denial by two gateways | Only the Go SDK trades, and no gateway lies |
| P2 on other CPU architectures; bands, the fill limit, the state limit's shrinking limits | One architecture, and a load that reaches none of them |
| P6 with escrow: a gateway and f matchers cannot read an order | Not observable by clients |
| P7 with digests of over 16,384 shares, and the limits per sender at the peak | Matchers lie only at 2,000/s |
| P8 and P9: bounded memory, fair shares, isolation from other clients; floods by a gateway or ledger node | No disruptive client or node of those roles |
| Live amendments of members, automatic standby leaders, sites, failover times, upgrades | `--amend` changes only rules, mode and epoch, and there is one site |
| `orders_swept`, and `reserved` above 24,000 open orders | A trader has about 16 resting orders, and nothing asserts that a sweep occurred |
| An audit after a power loss | `--network` compares replays and histories, but runs no audit |

### a548eb4

Sixteen local runs with seed 9702, in both reveal modes and on a 4-core machine each, applied 1.89 million operations without a violation. All 1,620 honest misses were excused.
The power-loss runs were not repeated: a wrong argument left their networks without load.

### 130a4f9

The unchanged check ran with the same power losses at 250,000/s, and the same sixteen local runs on 4-core machines. No run had a violation.

| Run | Seed | Applied operations | Honest misses that were not excused |
|---|---|---|---|
| Power loss, escrow | 9801 | 15.7 million | |
| Power loss, trader reveals | 9803 | 16.3 million | 2,396 of 28,827 |
| 16 local runs | 9802 | 1.9 million | 143 of 1,261, all in one `--amend` run |

That run did not list their batches. In eight repetitions that did, one had 59 such misses, all in batch 8, under rules 1, which excuse nothing. None had a violation.
The results of an earlier start of the local runs were lost before they were read.
