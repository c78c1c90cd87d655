# Bug 3114: a key for future accounts could not read balances

**Found by** an independent tester of 0.6.0.

**Symptom.** `balances` and `statement --balances` failed with `invalid_argument`.

**Cause.** They asked the gateway for the balances of an empty list of accounts.

**Fix.** `getAllBalances` returns an empty list at the batch of the accounts. It costs nothing.

**Test.** `TestScopedKeysReadTheirOwnOrdersWholeAndNoOthers`.
