# Bug 771: a second full key could prevent its own revocation

- **Found by** an independent test of rules 4.
- **Symptom.** A second full key sent 64 failing revocations every 20 ms. Ten of ten revocations of that key, and objections to a replacement, got `limit_exceeded`.
- **Cause.** The fix of bug 404 reserved a part of the quota for each key, but the 64 key changes per batch were still shared, in nonce order.
- **Fix, in rules 4.** The first key change that each key signs in a batch is exempt from that limit, like its first operation from the quota.
- **Rejected.** Counting only successes does not help, since a key can add and revoke another one in turn. 64 per key would multiply the validations of step 4 by 16.
- **Cost.** Up to 79 key changes per trader and batch, instead of 64.
- **Test.** `TestEachKeyHasOneKeyChangeBeyondTheLimit`, against both the production code and the checker's model.
