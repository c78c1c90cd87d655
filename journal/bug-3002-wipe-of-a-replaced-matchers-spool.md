# Bug 3002: `can-stop --wipe` approved deleting a replaced matcher's spool

**Found by** an independent tester of 0.6.0. The keys of all three archiving matchers were rotated while the store was down. Each previous process exited with the inputs in its spool, and `can-stop --wipe` approved its deletion.

**Cause.** The check took the successor's status for the previous process's. For a silent matcher it likewise trusted peers whose `archived_batch` is current after their own wipe. Retirement did not look at the spool.

**Fix.** A replaced matcher closes its links, and runs until its `unstored_count` is 0. For a process that does not answer, which includes that of every replaced key, `can-stop --wipe` lists the stores, and requires each segment of inputs from the last recovery through the newest stable snapshot.

| Option | Outcome |
|---|---|
| Only delay the exit | Not enough. The command cannot tell an exit from a crash, and reaches no process without links |
| Let each matcher report what the stores hold | Not built. Every matcher would keep listing about 43,000 segments per day of history, for a rare question |

**Cost.** That check needs access to a store, through a target's configuration or `--archive`. It cannot tell inputs that were never archived from those in a spool, so it then refuses, and the operator starts the process instead.
It reads names, not contents. A previous process exits later by the time of its last upload.

**Tests.** `TestReplacedMatcherRunsWithoutLinksUntilAStoreHasItsInputs`, `TestSuccessorsStatusDoesNotCoverTheSpoolOfAReplacedKey` and `TestSilentMatcherIsWipedOnlyIfTheStoresHaveItsInputs`.
The last replaces two assertions of `TestMatcherIsNotWipedBeforeItsInputsAreArchived`, one of which required the wrong approval.
