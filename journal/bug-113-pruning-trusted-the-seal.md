# Bug 113: pruning never compared the archive with the records that it deleted

**Found by** an independent test of the recovery tools.

**Symptom.** One ledger node with another plan archived placeholders for batch numbers that were later real. All replicas pruned those batches, and `statement` exited 0 without a settled transfer.

**Cause.** A sealed segment was checked only against its seal, and a node uploaded placeholders before anything had confirmed its plan.

**Fix.** Before a node accepts a stored copy, it checks every slice against its certificate, and the certificate against its own record or else the matchers' keys. It replaces an uncertified copy.
It keeps a copy with another certified result, which may be the true one, and stops with an error. Placeholders are archived only once a certified batch follows them.

**Cost.** Pruning decodes and hashes each distinct copy, and reads each local record once more.

**Tests.** `TestSealedPlaceholdersOfAnotherPlanAreReplacedBeforePruning` and `TestAnotherCertifiedResultInTheArchiveStopsPruningAndIsKept` in `internal/ledger/archive`, and `TestPlaceholdersAreNotArchivedBeforeACertifiedBatchFollowsThem` in `internal/ledger`.
The original reproduction now ends at a refusal of `recover install`, and on a loaded machine it passed twice with 0.4.0. An adapted copy installs the wrong plan first and runs it for 30 s instead of 6. It fails with 0.4.0 and passes with the fix.
