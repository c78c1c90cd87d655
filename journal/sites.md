# Three sites: latency, a site's loss and a full restart

Unless stated, each figure is one run at 250,000 operations/s with escrow on 20 separate machines: 7 matchers (3, 2 and 2 per site), 6 machines for
32 ledger nodes, and a gateway and a generator at each site. Round trips are 30, 55 and 80 ms, with 0.1% loss. Some hosts lost 20 to 30% of their busy
time to steal, so differences of 20 ms are noise. Times are in ms.

## Steady latency

The medians after the wait for the cut: ordering 70, exchanging shares 25, decrypting 2, clearing 12, certifying the result 22, the ledger 12.

| Change | p99 | Kept |
|---|---|---|
| None | 466 | |
| Nearest sources and two standby leaders | 444 | Yes |
| CUBIC instead of BBR | 446 | No |
| The new flow control, and a view timeout of 200 instead of 400 | 466 | |
| A retransmission timeout of 50 instead of 200 between nodes | 474 against 466; 433 against 433 | No |
| A view timeout of 210 | 433, 433, 435 | Yes |

The target of 430 is missed by 1%. A view timeout of exactly the batch interval made the gateways announce deadlines again, and 4% of the operations missed their cut.
I first blamed packet loss and steal for that. The nearest sources were not measured by themselves.

`BenchmarkSiteLatency` isolates the rest in the simulator's virtual time, with 6 seeds:

| Case | p50 | p99 | Longest gap |
|---|---|---|---|
| Healthy | 189 | 356 | |
| Without standby leaders | 196 | 370 | |
| A site with leaders lost, view timeout 400; 200 | | 865; 567 | 840; 664 |
| The distant site lost | | 434 | 219 |

Two ideas were only calculated. Result signatures sent straight to the ledger save nothing where each site has a matcher, which is as near to the
signers as its ledger nodes are. Aligning the matchers' timers would save at most 9 ms, and needs measured round trips.

## The distant site's loss and return

| Finding | Cause | Change |
|---|---|---|
| Orders took 2.4 s at the return | The gateway was ready while 110 batches behind | It is unavailable until it has caught up, and fetches 16 batches at a time instead of 4 |
| 1,708 refusals | Its chunks from before the outage counted as a stall | Their age starts at the first new cut |
| 6 and 77 refusals | Its cut was current before its watermark, so clients returned to a gateway without credit | A probe closes the session of an unavailable gateway |
| 43 to 323 envelopes without an outcome | Clients at the other sites asked an idle standby at the lost site to confirm an expiry, and gave up after 10 s | The client probes a silent standby that owes a confirmation |

The last two runs had no failed order or read and no violation. Their longest gaps were 433 and 353. Two targets are missed: the phase's p99 was 635 and 630
(600; earlier runs had 488 to 553), and the slowest order took 1,802 and 1,788 (1,500). That order is due at the moment of the loss, and its cause was not traced.

## A restart of every node

Seconds from the start to the first settlement, after a power loss about 70 s into the load:

| Change | Seconds | What took longest |
|---|---|---|
| None | 6.7 | Reading 1.4 GB of logs, 4.8 s |
| A summary for each log segment, and a stored genesis cache | 3.1, 3.3 | Three matchers were overwriting their checkpoints, and replayed 126 batches |
| The old checkpoint stays until the new one is complete | 2.1 to 2.3 in five runs | Restoring the state 0.6 to 1.4 s, then replaying up to 26 batches |

After a kill instead of a power loss, one run took 2.4 s. The target is 2 s. In two of the last four runs, some orders took up to 3.7 s about 8 s after the start, which was not traced.

## One matcher or ledger machine

The same machines without delay or loss, and with single-site timing. No operation failed, and there was no violation.

| Faults in 60 s | p99 | p99.9 | Slowest |
|---|---|---|---|
| Two matchers killed and two paused, in turn, for 4 s each | 298 | 400 | 501 |
| A matcher wiped, then a machine with six ledger nodes, including a replica of shard 0 | 289 | 324 | 486 |
