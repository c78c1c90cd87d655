# Bug 890: a lagging matcher forgot a gateway's request for admissions

**Found by** a reading of the fix of [bug 403](bug-403-unmatched-reveals.md). It was not run on real processes.

**Symptom.** A matcher that lacked the certificates of two requested cuts answered only the later request. A gateway asks once and needs three equal replies.
With two silent and three lagging matchers, a failover's held reveal was therefore dropped, and its trader paid a fee.

**Cause.** `admissionsServer` kept one unanswered request per gateway, and any other replaced it.

**Fix.** It keeps each gateway's latest 64. **Cost:** 512 bytes per gateway.

**Test.** `TestLaggingMatcherAnswersEveryAdmissionsRequestOnce`.
