# After a stall, MassQuotes left an earlier quote open

**Found by** an independent test of the clients. A MassQuote was sent while two ledger nodes were paused. Two later ones opened, and the bid from before the stall traded.
The case depends on timing: on 0.4.0 it showed with the MassQuote 4 s and 6 s into the stall, and not with 3 s or 5 s.

**Cause.** A MassQuote omitted the cancel of a quote that had a pending one. That cancel was in a refused envelope, which stays pending until it expires.

**Fix.** A MassQuote's own envelope cancels every open quote of its symbols. Its orders therefore cannot open beside one.
It also repeats the cancels of the oldest pending quotes, two for each side that it places, which its successful operations offset in the quota.

**Still open.** For any further quote that is Pending New, it still relies on an earlier cancel. If that is lost, the quote stays open until the next MassQuote, and an OrderCancelReject says so at the expiry.
Repeating those cancels too takes a number of failed operations that is quadratic in the rate of quotes, and they count against the quota. The bridge does not see acknowledgments, which would limit the repetition.

**Cost.** A MassQuote that is sent before the previous one has settled has one failed cancel for each repetition.

**Tests.** `TestMassQuoteCancelsEarlierQuotesInItsOwnEnvelope`, and the expected failure `TestMassQuoteCancelsManyPendingQuotesInItsOwnEnvelope`.
