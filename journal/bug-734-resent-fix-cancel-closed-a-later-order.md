# A resent FIX cancel closed a later order

**Found by** an independent test of the clients and bridges. After a sequence reset a new order took a free ClOrdID, and the resend of the earlier order's cancel closed it.

**Cause.** Cancels skipped duplicate detection, although they are idempotent only while OrigClOrdID names the same order.

**Fix.** A resent cancel is rejected if its receipt names another order than its OrigClOrdID does. The rejection leaves the receipt unchanged. Every other resent cancel is still sent.
Comparing the cancel's time with the order's arrival was rejected: after a crash both are resent, and the cancel is older than that arrival.

**Cost.** A new cancel that reuses a cancel's ClOrdID is rejected if it first arrives with PossResend, or with PossDupFlag within 2 minutes of that use.

**Test.** `TestResentCancelDoesNotCloseALaterOrder`.

## A reused or pruned receipt

The receipt no longer showed the earlier order once the cancel's own ClOrdID was reused, or the receipt was pruned.

- **Fix.** A resent cancel that is older than its order's arrival is rejected if it is also older than its receipt, or than the oldest remembered request. So is one with neither a time nor a receipt.
  The first arrival of a cancel that is resent after a crash, together with its order, meets none of these.
- **Cost.** Such a cancel is rejected if it is resent a second time. Its first copy has been processed by then.
- **Still open.** With PossResend and renewed times, a cancel whose receipt was pruned equals a first cancel of the later order, and closes it. Refusing both, as for orders, would refuse every
  new PossResend cancel in a directory's first 7 days and in every busy session, and leave those orders open. `TestResentCancelWithRenewedTimesIsRefusedAfterItsReceiptIsPruned` is expected to fail.
- **Tests.** `TestResentCancelIsRefusedAfterItsClOrdIDIsReused`, `TestResentCancelIsRefusedAfterItsReceiptIsPruned`.

## Why no fix is possible

Take an order A that was cancelled by B, and a later order that reuses A. Either the engine repeats the old cancel, or it sends a new cancel B for the later order, whose first copy is lost.
With PossResend, renewed times and no OrderID, the bridge receives the same bytes after the same history in both cases, so even a bridge that forgets nothing cannot tell them apart.
It refuses while a receipt shows that B had another target. Receipts must be bounded, and without one it would have to refuse every such cancel, which leaves orders open that can trade. Closing an order risks no trade.
A cancel with OrderID (37) never closes another order.

## A stated limit

Recording ClOrdIDs at the exchange does not help, because the two histories above are equal whatever is stored. The manual states the limit, and no further rule is added. `TestResentCancelWithRenewedTimesNeedsAnOrderIDOnceItsReceiptIsPruned` replaces the expected failure: it pins the behaviour and the precaution.
