# Bug 607: an audit ended early when the complete store did not answer

**Found by** an independent test of the operator's tools. With one store behind and the other unreachable, `audit --export` printed 1 of 5 transfers and exited 0.

**Cause.** The default end of the range came from the stores that answered.

**Fix.** Without `--to`, the range needs an answer from every store. With it, a range beyond the answering stores was already an error.

**Cost.** While a store is down, an audit needs `--to`, or must omit that store.

**Tests.** `TestOpenEndedRangeNeedsEveryStore` in `internal/operator/audit`.
