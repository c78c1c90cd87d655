# Bug 3111: a refused block cancelled the account's orders

**Found by** an independent tester of 0.6.0.

**Symptom.** With a trade-only key, `PUT /v1/accounts/10/block` answered 422, which means no effect, and the account's orders were cancelled.

**Cause.** A block was two operations, which succeeded or failed separately.

**Fix.** It is one operation in both SDKs, under any rules. Under rules 6, step 1 decides its result and closes the orders only on success. Step 4 asserts that it can then set the flag.

**Rejected.** Checking the key in the bridge would have missed the limit of 4,096 blocked accounts, and the other clients.

**Cost.** See [bug 3205](bug-3205-block-over-quota.md). Under rules 6, a block cannot name an account that its own batch creates.

**Test.** `TestRefusedBlockClosesNoOrder`, and `TestBlockIsOneOperation` in `client`.
