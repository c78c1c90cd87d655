# A restored FIX directory repeats reports, and lacks later orders

**Found by** reading, in an independent test of the clients and bridges.

**Repeated reports: fixed.** A bridge with an old copy of its directory reported the fills since that copy again, without PossResend.
It cannot tell a copy from the original, so every report that is queued when a bridge starts to listen now has PossResend. The ExecID is that of any earlier report.
The cost is that the flag also appears after an ordinary restart. `TestRestart` shows it.

## A replaced order was reported as Canceled

An order that was replaced after the copy was reported as Canceled with the Text `replaced`, while its replacement could trade.

**Fix.** The opening of a replacement directly follows the closure of its target, so the chain adopts it, under the last known ClOrdID, with a Restated report. It is then reported, requoted and cancelled like any version.
A cancel or status request whose ClOrdID the copy lacks can name the chain by OrderID. The journal entry of the batch records whether it adopts, so older journals replay as before.
An adopted ID can be above the bridge's next one. Continuing from it would reuse the IDs of the lacking orders, so versions are ordered by a depth instead.

**Cost.** The bridge cannot tell its own lost replace from another client's. So it also adopts that, if the new ID is above the OrderID and it happens while the bridge is down or up to 35 batches after its start.

**Tests.** `adoption_test.go`.

## A cancel of a later new order was rejected

**Fix.** The state follows, without reports, every order that opens in that period without a request. A cancel with an unknown OrigClOrdID claims the one with its OrderID, which then belongs to the session. Its report has the true filled quantity.

**Cost.** After any restart, the bridge stores the orders that the trader's other clients opened in that period, until they close, and a cancel with such an OrderID closes one.
If that cancel fails, it gets an OrderCancelReject.

**Test.** `TestCancelClaimsAnOrderThatTheDirectoryLacksByItsOrderID`.

## Why no fix is possible without an OrderID

A report or a cancel names an order by its ClOrdID, which was stored only in the lost part of the journal. The records of such an order also equal those of the trader's other clients, and do not show whether it is a quote.
The bridge therefore rejects a cancel that has no OrderID, and the Text of that rejection, of an unknown order's status and of a mass cancel's report says that the directory may lack orders.
`TestOldCopyOfTheDirectoryCancelsAnOrderThatItLacks` is expected to fail.

**Rejected by calculation, not tried.** A range of order IDs for each directory would let future copies include such orders in mass cancels and `--cancel-on-disconnect`, still without a ClOrdID or requotes.
The IDs that are exact in JavaScript and above those of the SDK have 51 bits. With 11 for the directory, one pair of a trader's directories in 2,048 would cancel each other's orders,
and a start from a copy that lacks 100,000 requests would reuse their IDs about once in 10,000 times. Existing copies have no such range.

## Fixed by sessions

The argument above assumed that the exchange stores no ClOrdID. From rules 5 it [records each request](fix-exchange-sessions.md), and a start rebuilds the lacking orders from those records. Adoption and claims remain only to replay stored entries.

**Tests.** `TestOldCopyRebuildsTheOrdersThatItLacks`, `TestOldCopyCancelsTheOrdersThatItLacksOnDisconnect`, `TestModelRestoresEveryPrefixOfAJournal`.
