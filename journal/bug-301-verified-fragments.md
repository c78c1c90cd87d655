# A verified TypeScript stream dropped the records beyond 1 MiB

- **Found by** an independent test of the SDKs.
- **Symptom.** One buy filled 65,000 asks. With `verifySettlements`, `onSettlement` got 62,904 fills and no posting, without an error, and `proveRecords` denied the rest.
- **Cause.** `joinFragment` concatenated the fragments' `records`, but kept only the first fragment's `provenSections`. Any prefix of the sections verifies.
- **Fix.** It concatenates both. Streams and `proveRecords` share it. Go's `JoinFragment` already did.
- **Test.** "the fragments of a batch keep all of their proven sections" in `sdk/typescript/test/paging.test.ts`.
