# Bug 1049: emptied processes of replaced ledger keys halted a recovery

- **Found by** an independent test of the operator's tools, with random surviving directories.
- **Symptom.** After `--lost ledger`, two previous processes were installed with empty directories and started beside their successors. Nothing settled, in 3 of 3 runs.
- **Cause,** by reading: an unready node gave a sibling's link to the previous key, as in bug 1001.
- **Fix and test.** Those of bug 1001. The reproduction passed one run with that fix, and has no test of its own.
- **Open in part.** In a later test with another seed, the ledger again did not resume while an emptied previous process ran (one run; its control passed). It looks like this bug, but its cause was not traced. See [bug 1141](bug-1141-aged-rotation-never-completes.md).

## Fixed by certified voters

A previous process [no longer shares a link](ledger-voters.md) with its successor, and a recovery makes the configuration in force the voters at once. So an emptied previous process takes part in no quorum, and hides no source.
`TestLateSuccessorFillsItsGapWhilePreviousProcessesAreRestarted` restarts an emptied previous process and an intact one after each exit, and fails if a node can fetch only from previous processes.
On processes, two keys were replaced, their four directories emptied, a plan with `--lost ledger` installed, and the previous processes started first. In one run the network resumed, both successors became ready, and both previous processes exited.
Release 0.5.0 also resumed in its one run, but a previous process had not exited after 45 s. So the halt itself was not reproduced.
