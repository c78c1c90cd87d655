# Bug 2002: one lot sets the official close

## Cause

With a reference of 100 and one lot offered at 101, a trader bought 1,000 at 149 in one account and sold 999 at 149 in another. The official close became 149, for 48 plus the fees.
The rule asked only for one lot between traders. A reopening auction trades its whole volume as close to the band as it can, so an ordinary buy stops at 110, but the trader's own sell at 149 forces that price.

## Options

| Option | Result |
|---|---|
| Half of the volume must be between traders | A self-cross of one lot passes. Brokers whose customers cross would suppress honest closes |
| Half of the typical volume, as for a provisional reference | That is the volume of one 200 ms auction, so it costs little. A market without a trade has none |
| Clamp the close to the band | It would be a price at which nothing traded |
| No official close outside the bands of R and P | Chosen |

A real move beyond the band during the closing call now leaves the previous close. `call_ended` still has the price.
Within the band, a trader moves the close by taking every better opposite order, as in any auction. `TestOfficialCloseIsWithinTheBand` covers the edge, and the checker's model has the rule.
