# Bug 1088: a REST replace failed on the effect of a later cancel

- **Found by** an independent test of the fix of bug 991, which caused it.
- **Symptom.** A placement, its replace and its cancel got 200, 422 `unknown_order` and 200.
- **Cause.** The cancel passed the waiting replace, whose read then included it. Only a submission checked for later requests, and a replace without a target submits nothing.
- **Fix.** A replace whose target is missing gets 503 if a later cancel of that ID, or a later cancel-all, has been sent.
- **Cost.** A replace of an order that really is closed gets 503 instead of its status if an unrelated cancel-all passes it.
- **Test.** `TestReplaceIsRefusedIfItsReadMayIncludeALaterCancel`. On real processes, 8 of 8 replaces got `unknown_order` before the fix, and none after it.

**Open in part in 0.5.0.** Counting every later cancel-all caused [bug 1130](bug-1130-rest-cancel-all-refuses-unrelated-bundles.md), so one with a filter no longer counts. `TestFilteredCancelAllRefusesNoReplaceOfAClosedOrder` expects that failure.

**Fixed** by [the redesign](rest-without-a-sequencer.md): a replace reads nothing, so no cancel can pass it. `TestReplacePrecedesALaterFilteredCancelAll` and `TestFaultyGateways` replace both tests.
