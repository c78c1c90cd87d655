# Bug 1089: the waits of REST replaces on reused IDs add up

- **Found by** an independent test of the fix of bug 991, which caused it.
- **Symptom.** Once a second, each of 20 clients cancels its ID, places it again with `expires_in`, and replaces it 100 ms later. Unrelated orders take 1.4 s instead of 0.2 s.
- **Cause.** The replace waits at the head of the queue for the placement's settlement, because its target's expiry depends on it. The next client's placement is sent only afterwards.
- **Open in 0.5.0.** No fix was tried. Later orders could pass only if they share no account with the replace or with any other waiting request, which the sequencer does not know before their submission.
  The fix of bug 991 stays, because that bug gave wrong answers and removed expiries.
- **Test.** `TestUnrelatedOrderDoesNotWaitForTheSettlementThatAReplaceNeeds` is the expected failure.

**Fixed** by [the redesign](rest-without-a-sequencer.md): `amend_order` takes the expiry from its target, so a replace waits for nothing. In `TestReplacesOfReusedIDsDelayNoLaterOrder`, 20 such triples and a later order share one batch.
