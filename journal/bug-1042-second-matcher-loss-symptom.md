# Bug 1042: after a second loss of the matchers, their status pointed to a total loss

- **Found by** an independent test of the operator's tools.
- **Symptom.** With an archive and an intact ledger, empty matchers reported the archive's certified batch, which the manual maps to `--lost everything`.
- **Cause, fix and test.** Those of bug 989, whose fix followed the tested commit. The reproduction passes with it.
