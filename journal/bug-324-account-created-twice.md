# `account_created` was delivered twice

**Found by** an independent test of the SDKs: three new accounts gave six records, in Go and in TypeScript with `verifySettlements`.

**Cause.** The record is on the shards of both the trader and the account. A gateway drops the copy only when it converts or filters records, because a proven section must stay whole.

**Fix.** `TraderRecords.All` in Go, and the verification in TypeScript, yield each new account once. `Encoded` and proof files keep the copy.
The FIX bridge still counts it, because an ExecID has the record's index and must not change when a journal of 0.4.0 is replayed.

**Tests.** `TestCreatedAccountIsYieldedOnce`, and "verified settlements have the records that the gateway decodes".
