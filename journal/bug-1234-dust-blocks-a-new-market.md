# Bug 1234: one dust order blocks a new market

## Cause

A new market has a band but no reference. Its best ask then bounds every bid, and its first trade sets the reference, whatever their size. One lot at 0.01 made the band refuse every realistic bid.
The administrator could set a reference only after the listing had settled, because `set_market` needs the new ID.

## Options

| Option | Result |
|---|---|
| No bound on limits without a reference | It reopens an earlier bug: a mistyped buy at 9,000 against a first ask at 100 is accepted, and `checkBand` fails. One dust trade still sets the reference |
| A least size for the first trade | No rule knows what is small for an asset. Any constant is passed by one more lot |
| List every market as closed | Every existing script and client that lists a market and trades in it stops working |
| Guess the new ID | A concurrent listing would get the call, and this market none |
| Let `set_market` name the batch's latest listing | Chosen |

## Fix

`market create --call-for` or `--band-reference` sends the listing and its settings in one envelope, so no order precedes them. In a call no order bounds another, and the largest volume sets the price. With a reference, the dust is refused.
`TestDustCannotBlockAMarketThatOpensWithACallOrAReference` covers both.

## A listing with default flags

By price alone, two cases are the same to the rules: an ask at 0.01 and a correct bid at 100, or a correct ask at 100 and a mistyped bid at 1,000,000. Their quantities differ, though.
So under rules 5 and without a reference, a limit is bounded by the first published opposite level up to which half of the order could trade. To refuse a bid of n lots, a trader must offer n/2 lots at its false price.

| Option | Result |
|---|---|
| The level that fills the whole order | `checkBand` fails: its mistyped buy is one lot larger than the ask |
| Ignore levels below a fraction of the order's value | One lot at half the true price still blocks the market |
| The same rule with a reference | A large order far from the market would then admit mistyped orders in every market, and trade with them after a pause |

The cost: before a market's first trade, a mistyped order of more than twice the opposite quantity is accepted. `TestDustDoesNotBoundLargerOrdersWithoutAReference` covers both sides.

## A dust trade

One lot traded at 0.01 still set the reference, after which a realistic bid was refused until an ask preceded it.
Under rules 5, the nth auction between traders now sets the first reference only if n x min(lots, 100) x ticks is at least 1,000. Until then the market behaves as one without a trade. A market with a reference is unaffected.

These options were compared by reasoning, and only the last was built.

| Option | Result |
|---|---|
| A reference bounds only orders up to a multiple of the typical volume | A large mistyped order escapes the band of an established market |
| A young reference, which a much larger auction replaces | It needs no constant in ticks, but a new field in the band's record, which clients of 0.5.0 parse. They would also be shown a reference that does not bind |
| A least value for one auction | A market with only small trades never gets a band |
| A least total value | A dust trade that completes the total sets the reference |
| A least value, divided by the number of auctions so far | Chosen. Every market gets a reference within 1,000 auctions, and a smaller trade needs more of them |

The first table rejected a least size, because no rule knows what is small for an asset. Ticks do carry a scale, though: a market is listed with a tick far below its price. Lots do not, so at most 100 count: one share of 10,000 lots at one tick is dust too.
The constant is low, so that one share at 10.00 with ticks of 0.01 sets the reference as it did before.
The count is encoded in the field of the drift, which is 0 without a reference, so the record's layout and all bytes of rules 1 to 4 are unchanged.

`TestDustTradeDoesNotSetTheFirstReference` and `TestSmallAuctionsEventuallySetTheFirstReference` fail without the fix.

## Remaining limit

Two traders can still set a false reference with 100 lots at 10 ticks, one lot at 1,000 ticks, or ten auctions of 100 lots at one tick. Any constant has this limit, because a trade between them costs only fees.
A market whose first trades are below the constant has only the bound of the opposite orders for longer. A call or a `band_reference` avoids both.
