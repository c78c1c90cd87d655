# The overload targets: results

*New* figures are from one 32-vCPU machine with the nodes on 20 CPUs, the generators on 12, eight gateways, escrow, and the mix of `surges.json` with 400,000 accounts.
The load is 250,000/s, 8 s at about twice the capacity, 4 s of rest, 4 s at 4,000,000/s, and 5 s of rest. d76b2b32 alternated with the first version of the [ledger's reports](ledger-capacity.md).
**The final code was not run there.** It equals d76b2b32 unless the ledger has under 60% of the matchers' capacity or lags by 500 ms. The capacity was not measured by itself; it is about 900,000/s with 200 ms batches and 700,000/s with 50 ms.
Five of twelve runs have no report, because their script's timeout of 57 s ended the check of the history. The other seven had no violation.

*Failed* is the percentage of small traders' operations / cancels. The p99 is that of small traders, in ms. The figures for twice the capacity omit its first 2 s, in which 0 to 1% failed at a p99 of 1.0 to 1.4 s.

| Batches | Ledger reports | Twice: settled, 1,000/s | Failed | p99 | 4,000,000/s: settled | Failed | Longest gap, ms | p99 2 to 4 s after the first overload; 3 to 5 s after the second |
|---|---|---|---|---|---|---|---|---|
| 200 ms | No | 864 | 0.04 / 0 | 859 | 861 | 20 / 0 | 590 | 700; 270 |
| | No | 975 | 0.02 / 0 | 805 | 965 | 15 / 0 | 460 | 524; 270 |
| | First version | 959 | 0.46 / 0 | 925 | 1,004 | 15 / 0 | 519 | 558; 269 |
| | First version | 871 | 0.52 / 0 | 954 | 930 | 17 / 0 | 522 | 593; 274 |
| | First version | 903 | 0 / 0 | 842 | 980 | 17 / 0 | 708 | 284; 274 |
| 50 ms | No | 758 | 0.17 / 0 | 772 | 697 | 24 / 0 | 222 | 222; 115 |
| | First version | 731 | 0.61 / 0 | 958 | 703 | 25 / 0.06 | 276 | 205; 92 |

| Target | Outcome | Runs |
|---|---|---|
| Twice the capacity: 90% settles, and 0.1% of cancels fail | Met, against the estimated capacity | 7 new |
| Twice: small traders' p99 of 1 s | Met after the first 2 s, and **missed** in them in six runs. It was 1.06 to 1.2 s in [earlier runs](reported-capacity.md) | 7 new |
| Twice: 0.1% of their operations fail | **Missed** in four runs, by up to 0.61% | 7 new |
| Up to ten times: throughput, cancels, fairness, RSS | Met at 4.4 to 5.7 times. Small traders failed 15 to 25%, against 67 to 73% of all operations. The largest matcher's RSS grew by at most 8%. Ten times is met only in the model and the simulator | 7 new |
| No gap above the interval plus 500 ms | **Missed** by 8 ms in one run, whose vCPUs waited longest for their host | 7 new |
| After an overload: nothing fails | Met | 7 new |
| After an overload: p99 within 20% | Met after the second, against the 270 and 100 ms of earlier runs. Not shown after the first: the last operations of that phase probably wait in the next overload. The streams' lag is [older](overload-rows-on-processes.md) | 7 new |
| From 2 s after an outage | **Missed** (1842). Not run again | [3 older](bug-1841-offline-backlog.md) |
| One trader's flood | **Missed** for a growing flood (502). Not run again | [1 older](overload-rows-on-processes.md) |
| Starved matchers; every matcher down; clients of 0.5.0 | Met. Not run again | [1 older](overload-rows-on-processes.md) each |
| The same with an overloaded ledger | The throughput and the recovery are met with 200 ms batches. Small traders **miss** their bounds, and reads fail | [3 new](ledger-capacity.md) per preset |
| The same with an overloaded link or disk | **Missed** (502): a delay of 1.1 to 1.5 s | Model |
| Less code than 0.5.0 | **Missed**: 1,149 lines with the meter, which has 130 and is now another package, against 864 | |

## Small traders at twice the capacity

The model's test offers twice the rate without bundling, and real runs twice the settled rate, which is 2.6 times the former. With that load, and a batch that costs about 200 ms more every 2 s, the model reproduces the miss.
A trace on processes shows one cause. A few market makers' signed envelopes make a long queue, so the shares add up to only 0.6 of the rate. Small traders need about that much, and the share fell from 57,000 to 62 units/s in 200 ms.

| Attempt, in 20 seeds of that model | Failed, %: 200 ms; 50 ms | p99, ms | Why it was not kept |
|---|---|---|---|
| Unchanged | 0.66; 0.47 | 1,149; 952 | |
| The shares add up to at least 0.8 of the rate | 0.48; 0.27 | 1,085; 924 | An overloaded link misses its test's bounds in 3 of 3 seeds |
| At least the whole rate | 0.35; 0.17 | 1,129; 927 | The market makers' p99 rises from 2.3 to 2.8 s |
| A share is at least an equal part of the rate, not half of one | 0.35; 0.19 | 1,150; 926 | Operations fail 3 s after ten times the capacity, in 4 of 4 seeds |
| Envelopes get 20% of the rate instead of 25% | 0.49; 0.18 | 1,260; 1,041 | The p99 |
| A quarter of the capacity is divided equally | 0.72; 0.30 | 1,187; 922 | No clear gain |
| The rate is at least 0.7 of the reported one | 0.50; 0.39 | 1,109; 945 | The same |
| The queue drains in 1.4 s | 0.55; 0.54 | 1,124; 1,000 | The same |

None reaches 0.1%, so the constants are unchanged.

## The size

Each rule was removed by itself, in seeds 0 to 2 of the model's tests.

| Without | What fails |
|---|---|
| The count of unbundled envelopes; the Grants to queued traders; the end of a busy period; the decay of the queue's share | The main overload tests, in every seed |
| The demand of queued traders | Equal units for backlogged traders, and an overloaded link, in every seed |
| Bundling at a low share | An overloaded link, in every seed |
| The share's growth from the window, replaced by 2 | The recovery from an outage, in two seeds |
| The short first bundle period | Twice and ten times the capacity, in one seed |
| The bound on a queue that ignores its share; the early first Grant | Only tests of an overloaded link. They have 5 lines together |

So no removal comes near the target, and none was made. The ledger's reports have added about 120 lines.

## The open bugs

| Bug | Cause | Why it stays |
|---|---|---|
| 2061 | An envelope keeps the share with which it arrived | That is the fix for [envelopes that expired](reported-capacity.md#envelopes-that-expired-in-the-queue). At the current share, a first burst would be a debt of minutes, with the trader's cancels behind it. The excess is one burst, and does not grow |
| 1840 | Rare traders never use up their saved credit | It needs a [change of the client protocol](overload-rows-on-processes.md#bug-1840-analysis-no-change) |
| 1842 | The clients' backlog, and [a rate that an outage has lowered](bug-2060-rate-after-an-outage.md#second-reading) | No further attempt was made |
| 1640 | Not traced | No further attempt was made |
