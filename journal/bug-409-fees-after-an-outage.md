# Bug 409: honest traders pay after the exchange's own outage (open)

**Found by** a benchmark of a full restart with trader reveals.

**Symptom, as the test shows it.** After an outage, a reveal behind 400 KiB of backlog is attested.

**No fix has been tried.** The threshold of 512 KiB is a guess. Without it, 602 of 739 withheld envelopes were excused ([promise-check.md](promise-check.md)).

**Expected to fail:** `TestLateRevealBehindASmallBacklogOfAnOutageIsExcused`, `TestDelayOfAClientsLinkChargesNoHonestTrader`.
