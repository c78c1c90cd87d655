# Bug 3112: a scoped key was told that another account's order was its own

**Found by** an independent tester of 0.6.0.

**Symptom.** A key that another desk had used gave 504, "order opened". The status of a reused ID joined one desk's opening with the other's cancel.

**Cause.** A trade-only key with a range of accounts sees every end of an order, but only its own openings.

**Fix.** The bridge answers a hidden opening with `idempotency_key_conflict`, since it would see an equal order. For such a key, `GetOrderStatus` searches for the opening of the order that ended, and refuses if that is outside the scope.

**Cost.** A second search. Its first version gave a verdict after 16 pages, which was bug 3585.

**Tests.** `TestScopeDoesNotHideAUsedKeyUnderRules5`, `TestScopedKeysReadTheirOwnOrdersWholeAndNoOthers`.
