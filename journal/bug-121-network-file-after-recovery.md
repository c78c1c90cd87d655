# Bug 121: the network file omitted a recovery

**Found by** an independent test of the recovery tools. After a recovery, `proof verify` accepted the proof of a void transfer. If the recovery had made a matcher's new key take effect early, it refused true proofs, and that key could not sign an amendment.

**Cause.** `BuildFile` ended at the last change of a member, and `ProposeLiveAmendment` used that change's original batch. A recovery changes both which results and which keys are valid.

**Fix.** The file includes every recovery. A proposal takes a change's batch as the lowest effective batch from it on.

**Cost.** Release 0.3.0 cannot read the file of a recovered network. A verifier with an older file still accepts a void proof, which no offline check can prevent.

**Test.** `TestRecoveryMovesAPendingKeyInTheFileAndInLaterAmendments` in `internal/protocol`.
