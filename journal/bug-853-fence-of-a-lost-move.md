# Bug 853: the fence of a move outlasted the recovery that lost it

**Found by** reading, in an independent test of shard moves. Not run on processes.

**Symptom.** A host that stays through a move keeps its directory if a recovery loses that move. Its fence would exclude it from the placement in force as soon as the next move was submitted.

**Cause.** A fence is a placement index, which the next move reuses.

**Fix.** The file records the number of recoveries. After another one, a start lowers each index to that of the last placement before it. That also covers a node without `recover install`.

**Test.** `TestRecoveryDiscardsTheFenceOfALostMove`.
