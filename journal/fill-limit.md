# A million fills

One order could fill a million resting ones, and every role does work for each fill. `BenchmarkSweep` rests 1,048,576 one-lot orders. One run each, on eight cores of a busy Zen 5:

| Buy orders | Before: fills, ms | After |
|---|---|---|
| One, at one price level | 1,048,513; 680 | 16,391; 9 |
| One, over a million levels | 1,048,513; 896 | 16,391; 180 |
| One in each of 3,000 books | 1,051,111; 390 | 36,000; 72 |
| One lot in each book, shared pro rata | 6,000; 33 | 6,000; 48 |

The options were compared by counterexample.

| Option | Counterexample |
|---|---|
| A limit for each auction | 3,000 orders still fill 350 each. |
| A lower default of open orders | Built as 48d65ec and reverted ([trader-limits.md](trader-limits.md#growth-of-open-orders)). Many small traders also make a deep book. |
| A limit for each trader whose orders rest | Auctions run in parallel, and skipping one trader's orders changes prices, so they would have to be repeated. |
| Fills in proportion to an auction's new orders, plus an equal share of 16,384 for the auctions that need more | Chosen. Only those auctions wait for the others. |

The first version kept pro rata allocation in a group that exceeds the limit, by trading one lot for each remaining fill. A review found that this removes no order, so a few large crossed
orders blocked a book for thousands of batches. A sweep now takes whole orders, at the price of favoring low trader IDs within that one group.

Two costs remain linear in the resting orders: the search over crossed levels, and reading a large group for a few lots. A trader that causes sweeps in every book also lowers the others' share while its orders last.

## Removed in rules 3

The limit was wrong. It truncated both sides after the price was found, so 16,400 one-lot asks at 10,000 ahead of 60,000 lots at 10,001 made a bid of 80,000 at 10,499 trade 16,390 lots at 10,499,
and the ask at 10,001 sold nothing. Finding the price on the truncated book instead leaves better limits beyond the truncation unfilled: no price is right once both sides are cut.
Rules 3 fill everything that crosses. [Provisioned limits](trader-limits.md#provisioned-limits) bound the books instead.

The tests had exempted sweeps from the comparison with the plain auction, and the checker's model implemented the same rule, so neither could object. The observer now states the property itself:
all that crosses at the price trades, by better limit, and without a band no other price has more volume and no better limit is left.
