# Bug 980: the survey waited for an empty successor, and the manual step did nothing

**Fixed in part. Found by** an independent attempt to break the fix of [bug 850](bug-850-replaced-process-as-a-witness.md).

**Symptom.** One replica was dead, and the matchers restarted just before a sibling's key changed. The successor had started with an empty directory, or one that release 0.4.0 had created.
Nothing settled until the dead replica returned, also after the deletion of `witness/unconfirmed`.

**Cause.** The successor had no batch, so its next start wrote that file again.

**Fix.** After writing `unconfirmed`, a node also writes `unused-key`, which counts only without the first. Deleting `unconfirmed` thus leaves what `kiwara init` creates. It costs one more small file at such a start.

**Test.** `TestDeletingTheUnconfirmedFileLetsASuccessorWithoutABatchAnswer`. The first test, `TestDeletingTheUnconfirmedFileLetsAnEmptySuccessorAnswer`, also passes without the fix, because its successor copies batches from a sibling. In the reproduction, the manual step now ends the halt.

## Why no fix is possible

The wait before the manual step remains, as an expected failure in the first test. The matchers get the same answers if the successor has settled batches with the dead replica and then lost its disk.
Ending the survey there is the fork of bug 850, and only the operator knows which case it is.

## Fixed by certified voters

That argument assumed that a key starts to vote at its effective batch. With [certified voters](ledger-voters.md) the previous key votes until its successor is a witness, and the last batch says which of them counts.
`TestMatchersRestartAtALedgerKeyWithADeadSiblingAndAnEmptySuccessor` resumes without a manual step, on processes. The tests named above are deleted.
