# The remaining overload targets on real processes

These are the targets that [reported-capacity.md](reported-capacity.md) had not run, at cacc3674. Seven matchers, three ledger nodes, two gateways and the generator share four CPUs of a busy machine.
There are 2,000 traders on 100 connections, with the mix of `peak_full_restart.json` and escrow. **Each figure is from one run.** No run had a violation.

| Target | Run | Result |
|---|---|---|
| All matchers on one core: no gap above 3 s | 100,000/s for 8 s | Met: 514 ms with 200 ms batches, 924 ms with 50 ms. No cancel failed |
| Throttled to 8%: no gap above 3 s | 10,000/s for 12 s. Each matcher is stopped by signals for 92 of every 100 ms, which is not a cgroup's quota | Met: 627 and 771 ms. Nothing failed |
| Every stream is current after an overload | 400,000/s for 8 s, with 50 market subscribers. 292,000/s settled with 200 ms batches, and 187,000/s with 50 ms | 200 ms: from 3 s later, market data lags by at most 32 ms, and the p99 of settlements is 9 ms above that of acknowledgments. 50 ms: 174 ms and 37 ms, against 44 and 10 before. No market update lagged by more than 726 ms |
| Nothing fails from 2 s after that overload | The same | Met with 200 ms batches. **Missed** with 50 ms: 1,121 operations failed in the third second, and 38,511 had expired. The p99 from 3 s on was 181 ms, against 87 before |
| One trader's flood: others' p99 within the interval plus 300 ms, and none fails | 15,000/s with 50 ms batches, and each flood for 6 s of an 8 s phase | None failed. Changing flood 213 ms, cancel flood 147 ms. **Missed** for the growing flood: 452 ms (bug 502). The other disruptive clients were not run |
| Every matcher down: one connection attempt a second, and reads work | 10 idle connections and the generator's readers for 21 s, under `strace` | Met: one `connect` in all. None of 200 reads a second failed, and a new CLI process listed the markets in 30 ms |
| Clients of 0.5.0 keep trading | `bench` of 461019ea against these nodes, under its own genesis, at 400,000/s for 8 s with 200 ms batches | Met: 185,000/s settled, none expired, and nothing failed from 1 s later. But 37% of the cancels and 8% of small traders' operations failed, against none with current clients, and one gap was 877 ms |

## An overloaded stage that reports nothing: failed attempts

The bound from the settled rate stops a queue at a base delay of 750 ms, and never drains it. The figures are from `TestOverloadOfAnUnreportedStageKeepsAShortQueue` with seed 0, for 50 / 200 ms batches at ten times the stage's capacity. Its bounds are 750 ms and 3%.

| Variant | Steady delay, ms | Cancels failed, % | Other tests |
|---|---|---|---|
| Unchanged | 1,115 / 1,490 | 3.7 / 3.8 | |
| `growth` from the whole delay and down to -0.3, and twice the cancels' share | 960 / 1,230 | 3.5 / 3.9 | `TestTwiceTheCapacityFailsOnlyLargeTraders` fails |
| The same from 700 ms and down to -0.5, and growing by a tenth of the reported rate | 1,040 / 1,190 | 3.7 / 4.1 | The same fails |

Before the fix of bug 2060, a negative `growth` alone changed nothing (1,165 / 1,575 ms), and four times the cancels' share gave 2.4 / 3.9%.
None was kept. A network that adds 600 ms must fail nothing, and a gateway's delay does not tell that from a queue. So a threshold cannot be much lower, and the interval adds to it.
The onset's delay of 1.9 s did not change at all: it follows from a reported rate of four times the capacity. The stage has to report, and the ledger should be the first.

## Bug 1840: analysis, no change

In its test, 24,000 traders share about 17,000 units/s. Their saved 16 units are 22 s of that capacity, so a smaller bucket is necessary. It is not sufficient: one envelope each is 5.6 s, more than the expiry, and a rare trader hears of a limit only in the answer to an envelope.
A fix needs a Credit that reaches idle connections, and a share below 1 unit/s. Both change the client protocol.
