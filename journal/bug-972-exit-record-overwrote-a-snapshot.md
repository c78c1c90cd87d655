# Bug 972: the exit record overwrote a ledger snapshot

**Found by** an independent test of the recovery tools.

**Symptom.** A ledger node exited with an error while it wrote a snapshot. The snapshot then held the error text with a valid checksum, and every later start failed, although an older snapshot and the log were intact.

**Cause.** Every atomic write in a directory used `write.tmp`, and the daemon writes `failure` while the file queue still runs. A snapshot with a wrong network ID was a fatal error.

**Fix.** The temporary name has the letters of the target's name, so only the files of one numbered series share it, and each series has one writer.
A snapshot with a wrong network ID, or a base with a wrong batch, counts as damaged, so the node starts from an older one.

**Cost.** A crash can leave one temporary file per series, until the next write of that series. A `write.tmp` that 0.4.0 has left is not reused, and can be deleted.

**Limits.** Other files that 0.4.0 overwrote in this way were not tested.

**Tests.** `TestOverlappingWritesOfDifferentFilesKeepTheirContent`, `TestRestoreSkipsAFileThatHoldsAnExitError`. On real processes, a node whose snapshot 0.4.0 had overwritten became ready.
