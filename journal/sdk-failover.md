# Leaving a silent gateway

## Problem

A client noticed a silent gateway after 1.5 to 2 s, and then began a TLS handshake. On 6e720e5, `peak_silent_gateway` had a p99 of 1,686 ms, and 0.54% of its operations failed.
To settle within 500 ms, a resent envelope must make the second cut after it was first sent, which leaves about 300 ms for the decision and the move.

## Options

Only the last one was built. The others were rejected by argument.

| Option | Defect |
|---|---|
| A stall timeout of 300 ms | All of a gateway's clients shake hands at once, 10,000 or more at the reference size, exactly when the other gateways take its load |
| Always send through two gateways | Twice the traffic into every matcher |
| Send a copy through an open second connection whenever an acknowledgment is overdue | A failed leader makes every acknowledgment overdue, so the load doubles during each stall. An acknowledged envelope still waits for its outcome on the silent stream |
| Keep an idle standby, probe both, and swap roles on evidence (chosen) | Twice the connections |

An answer is overdue after one batch interval, the round trip and 40 ms. The client then probes the primary, and the standby only if that stays unanswered or the envelope is still
unacknowledged a round later. It swaps if only the standby answers, or if the standby reports two further cuts. The demoted connection stays open, so its acknowledgments still count.

A probe's request ID is its send time. The same reply therefore gives the round trip, proves that the last known cut is recent, and carries the certified header for escrow.

## Wrong guesses

- The measured round trip seemed to replace the count of late reveals. It does not: a gateway can answer probes at once and still lose reveals, as an existing TypeScript test showed. Both stay.
- The announced time of the next cut was first used as it arrived. A message that waits in a buffer always makes the deadline appear later, and in one run on a starved machine 17% of
  the operations were held past a cut. The estimate now moves later by at most 2% of an interval per batch, and nothing is held between it and the announcement. The gain of that filter by itself is not measured.

## Measurements

One run of `peak_silent_gateway` with escrow at 20,000 operations/s, 2,000 connections and 0.4 of its duration, on a 32-core machine that other work had overloaded:
no failed operation, p99 534 ms, and 1,034 ms for the slowest operation. It shows that the mechanism works, not what it achieves at the full rate.

One run at the full 250,000 operations/s, with the same duration, on a quiet 32-vCPU AMD EPYC (commit 07fbce8): no failed operation, p99 308 ms, 663 ms for the slowest, and 1.1% held past a cut.
