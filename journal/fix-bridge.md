# FIX bridge: one report per event across crashes

The bridge has two cursors: the FIX sequence numbers and the last settled batch. If they are stored separately, a crash between the two
writes repeats or loses a report, or places an order twice.

| Option | Problem |
|---|---|
| quickfix's file store and a cursor file | The store saves a message and its sequence number in separate syncs, consumes an incoming number only after the application returns, and is erased by a sequence reset. |
| Resend unresolved orders after a restart | A client order ID is unique only among open orders, so an order that had already filled would be placed again. |
| Store sealed envelopes and resume them | Needs salts on disk, and would place stale orders after a long outage. |
| One journal that is also quickfix's message store | Chosen. |

A request reaches a batch at most once. After a restart the bridge cancels an order ID that does not exist. Once that rejection has settled,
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

## Refusals after a kill

The kill test once failed because its last order was refused with a backlog of 10 batches. Its genesis has 50 ms batches and a 1 s reveal window, so one
envelope that a kill leaves unrevealed explains that.

| Option | Problem |
|---|---|
| Raise the test's backlog limit | Removes refusals during recovery from the test. |
| Repeat the last order in the test (6e720e5, reverted) | Relaxes the test, and moves the retry to every broker. FIX has no field for a retry time. |
| The bridge retries a request that was refused as overloaded, for 5 s | Chosen. A refusal precedes the acknowledgment and is final, so the request still takes effect at most once. The SDK already holds a request that long without a gateway. |

## Order chains

Each replace is a new order on the exchange, and reports took their status from the version that a request named. A cancel of a rejected
replacement therefore said 39=8 while the order stayed open. Reports now use the chain's current version.

| Option for a cancel behind a pending replace | Problem |
|---|---|
| Reject it with the true status | The order keeps trading although the broker asked to cancel it. |
| Hold each request until the chain's previous one has settled | An order that is cancelled at once takes part in one more auction for each request ahead of the cancel. |
| One envelope cancels the current version and every pending one | Chosen. At most one is open, and no latency is added. |

The property test compares each report with a model, under lost and reordered envelopes. Its first run found a case that the design
had missed: a replace that the bridge itself rejects left no record, so a cancel that named it got "unknown order" and 39=8.

Journal replay derives the outbox from the entries, so entries of 0.2.0 must yield the same number of reports in the same order. The new
behaviour is therefore selected by new entry fields, and the format version is unchanged.

## Resent orders

A sequence reset dropped closed orders, so a filled order that was resent with 97=Y was placed again. Rejecting every unknown resent order
would report 39=8 for an order that filled. Forbidding the reuse of a ClOrdID would break brokers that restart their numbering daily.
Receipts that outlive a reset, and that only resent requests are checked against, avoid both.

## Mass quotes

| Option | Assessment |
|---|---|
| Replace each side's order | Not built. A replace fails once its target has filled, which is when a market maker most needs the new quote |
| Cancel-all by instrument, then place | Not built. It would close the trader's other orders too |
| Cancel the session's quotes by ID and place new orders, in one envelope | Chosen. Each side is an ordinary order, so status requests, mass cancels and restarts need nothing new |

A quote cancels only the earlier quotes without a pending cancel. Cancelling all would multiply the operations by the number of quotes in flight. The price is that a failed envelope
leaves the older quote open; it gets an OrderCancelReject, and the next quote cancels it.

## SecurityList without a dictionary

QuickFIX C++ with `UseDataDictionary=N` rejects a group of two instances. Changing the manual's settings would have left existing initiators broken, and Debian's package has no FIX44.xml.
One instrument per fragment works with either setting. For the same reason reports do not repeat Parties. The new test also showed that a query with an unsupported field was answered with an OrderCancelReject.
