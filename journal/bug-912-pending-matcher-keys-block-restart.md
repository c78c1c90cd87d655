# Bug 912: pending matcher keys blocked a restart

**Found by** an independent test of the core.

**Symptom.** In the state of [bug 720](bug-720-uneven-ledger-logs-halt-restart.md), with four replacements of matchers' keys scheduled days ahead, no restart resumed settlement.

**Cause.** Until its survey ends, a matcher does not know the current batch, and drops every message of a key that any amendment replaces. So none collected five signatures on the results that the ledger needed to end the survey.

**Fix.** Once a ledger node has reported a batch, attestations are judged by that batch. They are verified with the keys of their own batch, so they do not rely on the link. Votes, shares and key vectors still wait.

**Cost.** None measured. **Test.** `TestMatchersWithPendingReplacementsCertifyDuringTheSurvey`.
The reproduction passes, also with five pending keys and two dead matchers.
