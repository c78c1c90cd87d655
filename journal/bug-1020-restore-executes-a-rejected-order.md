# Bug 1020: after a restore, a FIX order that was reported as rejected traded

- **Found by** an independent test of the clients.
- **Symptom.** An order was rejected in a halted market. The bridge then started from an older copy of its directory, requested the message again, and bought 7 lots.
- **Cause.** A start counted as a possibly old copy only if the history opened an order that no pending request placed. A rejected order opens nothing.
- **Fix.** The rejection record of such an order or replace counts too, so the resend gets BusinessMessageReject. That also covers bug 990 for a lacking order that the exchange rejected.
- **Cost.** Resends are also refused after an ordinary restart during which an order of another client of the trader was rejected.
- **Test.** `TestResendIsRefusedIfTheDirectoryLacksARejectedOrder`. On real processes the order now buys nothing.

## Still open

A request that the bridge rejected before it reached a batch, for example in an outage, has no record. If the copy lacks only such requests, their resend looks like one whose original never arrived.
It executes if it is at most 2 minutes old, or gets the status of an older order with its ClOrdID (bug 990). The test above and `TestResendOfAReusedClOrdIDWithoutARecordDoesNotGetAnOlderOrdersStatus` have the expected failures.

Refusing every resend from before a start would close both. It would also refuse each order that an engine sends while the bridge restarts, which 0.4.0 executes, so it was not tried.

## A stated limit in 0.6.0

With [sessions](fix-exchange-sessions.md), a start recognizes an old copy by any recorded request or generation that it lacks, and other clients' orders no longer count. What remains is a copy from the last process whose later requests all reached no batch.
The directory and the exchange are then exactly as after an ordinary crash at the time of the copy, in which the engine's later messages never arrived and must execute. No rule can treat the two differently.
`TestResendExecutesIfAnOldCopyLacksOnlyRequestsWithoutARecord` replaces the expected failures of this bug and of 990.

## Fixed after 0.6.0

- **Found by** an independent tester of 0.6.0, on real processes: an order that was rejected in an outage of every gateway bought 7 lots after a restore.
- **Fix.** The two cases have the same bytes, so the bridge takes the reading that cannot trade. The first logon after each restart raises the horizon, and a resend that is not dated after it gets BusinessMessageReject.
  The start's time would not do: an earlier process that reaches no gateway keeps rejecting requests after its successor has started.
- **What failed.** Raising it after the first start too refused the order that QuickFIX queues just before its first logon, although the directory has had no other process.
- **Rejected.** A mark for an orderly shutdown proves nothing either, since a later process may have started from that directory and never opened its session. Raising the horizon at every logon would end FIX's recovery from a dropped connection.
- **Cost.** An order that an engine queues while the bridge restarts must be sent again as a new request, which undoes the gain of bug 804. An unknown order with PossResend is refused for 7 days after any start, not only the first.
- **Test.** `TestOldCopyRefusesTheResendOfARequestWithoutARecord` replaces the test of the limit. The test "kill under load" of `TestBridge` now takes this refusal as the one answer to an order that the killed bridge had not stored, and requires that such an order is not open.
