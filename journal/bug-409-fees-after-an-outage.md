# Bug 409: honest traders pay after the exchange's own outage (fixed in part)

**Found by** a benchmark of a full restart with trader reveals, which charged honest traders and exited 0.

**Symptom, as the test shows it.** After an outage, a reveal behind 400 KiB of backlog is attested.

**Cause.** The gateway took a written acknowledgment as proof of a chance, unless 512 KiB preceded it after a gap in settlement of 950 ms. Both numbers were guesses. Without the first, 602 of 739 withheld envelopes
were excused ([promise-check.md](promise-check.md)), because the gateway could not tell a late client from one that withholds. And it suspected its own link only if most connections revealed nothing at all, though a slow link cuts off only the end.

**Fix.** A client reveals in the order of its acknowledgment. So a miss that precedes an opened envelope of the same connection is proof of a chance, and only a *trailing* miss can be late. That allows wider excuses:

| | Before | Now |
|---|---|---|
| Backlog that spares a connection | 512 KiB, every miss | 14 KiB, TCP's initial window; trailing misses only |
| Gap in settlement that starts such a period | A window and four intervals | A window and two. One withholder can cause a window and one |
| Sign of the gateway's own link | Most connections revealed nothing | Most have a trailing miss. That also starts such a period |

`kiwara bench` now fails if it reports a fee of an honest trader.

**Cost.** For `max_unsettled_batches` intervals after either sign, a trader with 14 KiB of output can withhold its last envelopes without a fee. No single trader can cause the second sign, or the first by withholding.

**Measured,** on four cores of a machine with a load average above 100. `no-quorum` at 1,000/s excused all 111 honest misses and 24 of 423 withheld envelopes. The benchmarks `one_gateway_down`, `three_matchers_down` and
`two_matchers_lying` at a fiftieth of their rates had no violation. A trader that withholds and fills its own frame budget was charged in both runs that had those cores to themselves, as before the change,
and not in one beside a second cluster, where pauses of the gateway are the likely cause. The original runs, at 250,000/s and from 800,000/s, were not repeated, so the fix is not confirmed at those rates.

**Tests.** `TestLateRevealBehindASmallBacklogOfAnOutageIsExcused`, `TestBacklogOfAnOutageExcusesNoSkippedEnvelope`, `TestBacklogExcusesOnlyAfterAGapInSettlement`, `TestLatenessOfMostClientsIsExcused` and `TestRunFailsIfAnHonestTraderIsCharged`.

## Why no fix is possible

This concerns the rest: a gateway's own link delays at most half of its connections, or fewer than three traders, while settlement is regular. For each of them the gateway sees a written acknowledgment and then silence.
A withholder can produce the same, down to its TCP acknowledgments and pongs, so any rule that excuses one lets the other excuse itself. A declared overload is no evidence either, because a large trader can cause it.
`TestDelayOfAClientsLinkChargesNoHonestTrader` stays an expected failure. A delay on a trader's own path is a limit of the fault model.
