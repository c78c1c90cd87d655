# REST answered 400 at a shutdown

**Found by** an independent test of suspected client errors. At a SIGTERM with one gateway down, the retry of a keyed order got 400 `invalid_request`.

**Cause.** The shutdown cancelled its history read, and `describeError` took any error that it did not know for the request's fault.

**Fix.** A cancelled read gets 503, like one that timed out.

**Test.** `TestReadThatAShutdownCancelsIsUnavailable`.
