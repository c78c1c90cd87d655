# Bug 3113: a read-only scoped key read 0 filled for a replaced order

**Found by** an independent tester of 0.6.0.

**Symptom.** `order status` omitted the fills before a replace, and was refused for the key's own closed orders.

**Cause.** Closures name no account, so the key got none. The totals need the closure `replaced`.

**Fix.** A replacement keeps the account, so the gateway passes that closure if the opening that follows is in scope. The search of [bug 3112](bug-3112-scoped-key-gets-another-accounts-order.md) lets the key read its closed orders.

**Cost.** One more record is decoded per replacement, for such keys only.

**Test.** `TestScopedKeysReadTheirOwnOrdersWholeAndNoOthers`.
