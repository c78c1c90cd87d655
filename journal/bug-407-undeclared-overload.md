# Bug 407: an overload is never declared

**Found by** benchmarks at and above the peak.

**Symptom, as the test shows it.** A trader beyond the open share is never told of an overload, so its client holds orders. Sockets that fall behind do not limit anybody.

No stage measures a link. A declared overload changes what large traders get refused at peak load.

## Fix for the open share

**Cause.** Only a share below the open one counted as limiting, and only at a high utilization.

**Fix.** Once a trader has used 80% of the open share in nine cuts in a row, the gateway declares an overload at that same share, until the first cut without that. Its client then refuses the excess. The other traders keep their share.

**Test.** `TestTraderBeyondTheOpenShareIsToldOfTheOverload`. It required the long queue that was the bug, and now requires a short one.

## Fix for the sockets

A gateway's cost follows its active connections, so it refuses connections and not operations.

- **Signal.** The pacer and the run queue each know since when 1,024 or more connections have waited in them. A burst after a settlement ends within an interval. One second without a break means that the connections need more than the gateway can write or read.
- **Refusal.** A new connection then gets `OVERLOADED` instead of `Hello`, and a standby at its next probe, which precedes a failover. Both SDKs already try the other gateways, and dial the next standby after the error's 30 s.
  The listener accepts only 200 connections a second meanwhile, because a handshake's packets are not paced. Further dials time out.
- **Its own clients** stay. A connection waits in the pacer once, and then gets all of its messages in one write, so their delay is bounded by their number over the write rate.
- **Nobody can cause the refusal cheaply.** Only a trader's first 32 connections count, and anonymous ones only until their first read or their fifth message. Otherwise two traders that probe on thousands of connections would lock every new client out.

A probe through `Flush` was not built: it bypasses the pacer, in which those writes wait.

**Measured** at a hundredth of the scale, one run each: two gateways with 500 writes a second and a backlog of 64, and 150 new clients a second, which saturate them after 10 s. The figures are those of four market makers that were connected before, in the following 20 s.

| Build | p50, ms | p99, ms | Failed cancels | New clients |
|---|---|---|---|---|
| No refusal | 1,296 to 1,647 | 2,847 to 3,867 | Up to 36% | Most waited for 10 to 40 s |
| Every message of a standby refused, 200 accepts a second | 239 to 545 | 790 to 7,782 | Up to 8% | Refused or late. Four acknowledged operations had no outcome when the run ended |
| Only its probes refused, 10 accepts a second | 224 to 541 | 566 to 1,319 | 0 | Most timed out in the kernel's queue, or waited for the end of the load |

No real packet limit was tested.

**Tests.** `TestOnlyAStandingBacklogOfForegroundWritesSaturatesThePool`, `TestStandingRunQueueSaturatesThePool`, `TestSaturatedGatewayRefusesNewClientsAndServesItsOwn` and `TestOnlyTheFirstConnectionsOfATraderAreInTheForeground`.
They replace the expected failure `TestGatewayWhoseSocketsFallBehindLimitsItsTraders`, which asked for the limit on operations that failed below.

**Wrong guess.** At first every message of a standby was refused. A client whose probe had been answered then failed over, and was closed by both gateways: by the new one at its `Subscribe`, and by the old one as a standby.

**Limits.** The clients of a failed gateway take over their standbys without a probe, so none of them is refused. A client that loses both connections counts as new, and learns its outcomes only once a gateway accepts it.

## Attempt that failed

The age of the pacer's oldest waiting connection went to the controller with each cut. Beyond the target delay it counted as a saturated stage and as the batch's delay, so that the usual budget applied.
A second version only asked the small traders to bundle two batches. Both ran in the flow package's model, extended by a pacer that writes once per waiting connection,
with a third of the peak: 13,333 small traders at 23,000 envelopes/s, and 13 market makers. Each cell covers three seeds.

| Writes per second | Longest wait now | With the budget | Refused then: market makers, small traders | With bundling, which refused nothing |
|---|---|---|---|---|
| 48,000 and 24,000 | 90 and 170 ms | The same | None | The same |
| 12,000 | 650 ms | 600 to 660 ms | 99%, 16% | 570 ms |
| 6,000 | 1.8 s | 1.8 s | 99%, 39 to 42% | 1.8 s |

Writes follow the number of active connections, while a share limits units, and the largest traders first. So it refuses the market makers, who cause almost no writes, and leaves the wait. Both were withdrawn.
A fix must refuse whole connections. The model has no packet loss or timeouts, so it shows the queue and not the collapse.
