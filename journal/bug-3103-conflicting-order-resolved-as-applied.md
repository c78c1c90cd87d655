# Bug 3103: the handle of a conflicting keyed order resolved to `applied`

**Found by** an independent tester of 0.6.0.

**Symptom.** An order reused another's `Idempotency-Key` and timed out. Its handle resolved to `applied`, although it never opened.

**Cause.** The exchange answers `already_applied` for the ID alone. Only the request's own handler compared the terms.

**Fix and cost.** The handle holds a digest of the terms, which the handler and the resolution compare in one function. See [bug 907](bug-907-keyed-handle-hides-other-copy.md).

**Test.** `TestHandleOfAConflictingOrderResolvesToRejected`.
