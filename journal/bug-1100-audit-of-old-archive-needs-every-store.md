# Bug 1100: an audit of an archive of 0.4.0 needed every store

- **Found by** an independent attempt to break the fix of [bug 1041](bug-1041-audit-ignores-recovery-objects.md), which caused it.
- **Symptom.** With one of two stores down, the audit of a healthy archive ended as incomplete.
- **Cause.** Release 0.4.0 archived no certificates of inputs, and an object counts as missing only once every store has answered.
- **Wrong guess.** Ignoring that error would still wait for a hung store at each segment.
- **Fix.** Only an audit of one store, which is how a store is checked, reads the objects that may be missing.
- **Test.** `TestProofsOfEarlierReleasesMayBeMissing` fails without the fix.
