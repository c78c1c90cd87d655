# Bug 990: after a restore, an open FIX order is reported as Rejected

- **Found by** an independent test of the clients.
- **Symptom.** ClOrdID A filled, a sequence reset followed, the directory was copied, and the engine reused A for other terms. After the restore the bridge
  rejected the resend of the open order and asked for a new ClOrdID. An engine that obeyed bought 14 lots instead of 7.
- **Cause.** `describeDuplicate` took terms that differ from the old receipt as proof that the request had no effect, but the copy lacked the newer receipt.
- **Fix.** If the directory may lack orders, the receipt is from before that start, and the resend is too or has PossResend, it gets BusinessMessageReject.
- **Cost.** The engine must check such an order's outcome, also if the order never arrived.
- **Left, by reading.** A resend with the same terms as the old order still gets that order's status, if it has PossResend or a time within 2 minutes of it.
- **Test.** `TestResentOrderThatTheDirectoryMayLackIsNotRejectedFromAnOldReceipt`. On real processes the order now buys 7 lots.
