# Bug 911: signatures of the survey were sent only once

**Found by** an independent test of the core.

**Symptom.** In the state of [bug 720](bug-720-uneven-ledger-logs-halt-restart.md), the links between the sites came up 3 s after the nodes. Nothing settled until another restart.

**Cause.** The retransmission asked whether the matcher may sign new results, and not whether it may sign that one. A signature that preceded its link was lost.

**Fix.** The first transmission and the retransmission use one condition.

**Cost.** None. **Test.** `TestSignaturesOfTheSurveyAreRetransmitted`.
The reproduction passes in both variants, once each.
