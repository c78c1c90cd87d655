# Bug 208: a restarted gateway throttled the notices that it had requested

**Found by** an independent test of agreement and settlement.

**Symptom.** A gateway that restarted under load answered no order for 15 s.

**Cause.** A new process requests the notices from batch 1, and each matcher sends all 64 that it keeps, with the verdicts of the previous process's envelopes. The request expected one notice.

**Fix.** A request expects all that a correct matcher can answer: 64 notices, with the verdicts of this process's pending envelopes. Until that matcher has answered once, it also expects 64 full batches of verdicts.
Answering batch 1 with only the latest notice would send less, but would not help against matchers of 0.4.0.

**Cost.** A lying matcher may send a starting gateway 25 MB per request until its first notice, and 64 notices per request afterwards.

**Test.** `TestNewGatewayExpectsTheRetainedNoticesOfItsPreviousProcess` fails without the fix. On real processes the first answer came after 15.7 s before and 0.5 s after.
`TestGatewayExpectsTheVerdictsOfItsEnvelopes` now compares the increase of the expectation, since it no longer starts at 0.
