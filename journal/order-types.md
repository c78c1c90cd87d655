# Post-only, market and notional orders

## Problem

Release 0.5.0 had only plain limit orders. A market maker could not avoid taking a quote, and a broker had to price and size each retail order itself.

## Decisions

| Decision | Alternative, and why not |
|---|---|
| Post-only compares with the latest published limits | Refusing after the auction would tell the sender of sealed orders without trading, which is a free probe |
| The flag is not stored | Storing it changes the order's row, the snapshot and `order_opened`, which clients of 0.5.0 read |
| The client prices a market order | An order without a limit needs an unbounded reservation, and lets one seller in an empty book set its price |
| The collar is at most the band's width | With a band of 0.5%, every order with the default collar got `price_outside_band` |
| `GetMarket` also returns the catalog entry | The price step and the fee can change, and the catalog has up to 65,536 entries |

## What the design got wrong

- **Bit 62 is not free under rules 3 and 4.** A packed entry with it was invalid, and unpacking does not know the rules version. After an incomplete literal entry, such as a `revoke_key` with a short key,
  the order's bytes become that key, no operation is post-only, and the envelope would be applied. That changes a frozen result. `UnpackBody` therefore accepts such an entry only if the body has a post-only order.
  `TestPostOnlyEntryCannotCompleteALiteral` builds the case.
- **Ignoring the price in a keyed retry is not enough.** At the retry the market may give no order at all: a notional buys no lot after the price has risen. A 400 would say that nothing took effect.
  REST then sends the unique order without its quantity or price. The exchange checks the ID first, so it answers `already_applied`, or rejects the order and leaves the key unused.
- **FIX compares a resent order by a hash of its terms,** which includes the limit. A resent market order would have been "a different request", and the broker would have sent it again under a new ClOrdID.
  It is now compared by the fields of its message. If they are not stored, the answer is that of a possible duplicate.
