# Bug 854: an unreadable ledger record kept the planner from other sources

**Found by** reading. Not run on processes.

**Symptom.** If the only ledger log with a batch gave EIO, the planner failed to verify a replay, although a snapshot or the archive had the certified digest.

**Cause.** `searchDigest` stopped at the first error.

**Fix.** It asks every source, and reports the error only if none has the digest.

**Test.** `TestDigestOfAnUnreadableRecordComesFromAnotherSource`.
