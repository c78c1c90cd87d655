# When the SDKs may say "expired"

## Problem

`expired` means "safe to submit again". In 0.3.0 it followed as soon as the settlement stream passed the envelope's expiry. A gateway that refused an escrowed envelope,
forwarded it and then sent empty batches got that status for an order that had filled (`TestEscrow/a lying gateway causes no false status` fails on 7b85657).
A false batch number up to 11 ahead also passed the plausibility check and moved the stream's cursor, so no later gateway sent the batches in between.

## Evidence for an expiry

| Option | Result |
|---|---|
| Resend after the expiry, for a certified verdict | `expired` precedes the earlier verdict in the order of verdicts, so it says nothing about earlier copies |
| A proof of absence | Slices have none. It would need sorted leaves and a new format |
| Ask a second gateway's history (chosen) | One query per expired envelope, which is rare. A client with one gateway gets `unknown` |

An envelope that needs a reveal and never got one cannot execute, so it needs no witness. The primary counts as the first witness only if it sent the whole range:
after a failover the liar may have sent the first half, and would then be asked as the "second" gateway.

`Resolve` returns an error for an unconfirmed expiry, not a fourth state. Programs written for 0.3.0 treat every state but `applied` as safe.

The first version started one query of 25 batches for each settled batch, seven at a time. With one signature per operation, the hot trader's 272 badly signed envelopes
all timed out together, and the checker reported them. Now one query per trader covers all waiting checks, and the timeout restarts at each page; the same run had no report.

That timeout was 10 s at first. Four simulator seeds then ended `unknown` while the second gateway was down, and `peak_site_faults` did because nothing probed
the idle standby at the lost site. The timeout is now 5 minutes, and each query comes with a probe.

### The cost of the query

`peak` at 2,000,000 operations/s on separate machines ended with 12 envelopes of the hot trader unconfirmed, 30 s after the load. A query for outcomes read all of the
trader's events from every shard and decoded them. That is charged to the trader's read budget of 0.2 s per second, and the confirmations covered about 0.6 batches for each new one.
The same run's 149 unchecked batches followed from it: a client delivers no empty batch while an envelope may lack its outcome, and after the load all batches were empty.

Outcomes precede a trader's other events. So the gateway now reads part 0, then parts 1 and 2, then 3 to 6, until every batch has shown another record, and it decodes no further.
A filter by nonce at the ledger would need a new query kind and would still read every part's entry. This change alters no message, so it also serves `Resolve` and older SDKs.

An overload has the opposite shape: thousands of small traders each confirm a refused envelope, and each query made the ledger read up to 25 entries. The ledger rose from 4 to 15 cores.
After 8 such queries in one batch interval, a gateway now reads each batch once for all traders, keeps the outcomes of the last 100, and answers from memory.
One budget for all such queries was rejected by argument: it would bound the ledger's load, but leave the statuses pending for minutes.

| One run each, on one busy machine | Before | After |
|---|---|---|
| One market maker with 90% of 600,000/s for 25 s: time from the end of the load until every status is final, of which about 5 s is the expiry itself | 14 s | 8 s, without the cache |
| 2,000,000/s offered for 20 s, before and after the cache: ledger cores; settled per second; p99, ms | 6.5; 368,000; 6,554 | 3.0; 560,000; 1,790 |

## Evidence for a batch number

| Option | Result |
|---|---|
| Deliver empty batches only when a certificate happens to arrive | Up to 30 s late, and the bridges and the lab follow them |
| Probe for a cut certificate whenever one is missing | Two more messages per idle batch, and a round trip for each fill of a resting order. Kept for old batches of a replay, and for gateways of 0.3.0 |
| The gateway adds the result certificate, unless it has sent acknowledgments of that batch (chosen) | About 480 bytes, and five signatures to verify |

At first no replayed batch had a certificate. But a busy gateway can have a batch from the ledger before it has verified that batch's cut. Its reply to the probe then
certified too little, and the client left it as a liar, just after a failover and so without a standby. The last 64 batches of a replay now carry their certificates.

A certified number does not show that a batch is empty. So an empty batch does not move the cursor while an unacknowledged escrowed envelope may be in it, and a batch that lacks an
acknowledged outcome is rejected once. In both cases the next gateway repeats it, and the fills arrive in order.

## Others of the kind

- A false batch in any query reply raised a handle's first batch, so `Resolve` skipped the admitting batch and answered `expired`. It now derives from certificates only.
- With trader reveals, an envelope that was refused as `UNAVAILABLE`, forwarded, acknowledged and revealed could end as `refused`.
- `WaitForEarlierEnvelopes` returned early on a false settled batch.
- A rules 1 network's gateway could omit its certificate, which disabled every check.
- TypeScript accepted an outcome with too few results.

A gateway can still omit the fill of a resting order, or forge an outcome unless the client verifies settlements.
