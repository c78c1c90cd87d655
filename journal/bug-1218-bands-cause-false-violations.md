# Price bands caused false violations in `kiwara bench`

- **Cause.** The generator rebuilt a stream's market updates as canonical instrument sections, with the market data only. The checker takes a missing band record as the claim that the band did not change.
  Halts and changed settings were dropped in the same way. Workloads had no band, so no benchmark showed it.
- **Why the band was not just copied.** The API shows two of the band's five fields, and of the settings only that they changed. No canonical record can be rebuilt from that.
- **Fix.** The history has a record of its own for what the API shows, and the checker compares the same view of its model. The model itself was right.
  The record also names the stream's previous batch, so a skipped batch with a change is now a violation. Before, it went unnoticed.
- **Tests.** `TestMarketStreamWithBandsAndPausesHasNoViolation`, `TestWrongMarketUpdateIsReported`, `TestSkippedBatchWithMarketDataIsReported`, and with real processes `TestSubscribersAndColdTradersAreCheckedUnderANarrowBand`.

## The load under bands

- **Wide books.** The reference price was twice `price_levels` at least, so the 2,000 levels of `deep_books` spanned 20% of it, and the band covers 10% from the first trade.
  It is now 11 times `price_levels` at least. Workloads with up to 909 levels keep their prices. The factor follows the default band and not `band_ppm`, so that
  runs with and without a band send the same orders, and a narrow band can still provoke refusals and pauses.
- **The sweep.** Its buy was priced at over twice the market, which a band refuses. Its asks now repeat the 790 prices that lie above the quotes and within any band. With `band_ppm` 0 they are distinct, as before, so `peak_sweep` sets that: 790 levels would be a weaker fault than a million.
- **Drift.** The traders ignore the band. Fills of 114,155 operations at 3,000/s on 100 instruments, with the exchange alone:

| Drift, basis points/s | 20 | 50 | 100 | 300 | -100 | -300 |
|---|---|---|---|---|---|---|
| Fills without a band | 39,969 | 39,707 | 40,815 | 41,959 | 39,236 | 39,844 |
| Fills with the default band | 39,969 | 31,438 | 25,414 | 13,075 | 25,522 | 13,367 |
| Orders refused by the band | 0 | 0 | 0 | 7,172 | 0 | 3,887 |

  Pausing a market that moves 1% a second is the band's purpose, so I left that. My first measurement showed a quarter of the fills at 100: the test's batches had no time, so no pause ever ended.
