# Bug 3626: a long halt moves call orders into the calendar's next call

An independent tester found it while testing the fix of bug 3201. Rules 6 introduce it: in 0.6.0 these orders expire. Priority 2, because an order trades in an auction that its time in force excludes. It takes a halt from one call into the next.

**Promise.** B28. A call order "takes part in the auction that ends one call" (market-rules.md#call-orders). FIX TimeInForce 2 is for a call that "must precede continuous trading", and 7 for one that "must precede the close" (fix.md).
rules-6.md rejects one design because "an order for the closing call could land in the opening call".

## Steps

1. Give a market a calendar with an opening call, continuous trading, a closing call and the close.
2. In the opening call, send a FIX buy of 100 with TimeInForce 2. Then run `kiwara market halt`.
3. In the closing call, run `kiwara market resume`, and send a call-only sell of 100 from another trader.

The buy at the opening fills in the closing auction, and sets the official close. That happened in 2 of 2 runs.
The control resumes the market before the closing call, and the buy expires. In 0.6.0 it does not fill either.

By reading, the reverse also holds: after a halt overnight, yesterday's market-on-close orders trade in today's opening auction.
So does an outage that covers both the end of a `--call-for` call and the start of a calendar's call.

## Cause

`Batch.UpdatePhases` keeps a halted market in its overdue call. When the calendar starts its next call, `FindPhase` returns a call again, and the two merge as if the end had moved. Only `State.EndedCalls` closes call orders, and no auction has ended the first call.

## Fix

Under rules 6, an overdue call stays due when the calendar starts its next one. Its auction runs in the first unhalted batch, and the next call starts in that batch. Only `call_until_ms` prolongs an overdue call, so an operator can still collect orders after a halt.
Closing the first call's orders without an auction was not built: those orders were promised one.

**Test.** `TestOverdueCallKeepsItsAuctionDuringTheCalendarsNextCall` has no auction without the fix. The checker's model has the same rule.
