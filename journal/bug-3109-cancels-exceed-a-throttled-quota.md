# Bug 3109: cancel on disconnect left a throttled trader's orders open

- **Found by** an independent tester of 0.6.0.
- **Symptom.** A trader was throttled to 32 slots. 40 s after a disconnect most of its 100 orders were open, because each repetition of the cancels shared one envelope, which got `over_quota`.
- **Cause.** After that verdict the SDKs read `quota_slots` again, which shows neither a throttle nor a reduction for withholding.
- **Fix.** Both SDKs estimate the quota from verdicts: what the batch admitted, or half of the rejected envelope if that is more. The estimate holds for a few batches, and then doubles with each batch. Bug 3616 refined it.
  The bridge submits a cancel request with `over_quota` again, in bundles of half the size, unless a later quote has taken its order's ID.
- **What failed.** At first only rejections changed the estimate. Envelopes that had been packed before it fell drove it down to 2 slots for 32 batches, at a quota of 32. An admission now raises it.
- **Rejected.** Reporting the quota needs a change of the API, and would not cover a quota that another client of the trader uses. A long fixed hold would starve a client after one collision with such a client.
- **Cost.** After `over_quota` a client sends less for at least 4 batches, and each later probe above a lasting throttle gets `over_quota` again. An SDK does not divide or repeat an envelope, so a program other than the bridge still repeats such cancels itself. A FIX cancel request has two operations, so a quota of 1 slot admits only the cancels of a disconnect.
- **Tests.** `TestCancelsFitAQuotaThatNoGatewayReports` and its twin in `quota-queue.test.ts`, `TestMassCancelFitsAReducedQuota` and `TestRetriedCancelSparesALaterQuoteWithItsID`.
