# Bug 409: honest traders pay after the exchange's own outage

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

This concerns the rest: a gateway's own link delays at most half of its connections, or fewer than three traders, while settlement is regular. Take two executions with the same traders, keys and envelopes.

1. The traders are honest, and the link delays each packet of those connections by d, longer than the reveal window.
2. The link is healthy. Those traders run the same clients behind a delay of d that they add themselves, TCP acknowledgments and pongs included, and only in batches in which they prefer to withhold.

Every node receives the same messages at the same times in both, so the batch has the same result, and the traders pay in both or in neither. If in neither, withholding is free for anybody, which is the free option that the fee exists to price.
Nor can a late reveal earn a refund: the traders of the second execution send it too, once it can no longer trade. The gateway can recognize only what those traders cannot produce, which is its own pauses and the lateness of most other connections, and it excuses both.

So P9 and a withholding fee exclude each other here. An operator can set `withholding_fee_per_slot` to 0, or use escrow, which has no reveal. `TestDelayOfAClientsLinkChargesNoHonestTrader` stays an expected failure for this stated limit, and the random simulations excuse exactly a fee during a fault of that client's link.
