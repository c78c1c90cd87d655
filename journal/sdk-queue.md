# One queue in the SDKs

## Problem

An operation could wait in the bundler, the seal gate or two token buckets, each with its own refusal rules, and TypeScript had a different set. Nothing kept a trader within its
slots per batch, which rules 3 lower to 8,192. Each call also scanned all of its batch's records.

Unless stated, figures are single short runs on a 32-core machine whose load average was 60 to 130. They rank only large effects.

## What went and what stayed

| Rule | Decision |
|---|---|
| Two limits on held units, the second bucket, the overdue cancel, the pause | Removed. One bucket, a reserve for cancels in the form of debt, and the 5 s timeout remain |
| 5 ms between envelopes; holding while the cut is far | Kept for their gains in [go-sdk.md](go-sdk.md) and [bundling.md](bundling.md). TypeScript now has both |
| The drift filter of the cut's deadline; the early flush at 128 operations | Kept without a figure of their own: one run each at 20,000/s was lost in the noise |
| One resend after `OVERLOADED`; the timeout backoffs | Kept for their gains in [credit.md](credit.md) and [many-connections.md](many-connections.md), which tests pin |
| Cancels that overtake unrelated orders | Not built. It needs an index of the queued order IDs, and 0.3.0 promises that they do not |

## Spreading a large submission

| Option | Result |
|---|---|
| The gateway announces 45% of the quota as credit | A token bucket can put two intervals' worth into one cut, so the trader loses over half of its limit. A late cut still exceeds it. Not built |
| A window on unacknowledged slots (chosen) | Exact for any timing of cuts and resends. It reaches the whole quota only while an acknowledgment takes less than one interval |

Two processes of one trader can still exceed the quota together. So can a trader whose quota was changed in the last ten batches, or reduced for withholding or its history rate.
An envelope that awaits the confirmation of its expiry at first kept its slots, which could block a trader for five minutes.

The first window was wrong in four ways. Each has a test in `quota_test.go` that failed before.

| Defect | Fix |
|---|---|
| The second `OVERLOADED` freed an envelope's slots, although a copy at a lost gateway could still be cut. The promise check saw 10,200 slots of 8,192 | Slots are held while any copy has no answer |
| A failover resent the envelopes that had freed their slots | A copy is sent only with its slots |
| The window began at 1,024 slots, and the quota was read only beyond that, so a lower one was never learned | The gateway has read the quota at authentication anyway, and now names it in `Authenticated`. A verdict of `over_quota` causes a reading |
| Bundles ignored padding and long slots: 100 orders use 128 slots | A bundle grows only while its slots fit |

A first fix of the third (810c725) was reverted, because simulator seeds such as 2183 then refused honest envelopes. The cause was a fifth defect: an envelope with the verdict
`bad_signature` kept its slots until its expiry, and two of them blocked a quota of 4 for the whole delivery timeout. A rejected copy now counts as answered.
Without that line, seeds 2106 and 2198 fail in the same way.

## Failover

- The nearest gateway is found by racing one dial per site. Measuring round trips after connecting would leave a short-lived command at a random site.
- Between distant sites acknowledgments are often overdue. Those needless probes raised one backoff, which then lengthened both the answer's and the probe's timeout. It is now two.
  Summing them for the answer's timeout was a mistake: the probes of a slow link rose from under 60 to 62 a minute.
- A client never returned to a gateway that had once dropped an envelope, and after a site's outage its standby moved to the third site for good. Both kept clients 55 to 110 ms away.
- A standby that was not four times faster than the primary's silence was asked again only after a whole answer timeout. By reading, that explains a slowest operation of 1,087 ms. It is now asked as soon as it can decide.

| 250,000/s, 40,000 connections, 0.4 of the duration | p99, slowest, ms | Failed |
|---|---|---|
| A silent gateway, before the last change and with the old credit controller | 400, 1,087 | 0 |
| A killed gateway, the same | 1,755, 2,207 | 0 |
| A killed gateway, afterwards, at a load average of about 130 | 1,831, 2,255 | 0 |
| A silent gateway, the same | 4,334, 6,254 | 16.5% |

The last run was overloaded by other work. The two runs with a killed gateway delayed mostly the market makers, before their acknowledgments.

Later short runs, all at load averages of 60 to 240, had p99 293 ms with 2,000 connections. With 40,000 it was 1,698 before replays carried certificates, and 728, 1,135 and 1,090 afterwards.
The host's load differed too much to credit that change. In the last run the market makers logged their failovers. The one connection reset among them came 945 ms after the kill,
so the gateway looked silent, and its five market makers had new streams 420 to 1,130 ms after the kill. The hot trader's took 640 ms, and its resent envelopes 430 ms more.
No run on a quiet machine has been compared with 0.3.0.

## One trader's rate

All calls of a batch now share one index of its records, and TypeScript no longer uses `structuredClone`. In 8 s of `BenchmarkTraderRate`, before compact envelopes, nothing failed:
Go had p99 383 ms at 100,000 orders/s, and TypeScript 273 ms at 25,000. Integers without BigInt shifts then took an order's validation and packing from 4.0 to 2.8 us.

In one run of 60 s, beside test suites, TypeScript had p99 279 ms and no failure. Go failed after 49 s: the gateway refused signed envelopes for lack of credit while 948 awaited a cut,
and they expired. That is over a second of its traffic, so the cuts had probably stalled; it was not traced.
Of two more runs on a busy host, one had p99 2,594 ms and no failure. In the other the SDK refused calls from 13 s on, because 262,144 slots were unacknowledged, while the nodes logged
no batch more than 350 ms late. 
A profile on a busy host (p99 3,441 ms in 15 s) showed 24 us per call. The client's lock, which I had suspected, was a small part:

| Cost | Share | Change |
|---|---|---|
| Every call's `select` locks the channel of the context that all calls share, twice | 17% | One caller per envelope selects, and the others receive from a channel that it closes |
| A batch's 20,000 callers queue in `sync.Once` while the first indexes the records | 8% | The index is built before any caller wakes |

Together they gave 13 us per call and p99 251 ms in 12 s on that host; they were not timed apart. A 60 s run there, at a load average of 75, still had p99 3,096 ms with no failure, and was not traced.
Executing the contended calls on one goroutine (flat combining, 0a8c77d) gained nothing: after a pause of 1 s both versions caught up at about 200,000 calls/s, in two runs each,
because the benchmark's one goroutine cannot start calls faster. It was not kept.

On a quiet 32-vCPU machine the old code had met the target too, so the earlier failures needed a busy host. Alternating, with the three rows running at once and no failed call:

| p99, ms | fd64a17, 35 s | 91594de, 60 s |
|---|---|---|
| Go, 100,000/s | 247, 250, 257 | 234, 242, 237 |
| TypeScript, 25,000/s | 254, 251, 258 | 246, 252, 252 |
| FIX, 25,000/s | 367, 305, 317 | 378, 330, 317 |

## The SDK's CPU time

At 250,000/s the generators use 3.3 cores. System calls are 15% of that, signing 12% and allocation 7%; no other function exceeds 3%. Sizing a heavy sender's envelope in advance was not measured by itself.

One run each at 250,000/s for 6 s, with 2,000 connections. The matchers used 6.3 to 6.5 cores in all of them.

| Variant | Generator cores | p99, ms |
|---|---|---|
| As built | 5.28 | 286 |
| A runtime timer for each timer | 6.45 | 271 |
| A goroutine for each client's callbacks | 5.42 | 302 |
| Signing with the library | 5.88 | 305 |

The shared timers stay. The shared callbacks were removed, since their gain was within the noise here and with 40,000 connections. There, in 7 s runs on a contended host, the generators used
7.74, 7.40 and 7.24 cores with them. Without them they used 7.76, and 6.65 in a run that settled only 81% of the load; a third run timed out before that workload.

| Microseconds per signature | Alone | 4 | 32 |
|---|---|---|---|
| Assembly | 11.0 | 5.7 | 4.5 |
| curve25519-voi | 14.1 | 19.4 | 19.3 |

A client that bundles signs at most 800 envelopes a second at 100,000 orders/s, so the assembly saves it under 1% of a core. It stays for a client that carries many traders.

A flush of a timer started a socket worker, and woke a thread, for one write. The timers' goroutine now writes its batch's messages itself. The lab's senders also wake together every 2 ms, instead of each at its own millisecond.
With both, and the checker after the load, 12 s of the peak took 4.06, 3.61 and 3.57 generator cores, against 3.68 (9% failed), 4.25 and 4.28, alternating. The host was contended, and more so in the old runs.
The gateways' cores fell too, from 1.97 to 1.73, so relative to them the gain is only 4%. The changes were not timed apart.

What remains is the cost of a flush: a write (16%), a signature with its field inversion (13%) and cold caches. A broker's connection flushes 3.9 times per batch.
In a model of the schedule, holding for the whole slack gives 2.8 flushes instead of 3.7, but leaves 10 ms of work at the cut if a stage is half utilized.
That was the schedule before [latency.md](latency.md), where it cost 10 to 58 ms, so it was not built again.
