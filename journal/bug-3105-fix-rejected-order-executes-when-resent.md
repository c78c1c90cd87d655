# Bug 3105: an order that the FIX bridge had rejected traded when it was resent

- **Found by** an independent tester of 0.6.0.
- **Symptom.** The bridge rejected a market order on an empty book. After a logon with ResetSeqNumFlag Y, its resend with PossDupFlag filled.
- **Cause.** A request that the bridge itself rejected left no receipt, so its resend counted as provably new. The same held for a replace, a mass cancel, a MassQuote, a Reject, and a duplicate whose ClOrdID a reset then freed.
- **Fix.** Every kind of rejection stores a receipt under a key of its own. It is checked last, once the resend is known to have had no effect, so the answer Rejected is true. It is pruned like any receipt, which raises the horizon.
- **Rejected.** The suggested receipt under the ClOrdID itself would replace that of an earlier order with the same ClOrdID, whose resend must still be recognized.
- **Cost.** Rejections count towards the 50,000 receipts that a reset keeps. If a new request reuses a rejected ID within 2 minutes and only its resend arrives, that is rejected too. No format changes. The rejections that a directory of 0.6.0 lacks precede the horizon of [bug 1020](bug-1020-restore-executes-a-rejected-order.md#fixed-after-060).
- **Tests.** `TestRejectedRequestDoesNotExecuteWhenItIsResent` and `TestOrderRejectedAsADuplicateDoesNotExecuteOnceItsClOrdIDIsFree`. `TestModelOpensNoRejectedOrder` resends random requests under throttles, failing reads, resets and restores.
