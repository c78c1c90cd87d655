# Bug 951: a bridge's first keyed order opened after a later cancel-all

**Found by** an independent test of the fix of bug 304.

**Symptom.** While the gateways paused, a keyed order without `account` was followed by a cancel-all. That returned 200, and the order opened 36 batches later.

**Cause.** The bridge recorded a keyed order only after the queries for its account and market, so the cancel did not mark it.

**Fix.** The sequencer of [bug 952](bug-952-retried-order-follows-cancel-all.md) records a request before any query, and compares its operations with those of the later requests when it is submitted.

**Cost.** That of bug 952.

**Tests.** `TestDelayedRequestNeverFollowsACancelThatSelectsIt`.
