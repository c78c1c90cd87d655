# Bug 417: other traders' state lowers default limits (open)

**Found by** reading.

**Symptom, as the test shows it.** One trader's 2,048 orders, at a state limit of 1 MiB, lower another's limit below 100.

**No fix has been tried.** A fix needs a new rules version, because it changes results.

**Expected to fail:** `TestOtherTradersStateLowersNoLimit`.
