# Bug 2341: a complete upload stays in the spool

**Problem.** In the [final check](final-check-0.6.0.md), a script of bug 104 mounted the stores again, and waited 90 s in vain for every node's `archived_batch`. The ledger nodes had caught up. The log lacked the matchers' values.

**Cause.** A matcher moves an overdue object to its spool even while an upload of it runs, and the spool ignored the result of such an upload. If that succeeded for the last store, nothing was left to upload, and nothing removed the object.
`archived_batch` then stayed below it until a restart or an eviction, so `kiwara_archive_lag_batches` grew although the archive was complete. No object was lost. 0.5.0 has the same code.
It needs a write that outlasts the spool delay, which is 10 s by default and was 0.67 s in the script.

**Fix.** The spool also takes a success. It still ignores a failure, which concerns the logs and not the spooled file.
Not spooling during an upload was rejected, because a store that hangs would then stop the pruning of the logs. The first guess, that new uploads starved the spooled ones, did not fit: the ledger nodes had written many more objects.

**Tests.** `TestUploadThatSucceedsAfterSpoolingLeavesTheSpool` reported batch 0 instead of 10 before the fix.
With `strace` delaying each sync of one store's `inputs/` by 1.5 s for 6 s, the script had the same timeout on d02d69fe, and passed with the fix, in one run each.
