# FIX bridge: one report per event across crashes

The bridge has two cursors: the FIX sequence numbers and the last settled batch. If they are stored separately, a crash between the two
writes repeats or loses a report, or places an order twice.

| Option | Problem |
|---|---|
| quickfix's file store and a cursor file | The store saves a message and its sequence number in separate syncs, consumes an incoming number only after the application returns, and is erased by a sequence reset. |
| Resend unresolved orders after a restart | A client order ID is unique only among open orders, so an order that had already filled would be placed again. |
| Store sealed envelopes and resume them | Needs salts on disk, and would place stale orders after a long outage. |
| One journal that is also quickfix's message store | Chosen. |

A request is sent at most once. After a restart the bridge cancels an order ID that does not exist. Once that rejection has settled,
every earlier request without a record has provably had no effect. A read of the gateway's cut batch would not prove it, because a gateway
may lag.

The test kills the bridge three times with 50 orders in flight. Each of 400 orders got one report, and the accepted ones (243 in one run) were
exactly the exchange's open orders.

The first version attributed a closure to the oldest pending cancel only. If that cancel's envelope had failed and a second cancel caused
the closure, the second was never answered. Closing an order now answers all of its cancels.

## Latency

`go test ./client -run xxx -bench OrderLatency -benchtime 1x`, 600 orders each, one run on a busy 32-core AMD EPYC (Zen 5) VM:

| Interface | p50 (ms) | p99 (ms) |
|---|---|---|
| Go SDK | 115.1 | 213.3 |
| FIX | 119.5 | 217.5 |
| `kiwara order`, one process per order | 161.4 | 263.7 |

FIX adds three syncs. The command line misses the goal of 10 ms: on that machine `kiwara --version` alone takes 26 to 34 ms, and each
order then needs a TLS handshake, authentication and two queries. A background process would avoid the connection but not the
start, so none was added.

The kill test once failed because its last order was refused with a backlog of 10 batches. Its genesis has 50 ms batches and a 1 s reveal window, so one
envelope that a kill leaves unrevealed explains that. Raising the backlog limit also passed, but would have removed refusals during recovery from the test.
The last order is now repeated while it is refused as overloaded, and any other report still fails the test.
