# The Go SDK: cost per operation, and when an outcome is final

## Problem

One library serves a person who places one order and a generator that sends 500,000 operations a second, and it must also run inside the
deterministic simulator. So the logic is a single-threaded core (`internal/clientcore`), and `client` adds a lock, a socket and blocking calls.

## Cost

`go test ./internal/clientcore -run '^$' -bench . -count 3`, medians, on one core of a heavily loaded 32-core AMD EPYC VM with AVX-512 IFMA.
Sockets are not included.

| Mechanism | Without | With |
|---|---|---|
| Bundling 16 operations per envelope | 22.2 µs per operation | 1.9 µs |
| Bundling 256 | 22.2 µs | 0.44 µs |
| One certificate cache per process | 89 µs per connection and batch | 0.08 µs |

By arithmetic, without the cache 40,000 connections that each trade in every batch would spend 18 cores on verifying the same few certificates.

A fixed bundling delay would slow a lone order, and no delay gives a market maker one signature per order. The client therefore sends at once
if it has been idle for 5 ms, and otherwise at the end of those 5 ms. The timer is per connection, not per trader, so that it also coalesces
socket writes. The 5 ms was chosen from the latency budget and was not swept here.

## Decisions made by reasoning, not measurement

- **A refusal is not always final.** After a failover, the dead gateway may have forwarded its copy. Reporting the second gateway's `overloaded`
  would abandon an envelope that can still be admitted, and it would count as withheld. The core counts the copies that were sent and not refused.
- **No automatic resealing.** Resubmitting an unrevealed or expired order under a new nonce would hide failures, but it would trade at a price
  chosen seconds ago and behind the trader's later operations. The caller gets a status that says that it is safe to resubmit.
- **Expiry in batches does not bound time.** No batches are cut during an outage, so an order queued then could be placed an hour later. An envelope
  that no gateway took within 5 s is refused locally. One that was already sent can still be admitted late; good-till-time orders cover that.
- **Bundling defeats "cancels are refused last",** because one order makes the whole envelope refusable. After an overload refusal the client puts
  cancels in their own envelopes, unless the cancel names an order that is still unsealed.
- **Callbacks have their own goroutine.** On the socket's reader, a callback that syncs a file would delay reveals past the 150 ms window, and
  one that runs a query would deadlock.

## Wrong guess

The first version treated the network file as constant. Reading the amendment code showed that, once a matcher's key was replaced, every running client would reject
valid certificates, never reveal, and be charged for withholding. Distributing a new file in time cannot be guaranteed, so `Hello` now carries the
amendments and the client verifies their quorum. `TestAmendmentsReplaceAMatcherAndAddAGateway` keeps a client connected across a replacement.

## Leaving a slow gateway

A gateway slowed by 150 ms still answers probes, so the client stayed on it while nearly every reveal came late. The client now
fails over after two consecutive batches with late reveals and none in time. One run each, `peak` with 4,000 traders on 400
connections at 8,000 operations/s and one of two gateways slow for 10 s of a 12 s phase: failed operations fell from 18.7% to 0.77%.
A threshold of one batch was not tried, because a single stall would then reconnect every client at once.

## Finding pending envelopes

Under load the core's time went to cache misses in two hash tables. Verdicts and outcomes arrive in nonce order, so a cursor over a list of keys now finds
envelopes and prefetches the next ones. Traders are in a sorted slice. `BenchmarkBatch`, nanoseconds per single-order envelope, three alternating runs on the busy Zen 5:

| Case | Acknowledge, before | After | Settle, before | After |
|---|---|---|---|---|
| One connection, 12,000 envelopes | 1,440; 1,634; 1,529 | 1,196; 1,064; 1,341 | 649; 867; 773 | 220; 166; 248 |
| 700 connections, 8 each | 2,157; 1,819; 1,970 | 1,564; 1,484; 1,630 | 1,217; 1,009; 1,017 | 698; 635; 758 |

In a generator's profile at the peak, taken just before this change, socket calls were 24%, signing 17% and frames 11%. The rest has no entry above 3%.

## The CLI's start

A CLI order pays for a process and a connection. On the quiet Zen 3 it added 37, 34 and 34 ms to the Go SDK's p99, and now adds 24, 25 and 25. The steps were timed on the busy Zen 5:

| Change | Gain |
|---|---|
| Build the parser for the selected command only | 18 ms |
| Read the account together with the catalog | about 2 ms |
| Check decimals without a regular expression, whose counted repetitions compile slowly | 0.7 ms |
| Sign the first few digests without the vector tables | about 0.6 ms |

What remains there is 12 ms before `main` (loading, and 6 ms of package initializers, most in libraries), 4 ms for signals, flags and files, 4 ms for TLS and the WebSocket,
4 ms for authentication and queries, and 5 ms for the exit. `/bin/true` takes 2.8 ms. Reaching 10 ms needs a process that keeps its connection, which the SDKs and the FIX bridge are.
