# Bug 1130: an unrelated cancel-all refused whole REST bundles

- **Found by** an independent attempt to break the fix of bug 1088, which caused it.
- **Symptom.** A bundle that replaced a filled order got 503 while another client sent cancel-alls for another account and market: 30 of 30 with a round trip of 40 ms. Its other quotes stayed open.
- **Cause.** A closed order's account and market are unknown, so any later cancel-all counted as having closed it.
- **Fix.** Only one without a filter does. All 30 bundles then got 200.
- **Cost.** Bug 1088 is open again for a cancel-all with a filter, where it only gives another rejection.
- **Test.** `TestFilteredCancelAllRefusesNoReplaceOfAClosedOrder` fails without the fix.
