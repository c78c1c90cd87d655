# Bugs 1027 and 1087: an earlier cancel refused a keyed REST order

- **Found by** two independent tests, of the clients and of the REST bridge.
- **Symptom.** A bundle with a cancel-all waited for its decoding or for the read of its replace. A keyed order that arrived meanwhile got 503, "a later request cancels the order".
- **Cause.** `observeCancels` marked every pending keyed order, whatever the order of arrival.
- **Fix.** It marks only those that arrived before the cancel. Later ones wait for the cancel's outcome in the sequencer.
- **Tests.** `TestCancelMarksOnlyTheKeyedOrdersThatItSelects`, and `TestServerKeepsTheArrivalOrder` through HTTP.
- **Result.** Behind a waiting replace, 12 of 12 orders were refused before the fix, and none after it. Sent 2 ms behind a bundle of 1,024 operations on a busy machine, 6 of 8 were refused before, and 1 after.
  That one was probably read before the bundle's upload had ended, which makes the bundle the later request. This was not verified.
