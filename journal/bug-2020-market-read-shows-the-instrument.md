# Bug 2020: a market order's read showed its instrument

## Problem

To price a market, notional or call-only order, both SDKs, and so the CLI and both bridges, sent `GetMarket` for its instrument just before the envelope. The gateway learned the instrument before the cut, against P6.

## Fix

`GetMarkets` has no argument. It returns each instrument's listing, band, last price, best levels and indicative price. The gateway reads them once per batch for all clients, and only on demand.
The SDKs keep the reply for 50 ms within a batch. That cache takes no instrument, and replaces the bridges' cache per instrument, whose hits and misses depended on it too.

| Alternative | Why not |
|---|---|
| The ticker stream | It has no snapshot, listing or indicative price, and a CLI command cannot wait for its market to change |
| Read a fixed group of markets | It still shows some bits of the instrument |
| Compute the indicative price from the best ten levels | It would differ from the auction's in any deep call |

`BenchmarkMarketReads`, 20 reads of a new batch each, one run with all nodes on four cores of a busy machine. Median and slowest, in ms:

| Markets | `GetMarket` | `GetMarkets` |
|---|---|---|
| 3 | 0.9, 2.0 | 0.6, 1.3 |
| 3,000 | 1.1, 1.5 | 11.7, 34.3 |
| 3,000, each in a call with a crossed book | 1.1, 10.1 | 49.3, 108.6 |

The last row ran beside other tests. The cost is linear in the markets, and each read waits for the deepest crossed call. Both follow from the requirement: a reply that is independent of the instrument must hold every instrument's price, short of private information retrieval.

## Other requests before an order

A plain limit order through the CLI, REST or FIX reads at most the whole catalog and the trader's accounts. A replace and a cancel read nothing of their target. The remainders:

- **The read shows that a priced order may follow.** To hide that, a client would have to read in every batch, whether it trades or not. A trader can do so, but a CLI command cannot.
- **A bridge reloads its catalog for a symbol that it lacks.** That shows that the order is probably for a market listed since the last load. Without the read it could only refuse a valid order. Periodic loads would shorten that period, and not remove it.
- **A trader's own reads and subscriptions name markets,** as the console's do for the market that it shows. They are not caused by an order.

## Tests

`TestEndToEnd/no_request_shows_the_instrument_of_an_order` compares the queries and the envelope lengths for two instruments, through the SDK and through the `PlaceRequest` of the CLI and REST.
Without the fix it fails with `get_market:{instrument:2}` against `get_market:{instrument:21}`. `market-secrecy.test.ts` compares the queries in TypeScript. The FIX bridge's `exchange` interface no longer has `GetMarket`.
