# Bug 2003: market orders follow a false indicative price

## Cause

In a call with a reference of 100, one trader's crossed orders showed an indicative price of 149. Market buys then got the limit 150.49, and were refused with `price_outside_band`.
At 148 they would rest at 149.48, and the trader could cancel in the last, sealed batch and sell to them. In continuous trading the band stops such a price, but the auction that ends a call can leave the band.

## Options

| Option | Result |
|---|---|
| Price from the reference alone | The reference is slow, so a collar of 1% misses most opening prices |
| Clamp the price to the band on both sides | After a real fall, a buy's limit would exceed the indicative price by more than its collar |
| Follow the price only up to the band's edge on the costly side | Chosen. No limit is worse than before |

A false price can still keep the opposite side's market orders from filling, and after a real move beyond the band only limit orders follow it. Clients see R but not P. Without R there is no bound.
`TestMarketOrderInACallFollowsThePriceOnlyUpToTheBand` and `order-types.test.ts` cover both SDKs. The CLI and the bridges use the Go SDK's function.
