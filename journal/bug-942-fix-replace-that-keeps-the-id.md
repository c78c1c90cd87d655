# The FIX docs promised to follow every replace during a restart

**Found by** an independent test of the fix of bug 737. An order that `kiwara order replace` changed while the bridge was down was reported as Canceled with the Text `replaced`, and the replacement traded. The docs promised a Restated report.

**Cause.** The docs were wrong. The bridge adopts a replacement only if its ID is new and above the OrderID, as in its own replace of an order that it placed. The CLI keeps the ID.

**Fix.** The docs state that condition. The behaviour is unchanged from 0.4.0, and equals that for another client's replace at any other time: the session's order has ended, and the replacement is the other client's.
The tester's script expects the Restated report, and so still fails.

**Test.** `TestReplaceThatKeepsTheIDEndsTheChainAlsoAfterAStart`, which also passes on the earlier code.

**Is it still a bug?** No. The report is true: the session's order has ended. A bridge always replaces under a new ID, so a replace that keeps the ID is another client's, whose orders are not reported.
The session's own replace could have a lower ID in one case, which is [bug 1081](bug-1081-fix-restore-ends-claimed-order.md).
