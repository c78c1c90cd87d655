# An expired MassQuote was acknowledged, and cancelled the earlier quotes

**Found by** an independent test of the clients and bridges.

**Cause.** The bridge checked only the syntax of ValidUntilTime.

**Fix.** An entry that places an order is invalid if its ValidUntilTime is before the last certified cut. The bridge's own clock may be ahead, so it is not used.
A quote that expires between that cut and its batch is still acknowledged.

**Test.** `TestExpiredMassQuoteLeavesTheEarlierQuotes`.
