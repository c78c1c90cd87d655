# Bug 3205: a runaway program kept its account's block over the quota

**Found by** an independent tester of 0.6.0.

**Symptom.** While a program with a trade-only key filled the quota, `kiwara account block` got `over_quota` in 4 to 9 of 10 runs.

**Cause.** The SDKs sent `set_account_status` and `cancel_all`, and the cut exempted only an envelope of one operation.

**Fix.** The SDKs send one operation under any rules. Under rules 6 it closes the orders in its own batch, and the limit per batch does not apply to it.
A key's exempt envelope also no longer depends on what that key has sent within the quota, and may have two operations, like the block of 0.6.0. [rules-6.md](rules-6.md) has the alternatives.

**Cost.** Under rules 5 the orders close one batch later than with the `cancel_all`, and as `suspended`. Under rules 6 a trader with 64 keys can exceed its quota by 128 operations per batch.

**Tests.** `TestBlockClosesOrdersBeforeItsOwnAuction`, `TestLimitPerBatchSparesSafetyControls` and `TestEachKeyHasOneSmallEnvelopeBeyondTheQuota`.
