# Bug 413: floods within the limits slowed settlement

**Found by** earlier tests with flooding nodes.

**Symptom, as the test shows it.** A flood through a gateway that limits nothing has 2,000 operations of another's small traders refused.

Matchers must divide their capacity between gateways. They now do, with [a window for each](#a-window-per-gateway). What flooding matchers cost is [inherent](#why-that-is-inherent).

## Attempt that failed

A matcher deferred a gateway's chunks, neither listing nor verifying them, once an earlier one had awaited its verification for a threshold, and then took them one at a time. That needs no estimate of the capacity.
It ran in the simulator, where signatures are the bottleneck. One gateway was patched to limit nobody, and got three times the capacity for 5 s. The delays are those of a small trader at the other gateway, for three seeds.

| Threshold | Median | Longest | `TestOverloadSettlesMostOfTheSustainedRateAndSparesTheSmallTrader`, whose bound is 700 ms |
|---|---|---|---|
| None, as now | 3.7 to 4.9 s | 9.0 to 9.2 s | Passes, at up to 525 ms in two seeds |
| 100 ms | 127 to 151 ms | 359 to 387 ms | Fails, at 1.66 s |
| 400 ms | 153 to 174 ms | 1.1 s | Fails for one of two seeds, at 1.28 s |
| 800 ms | 683 to 774 ms | 2.2 s | Passes unchanged in two seeds |

A threshold that isolates the flood also defers correct gateways in an ordinary overload, and lengthens their queue. At 800 ms it helps, but misses the expected failure's bound of 2 s.
That version was not run at the peak, where taking one chunk at a time would leave cores idle after a stall. By reading, it also bounds neither a burst within the threshold nor the work of clearing. It was withdrawn.

## A window per gateway

That attempt had one threshold, which was either too low for a correct gateway or too high for a flood. The two differ in behaviour: a correct gateway slows down when its envelopes are late, so its chunks never keep waiting.
Package `matcher/window` therefore has a lenient target for every gateway, and a strict one for a gateway with a lasting backlog. It counts unsettled work, so it covers verification, clearing and the ledger, and it bounds a burst before any feedback.
It applies in three places, each against another way around it:

| Place | Without it |
|---|---|
| Before a chunk is decoded | A gateway replaces its chain in every batch, and has chunks verified that no cut includes |
| In the cut report | It withholds its first chunk, and then releases a full pool at once |
| In the fetcher | Two faulty matchers list and serve its chunks |

No block's validity depends on a window, so it needs no rules version.

| Wrong guess | Observation | Change |
|---|---|---|
| A matcher's watermark shows when a batch settled | The simulator passed. On real processes 70% of 10,000 operations/s failed without any fault: ledger nodes tell matchers only every fourth batch, so each loaded batch seemed 600 ms late | The result certificate counts, unless the watermark is a whole announcement behind it |
| Late batches after a decrease can be ignored, as at a gateway | A mild decrease hid a batch of 1,945 ms, and the flood lasted 6 s | The new window is a multiple of the work, not of the old window, so repeating a decrease changes nothing |
| One chunk is a small enough window | With seven matchers on three cores, a chunk of invalid signatures takes 300 ms, and one always ran | A limited gateway is paused for eight such delays |
| A late batch at the smallest window shows a delay that the load does not explain | That made the cost of one chunk the base delay. And in the model, a slow disk cost a correct gateway 22 s on the way down and up | The delay must stay while the load halves. The windows are then restored |
| Accepted work has ended when its batch settles | After another change shifted the simulator's schedule, an order took 3.3 s: chunks that no cut included had piled up in the verifiers | A chunk also counts until it is verified |
| A restarted gateway is served at once | Its new chain waited behind 32 MiB of the flood | A limited gateway's chunks wait 3 s at most |

**In the simulator,** a gateway sends 3.5 times what the matchers can verify. Over 16 seeds, another gateway's slowest order took 0.9 to 2.3 s in the first 6 s. Then it took 111 to 369 ms with escrow, and 380 to 726 ms with trader reveals. Without the windows, one had no result after 15 s.

**On real processes,** all on four cores of a busy machine: 4,000 operations/s of 400 traders through three gateways, one of which has the fault `chunk-flood` for 15 s. Three alternating runs before the last two changes above, with the windows and with windows that never fill:

| | Without | With |
|---|---|---|
| Failed in the flood's first 5 s | 67, 50, 69% | 0, 1.7, 3.7% |
| Failed in its other 10 s | 100, 98, 100% | 0, 0, 0% |
| Failed in the 5 s after it | 100, 100, 100% | 0, 15, 0% |
| p99 in the first 5 s | 24, 46, 27 s | 3.1, 3.1, 3.8 s |
| p99 in the other 10 s | Nearly nothing settled | 1.5, 1.5, 1.1 s |
| Longest gap | 12.1, 9.3, 11.3 s | 1.6, 1.6, 2.0 s |

Those runs had the gateways' previous flow control. One later run, with their paced window and all changes, was worse: 53% failed in the first 5 s at a p99 of 7.9 s, 23% in the other 10 s at 3.7 s, and nothing afterwards.
Small traders lost 12% and 1.5%. Other work may have shared the cores, and the cause was not traced. The correct gateways probably lower their rates during the first late batches, and raise them slowly. That is bug 1640.

A third of the traders start at the flooder and must fail over. The 15% were not traced. The p99 stays high there because the flooder's own process and the reading of its flood share those cores, and one chunk is many times what they can verify in a batch.

**Cost.** If every batch becomes later than the target for another reason, such as a slow disk on two replicas, the windows fall until that is recognized. In the model, with 800 ms, nothing waits from 7 s on.
A matcher that has just started takes 8,192 envelopes of a gateway in its first round trip, and up to eight times as many in each further one.

**Tests.** `TestFloodThroughOneGatewayDelaysAnothersOrdersOnlyBriefly`, `TestChunksBeyondTheWindowWaitAndAreNotLost`, `TestTwoLiarsCannotLiftAGatewaysWindow` and `TestRevealChunksCountAgainstTheWindowOnlyUnderEscrow`.
The model tests of the package cover bursts, withheld chains, outages and a correct gateway near capacity, at two intervals and two capacities.

**What is inherent.** A gateway's first window must be taken before anything shows that it is too much: until that batch is late, a flood and a correct gateway's surge on faster matchers are the same messages.

## Flooding matchers

**Reproduced** with `scripts/bench-on-one-core` and `peak_two_valid_flooding`, changed to 4,000 traders, 3,000 operations/s and a flood of 28 s. The host was busy, so the figures vary.
With 200,000 accounts instead of 2,000,000, nothing failed.

**Cause.** The limits let a matcher catch up: 48 messages per interval, where a current one sends up to 25, and every stored chunk's bytes once. A receiver cannot tell whether its peer needs that.
`TestFloodingMatcherCausesNoMoreWorkThanACurrentOne` counts both with the real limits in virtual time, and is expected to fail.

### Attempt that failed

The limits were lowered until that test passed: 25 messages and 64 KiB per interval, and an eighth of the present shares for serving chunks and vectors.

| Limits | Flood | p99, ms | Operations failed | Reads failed |
|---|---|---|---|---|
| As now | None | 559 | 0 | 0 |
| As now | Two matchers | 11,010 and 3,289 | 7.5% and 0.001% | 39% and 0.75% |
| Lowered | Two matchers | 2,470 and 3,301 | 0 | 0 and 0.05% |

The delay stayed at seconds. The correct matchers used 0.49 and 0.51 of the core, against 0.52 and 0.53.
The cost was large. At 20,000 operations/s on four cores, two correct matchers that had been down for 15 s were back in service after 42 and 47 s, instead of 2.8 s (one run each).
The load had ended by then, so they may never catch up under load, and the network tolerates no further fault meanwhile. That is worse than the flood, so the limits are unchanged.
[Pacing](flooding-matchers.md#what-fills-the-core) had failed earlier.

### Why that is inherent

Let matcher j be correct, with broken links to every gateway, and let two others have crashed. Every quorum then needs j, and j votes only with the batch's chunks. So P7 requires that its peers send it each chunk.
If it was also down for a while, they must serve it faster than new batches arrive, or it never votes again. In a second execution j is faulty and runs the same program, but discards what it receives from gateways, and the two others are merely slow.
Its peers receive the same messages in both. So a faulty matcher gets whatever a lagging one needs, and a limit can only choose the speed of a recovery, as the attempt above showed. The test stays as an expected failure, for the stated limit.
