# Bug 1006: a replaced matcher that missed its handover never exited

**Found by** an independent test of the core.

**Symptom.** The previous process was paused for 7 s across its effective batch. It still ran 180 batches later, and advised `kiwara recover`.

**Cause.** It judged its key only by its own batch, which its peers no longer advanced.

**Fix.** It also counts the highest certified batch that a ledger node has announced to it, and then exits after 2 s without a link to a matcher.

**Wrong guess.** That the watermark would do. With it, the process of the reproduction kept running.

**Limit.** A process that hears of no batch from the effective one on, before the ledger nodes refuse its key, cannot tell its replacement from a partition, and keeps running.

**Test.** `TestReplacedMatcherThatMissedItsHandoverExits`. The reproduction on real processes passes. `TestReplacedMatcherThatHearsOfNoLaterBatchExits` shows the limit, and is expected to fail.
