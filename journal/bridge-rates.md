# One trader's rate through the bridges

The targets are 10,000 orders/s through REST with one order per request, 100,000 with several, and 25,000 through FIX, each at a p99 of 350 ms.
`BenchmarkTraderRate` in `internal/lab/ratebench` offers those rates open-loop, on an escrow cluster. Nearly every order fills, so FIX sends two reports per order.
The bridge and the generator each have four threads (GOMAXPROCS), and are not pinned to cores.

## Quiet machine

A 32-vCPU AMD EPYC VM, three alternating runs each, with the three rows running at once on separate clusters. No call failed.
91b572e already has the typed REST functions and the SDK's linear result lookup. It ran for only 5 s, because its FIX row falls behind.

| Row | 91b572e, 5 s: p99 (ms) | Bridge cores | 860f98a, 60 s: p99 (ms) | Bridge cores |
|---|---|---|---|---|
| REST, 10,000/s | 231, 231, 239 | 1.7 to 1.9 | 224, 222, 223 | 1.3 to 1.4 |
| REST, 100,000/s in requests of 100 | 360, 301, 319 | 3.1 to 3.4 | 268, 264, 266 | 1.4 to 1.5 |
| FIX, 25,000/s | 11,001, 9,766, 9,862 | 1.3 | 515, 596, 409 | 1.7 to 1.8 |

REST gained from two changes, which were not timed apart: decimals in 64-bit integers instead of `big.Rat`, and reading a body's members in place instead of into a map per operation.

## FIX, step by step

One run each on a shared machine with a load average of 40 to 90, so these only show direction. Each row includes those above it.

| Change | Duration | p50 (ms) | p99 (ms) |
|---|---|---|---|
| Integer decimals, a sync per 2,048 events instead of 64, resends from the journal | 10 s | 9,197 | 9,810 |
| Reports built in parallel and sent in rounds; three maps per order become slices | 15 s | 1,561 | 2,521 |
| Encoding and syncing the journal on another goroutine | 30 s | 313 | 736 |
| A queued round skips its sync if a later one covered it; integer fill amounts | 30 s | 257 | 518 |

The first guess was that syncs were the limit. The profile showed the session's goroutine and the settlement callback, which share the journal's lock, busy for 4.95 of 5 s.
The session also sent one report per request, so at two reports per order it kept admitting orders while its outbox grew. Rounds now favour reports four to one.

An entry is now applied before it is durable. That is safe because no message and no request leaves the process before its round's flush, and a failed flush fails every later one.

## Closed orders

At 860f98a the FIX bridge reached 1.6 GB in 60 s, and its tail grew with the run while the REST rows on the same disk stayed flat. That pointed to garbage collection over 1.5 million closed orders.

| Option | Assessment |
|---|---|
| A higher GOGC | Not built. Cycles get rarer, not shorter, and memory doubles |
| Forget closed orders beyond a limit | Not built. A status request would answer "unknown" for a filled order within one session |
| Encode closed orders into byte chunks, under maps without pointers | Chosen |

With that change (1803e24), one 60 s run on the shared machine at a load average of about 70 gave a p50 of 210 ms and a p99 of 335 ms, with 1.5 cores, 751 MiB and no failed call.
It was not repeated, nor run on the quiet machine, so the target is met by one run only.

Memory and the journal still grow until a sequence reset, so a session cannot hold this rate for a day.

## Encoding the journal

On the quiet machine, beside the Go and TypeScript rows, three 60 s runs of 91594de had p99 378, 330 and 317 ms. In a profile, each batch took 29 ms to apply (14 of them to archive closed orders),
24 ms to number its reports and 37 ms to encode its journal entries. The entries are now encoded in parallel, which leaves 23 ms on the goroutine that syncs. Its effect on p99 was not measured.
Archiving after the reports have left is the next step, and was not built.

## Work between a settlement and its reports

Per batch, archiving takes 12 ms under the journal's lock, and encoding the reports 19 ms on the session's goroutine. Archiving in steps and encoding in parallel took the p99 from 288 to 272 ms
in one pair of 15 s runs on a quiet machine. Three concurrent 60 s runs had 339, 319 and 344 ms, without a matching baseline. 
It was merged later as a prerequisite of the next step. Alternating 60 s runs on a Zen 5 VM with a busy host did not show a gain of its own: p99 333, 353 and 355 ms before, and 428, 346 and 327 after.

## Reports before requests

A timeline in the bridge showed 60 to 70 ms from a settlement to its last report: 12 ms to apply it, 10 for the requests that had queued meanwhile, five rounds of 2,048 reports, and a last sync.
Between two rounds the session handled up to 512 requests at 15 us each. Those requests have most of a batch to spare, and the reports have none.

| Change, 15 s each | Settlement to last report, typical ms | p99, ms |
|---|---|---|
| Before | 60 to 70 | 329 |
| Up to eight full rounds of reports precede the next request | 50 to 60 | 318 |
| And a queued report ends a burst of requests | 35 to 50 | 296 |

Three 60 s runs with both changes had p99 300, 281 and 276 ms, with none failed. They did not alternate with the old code, and the host's speed varies.
A garbage collection every second or third batch adds 20 to 40 ms to that batch. I left it, since a higher target would multiply the memory of the closed orders.
