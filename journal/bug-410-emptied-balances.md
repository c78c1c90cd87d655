# Bug 410: emptied balances escape the state limit (open)

**Found by** an independent test of clearing.

**Symptom, as the test shows it.** Emptied balances stay in memory, and add nothing to the state's size.

**No fix has been tried.** A fix needs a new rules version, because it changes state digests.

**Expected to fail:** `TestEmptiedBalancesAreFreedOrCounted`.
