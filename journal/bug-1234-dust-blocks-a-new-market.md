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

## Remaining limit

The first trade between two traders still sets the reference, whatever its size. Realistic orders then trade after a pause, once the ask precedes the bid, or after the venue has set `band_reference`.
No state tells such a reference from an established one, and adding that changes the band's record.
