# Bug 906: the Go SDK's expiry hid `BATCH_LOST`

**Found by** an independent test of the clients and connectors. An order that was acknowledged in a batch that a recovery skipped failed with "expired: the last verdict was admitted".

**Cause.** `Submission.buildError` replaced an expiry's cause with the last verdict, which an acknowledged envelope always has.

**Fix.** It keeps a cause that satisfies `IsBatchLost`. REST still answers 503 `expired`, and its message names the lost batch. The TypeScript SDK passes the cause on unchanged, and needed no fix.

**Cost.** None.

**Test.** `TestExpiryKeepsTheCauseOfALostBatch`.
