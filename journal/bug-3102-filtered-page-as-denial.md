# Bug 3102: a read-only scoped key resolved every handle to `expired`

**Found by** an independent tester of 0.6.0.

**Symptom.** `kiwara resolve` and REST answered `expired` for an order that had filled, if the key was read-only with a range of accounts.

**Cause.** The gateway drops outcomes for such a key, and the SDKs took two filtered pages for two denials.

**Fix.** The gateway refuses a history of only outcomes under that key, which is what every SDK release asks for. A history that also selects other kinds is filtered as before, so programs that read one keep working.

**Cost.** Such a key cannot resolve a handle. A gateway of 0.6.0 still gives the empty page.

**Test.** `testScopedKeys` in package `client`.
