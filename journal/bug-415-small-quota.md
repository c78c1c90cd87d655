# Bug 415: a small quota blocks key operations, and a replace ignores a lowered limit (open)

**Found by** independent tests of clearing and of the clients.

**Symptom, as the test shows it.** A quota of 2 is accepted, and a replace ignores a lowered limit.

**No fix has been tried.** A fix needs a new rules version, because it changes results.

**Expected to fail:** `TestEveryQuotaAdmitsAKeyOperation`, `TestReplaceKeepsToALoweredLimit`.
