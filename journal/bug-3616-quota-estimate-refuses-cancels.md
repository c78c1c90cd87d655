# Bug 3616: after collisions with another client, the SDK refused cancels although the quota was free

- **Found by** an independent tester of the fix of 3109. No release has it.
- **Symptom.** A program cancelled 1,000 orders one second after the trader's other client, which had filled the quota of 256, was killed. The SDK sent about one cancel per batch, and refused 975 after 5 s.
- **Cause.** A light sender has small envelopes, so one `over_quota` took its estimate to about 1 slot. Repeated collisions held it there for 32 batches, which exceeds the delivery timeout.
- **Fix.** In both SDKs the estimate goes below 16 slots only by halving, and only if the rejected envelope is larger than what any batch has admitted since the previous rejection. It holds for 4 batches, or 8 after a recent one.
  Cancels that the estimate delays wait for up to a minute while the quota admits earlier envelopes.
  `handleLackOfQuota` scanned the queue for each acknowledgment and each refusal. It now does so eight times per batch, and after a new cancel.
- **Rejected.** A fixed minimum of 16 slots would bring back 3109 for a smaller throttle. Without any hold, a throttled trader's cancels would get `over_quota` in every other batch.
- **Cost.** Under a lasting throttle, a probe gets `over_quota` about every 9 batches instead of every 33. After collisions the 1,000 cancels took 0.8 to 2.2 s in 8 rounds, and 0.8 to 1 s in 4 rounds of 0.6.0.
  During the collisions 15 to 44% of the light sender's orders got `over_quota`, and 0 to 70% in 0.6.0.
- **Tests.** `TestCollisionsLeaveALightSenderItsRate`, `TestCancelsThatTheEstimateDelaysAreNotRefused` and their twins in `quota-queue.test.ts`. `TestRepeatedRejectionsLowerTheEstimateToOneSlot` guards the fix of 3109.
