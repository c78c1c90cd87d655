# Bug 990: after a restore, an open FIX order is reported as Rejected

- **Found by** an independent test of the clients.
- **Symptom.** ClOrdID A filled, a sequence reset followed, the directory was copied, and the engine reused A for other terms. After the restore the bridge
  rejected the resend of the open order and asked for a new ClOrdID. An engine that obeyed bought 14 lots instead of 7.
- **Cause.** `describeDuplicate` took terms that differ from the old receipt as proof that the request had no effect, but the copy lacked the newer receipt.
- **Fix.** If the directory may lack orders, the receipt is from before that start, and the resend is too or has PossResend, it gets BusinessMessageReject.
- **Cost.** The engine must check such an order's outcome, also if the order never arrived.
- **Test.** `TestResentOrderThatTheDirectoryMayLackIsNotRejectedFromAnOldReceipt`. On real processes the order now buys 7 lots.

## The resend has the old order's terms

- **Symptom.** A resend with the same ClOrdID and terms got the older order's status: Filled, for an open order. A copy from before the sequence reset gave that answer for any terms, because it still held the ClOrdID as in use. Both showed on real processes.
- **Cause.** The first fix guarded only the answer for different terms. It also missed a resend whose wait ended before the bridge could tell whether it lacks orders, and a MassQuote with a reused QuoteID.
- **Fix.** `checkLackingRequest` precedes every answer from a stored receipt, and gives BusinessMessageReject. The exception is the current ClOrdID of an open order, which no request can reuse. A wait that ends early counts as a possibly old copy.
- **Cost.** A true duplicate of a closed order from before such a start gets that rejection instead of its status, also after an ordinary restart during which another client of the trader opened an order.
- **Not covered.** If the lacking request opened nothing, the start looks like an ordinary one. Its resend is then answered like one whose original never arrived, and has no effect. A status request for the reused ClOrdID belongs to bug 737.
- **Tests.** `TestResendThatTheDirectoryMayLackDoesNotGetAnOlderOrdersStatus`. `TestAdoptionKeepsTheReceiptOfItsOrder` asserted the old answer. It now expects the rejection, and the old answer once the directory is taken as complete.

Since the fix of bug 1020, "Not covered" applies only to a lacking request that never reached a batch. That entry names the expected failure.

Release 0.6.0 stated the rest as a limit. [The later fix of bug 1020](bug-1020-restore-executes-a-rejected-order.md#fixed-after-060) treats every start as possibly from an old copy.
A resend from before the horizon then gets a closed order's status only if it is dated up to that order's arrival, and otherwise BusinessMessageReject. `TestOldCopyRefusesTheResendOfARequestWithoutARecord` shows both.
