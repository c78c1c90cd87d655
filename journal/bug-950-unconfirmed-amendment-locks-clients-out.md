# Bug 950: an amendment without history confirmations locked clients out

**Found by** an independent test of the fix of bugs 314 and 700, which caused it.

**Symptom.** With three key replacements pending in the network file and two other matchers down, any amendment made both SDKs drop every gateway of a network that still settled.

**Cause.** A client counts every key that its file replaces as retired, because a gateway can hide that the replacement has taken effect. Only two running matchers then counted, and the error of that one amendment failed the whole `Hello`.

**Fix.** A client defers such an amendment and its successors, and keeps the connection. It adopts nothing more than before, so bugs 314 and 700 stay fixed.
A gateway repeats the amendments whenever a matcher's confirmation changes. Effective batches rise, so the file's replacements take effect, and their new keys confirm, no later than the deferred amendment.
A recovery is still refused, because a client without it would take lost batches for settled. It puts every pending key in force, so the matchers that run it can confirm it.

**Rejected.** Counting a pending key as current: a gateway could send an old cut, and revive bug 314.

**Cost.** From rules 4, up to one more `LiveAmendments` per matcher, amendment and session. A client can learn of a deferred amendment as late as its effective batch.

**Tests.** `TestHelloWithAnUnconfirmedAmendmentIsAccepted`, `TestLiveAmendmentsAreRepeatedOnceAfterANewHistoryConfirmation`, and "a hello with an unconfirmed amendment is accepted".
`TestAmendmentThatReplacedKeysConfirmNeedsHistoryConfirmations` and its TypeScript counterpart now check the adopted amendments instead of an error.
