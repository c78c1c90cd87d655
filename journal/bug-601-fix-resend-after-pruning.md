# A resent FIX order traded twice after its receipt was pruned

**Found by** an independent test of the clients. The initiator's clock was 2 s ahead, 50,100 orders and a sequence reset followed an order, and its PossResend filled again.

**Cause.** The initiator's time of the request was compared with the bridge's time of the last pruned receipt.

**Fix.** The correction by SendingTime from bug 308 already made the reported case pass. It misses a skew that the resend's delay hides, and a renewed TransactTime.
So an unknown request with PossResend now gets a BusinessMessageReject, whatever its times, if the bridge may lack a receipt of the last 7 days.

**Cost.** No PossResend is placed in a directory's first 7 days, or while resets prune receipts by count. Resends with only PossDupFlag are dated as before.

**A regression.** A cancel that named a replace with this refusal left the order open. Bug 308 describes the fix, and `TestCancelMayNameARefusedReplace` shows it.

**Test.** `TestPossResendIsRefusedWhileReceiptsAreIncomplete`.
