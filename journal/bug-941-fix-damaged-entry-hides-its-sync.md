# One damaged entry of a FIX journal hid the orders of its whole sync

**Found by** an independent test of the fix of bug 750. Of 200 orders in one write, 160 and 180 traded after a start with `--cancel-on-disconnect` and one flipped bit in the entry of the 21st.

**Cause.** `scanJournal` used `OnGap`, which resumes at the next sync.

**Fix.** It replays up to the first damage, and then reads every later valid record with `SkipDamage`.

**Cost.** Such a start reads the journal once more.

**Test.** `TestDamagedEntryHidesNoOtherOrderOfItsSync`.
