# Bug 111: a plan ignored the matchers' spools

**Found by** an independent test of the recovery tools. After a store outage, `--lost ledger` failed and advised `--lost everything`, which kept 20 of 177 settled batches. Every missing input was in the given directories.

**Cause.** The planner read a matcher's logs and the stores. Inputs that await a store are in neither.

**Fix.** Each spool is a read-only store after the given ones, for inputs, certificates and snapshots. Its content is authenticated as in [bug 110](bug-110-unauthenticated-inputs.md).

**Cost.** When inputs do not match, each spool adds one replay from the last snapshot.

**Test.** `TestPlanReadsTheSpools` in `internal/operator/recover`.
