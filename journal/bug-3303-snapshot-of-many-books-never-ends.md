# Bug 3303: snapshots of many books never ended

**Found by** an independent tester of 0.6.0, with four `fix-feed` subscriptions to all 3,000 books on an idle network.

**Symptom.** No snapshot and no error arrived in over 170 s.

**Cause.** Both SDKs read every book at the batch of the first. A batch stays readable for at most 300 batches, and an owner's budget allows about 11,600 deep books in that time.
Concurrent snapshots share that budget, so all of them expired just before their end, and started again.

**Fix.** A snapshot is read in parts of 32 books in Go and 16 in TypeScript, each at the latest batch. From the second part on, a stream keeps the earlier parts at that batch, so the event still has every book at one batch.
A transient error repeats one part. Only omitted changes repeat all.

**Cost.** A snapshot of several parts has a stream of its own, and one more round trip per part. Its reads are charged as before, so it takes as long as the budget requires.

**Left.** A client whose changes are always omitted still retries without an error. That belongs to bug 3302.

**Tests.** `TestSnapshotOfManyBooksMovesToLaterBatches` changes books of a finished, the current and a later part during a snapshot, and compares every book with a fresh read. It fails without the fix, as does `a snapshot of many books moves to later batches` in TypeScript.
