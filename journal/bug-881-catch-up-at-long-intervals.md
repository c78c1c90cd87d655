# Bug 881: at a batch interval of 15 s, a catch-up exceeded the timeout of 30 s

**Found by** reading, and reproduced on real processes: 6 of 8 runs of `order replace` for an unknown order timed out.

**Cause.** A read up to a future batch needs a cut with a chunk that the gateway sent after the call, which takes up to two intervals. Both SDKs polled once per interval, which added up to one more.

**Fix.** They poll at least once a second. The same 8 runs took 15 to 28 s. `statement --to` with a future date never waited.

**Cost.** One query per second and waiting read. The wait for the cut remains, so a command that then submits an operation needs a longer `--timeout` at such intervals.

**Test.** `TestProgressIsPolledWithinALongBatchInterval`.
