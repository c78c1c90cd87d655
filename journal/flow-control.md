# Flow control

[paced-window.md](paced-window.md) has replaced this design. This replaces the designs of [credit.md](credit.md) and [backpressure.md](backpressure.md).

## Problem

After a power loss on three sites, p99 stayed at 810 ms for the rest of a run, with matchers 15% busy. The old controller inferred a queue from the delay above a learned baseline,
which fell at once and rose by 0.25 ms per batch. Its own model reproduces the slowdown: 350 ms of distance, one second of short delays, and then a gap of 1.5 s with a surge.
The baseline fell from 422 to 50 ms. A minute later it was 126 ms, the gateway was still overloaded at 3% utilization, and the hot trader got 0.1% of its orders through.
Without the short delays, the same outage was over within 10 s. That a restarted gateway sees such delays is an inference: the real run left no trace.

## Design

Each node reports the utilization of its busiest stage. The capacity is the settled rate of four batches over their utilization, and nobody is limited unless a stage is saturated *and* batches are late.
"Late" comes from the parameters, so nothing is learned. The client message is unchanged. Nodes report only under rules 3; before that, only a growing delay and a burst start the limiting.

## Comparison

| Design | Commit |
|---|---|
| Learned baseline and ceilings | The parent of 9819eea |
| A fixed budget of 393,000 units per batch, chosen for the machine below | 9819eea |
| **Measured utilization** | 66bb7cf, damped in 0cf79ac |

The `overload` mix with escrow and four gateways on an otherwise idle 32-vCPU machine, which sustains about 800,000/s. The designs alternated, with seeds 21 to 23. The figures
cover seconds 2 to 7 of 1,600,000/s, and seconds 2 to 6 of 3,000,000/s, so they only explore. No run had a violation. The host took CPU time from the first run of each design, and from the third of the last two.

| Offered | Design | Settled, 1,000/s | p99, ms | Small traders failed | Expired after a gateway's refusal, whole run, 1,000s |
|---|---|---|---|---|---|
| 1,600,000/s | Learned | 979, 1,238, 1,241 | 876, 643, 766 | 2.7%, 0.4%, 0.7% | 37, 17, 51 |
| | Fixed | 1,250, 1,221, 1,181 | 649, 643, 814 | 0 | 5, 1,347, 26 |
| | Utilization | 683, 1,141, 1,008 | 1,464, 1,347, 1,028 | 9.6%, 1.3%, 1.7% | 400, 190, 348 |
| 3,000,000/s | Learned | 690, 987, 1,016 | 1,585, 1,267, 1,067 | 15%, 1.1%, 16% | |
| | Fixed | 847, 834, 860 | 5,300, 7,798, 4,718 | 0.2%, 0.6%, 0.9% | |
| | Utilization | 260, 895, 621 | 6,004, 1,173, 1,816 | 65%, 12%, 21% | |

**On this machine the new controller lost to the old one in both overloads, and to the fixed budget in the first.** It was kept because the other two fail by seconds where their constants
do not fit: the old one after an outage, and both at the simulator's capacity below. Its share dived during the onset, so the gate refused signed envelopes. The SDK checks
each such expiry in the ledger, whose CPU time then rose from 4 to 15 cores, for the old controller too. Since then the share at most halves per batch below 64, and the gate follows it more slowly.
At load averages of 110 to 170, two runs with that change and one without could not tell them apart: 176,000 and 213,000 expired instead of 293,000, but less settled. The comparison must be repeated on an idle machine.

The simulator gives the matchers a capacity of 8,500 operations per batch, which no constant anticipates. Twice and four times the sustained rate, for 5 s, seeds 1 to 3:

| Design | Settled per batch | Longest delay of an order from the last 2 s | The small trader |
|---|---|---|---|
| Learned | 7,849 to 8,376 | None had settled when the overload ended | 1 to 10 of 25 orders refused |
| Fixed | 7,916 to 8,443 | The same | 4 to 11 refused |
| **Utilization** | 6,825 to 7,885 | 313 to 393 ms | None refused |

Single shortened runs on 32 shared vCPUs at load averages of 80 to 130, none with a violation:

| Run | Result |
|---|---|
| `step_from_idle` to 500,000/s, 9 s | None refused; p99 341 and 429 ms |
| `peak_order_floods`, 6 s each: growing, changing, 64 traders' cancels, 64 traders' changing | No small trader failed; their p99 was 943, 357, 429 and 1,041 ms. In the last, 8.9% of all operations were refused, all of market makers |
| Every node killed for 2 s at 250,000/s, on 0cf79ac | The traced gateway stopped refusing 1.5 s after its first cut, and was open after 2.3 s. The last 4 s had p99 395 ms |

## Attempts

"Model" is the package's test model. The others are single runs of the `overload` mix on 32 shared vCPUs, at load averages of 70 to 130, unless stated.

| Attempt | Result | Kept |
|---|---|---|
| Only a ceiling on the uncut units, as planned | At six times the capacity, one cut had 3.4 million units and took 3.5 s; p99 10 s. No Grant reaches anyone while a cut is late | No |
| A Grant between cuts, once twice the capacity has arrived | The largest cut at about four times the capacity had 590,000 units; p99 1.1 to 1.2 s | Yes |
| The same, counted from zero instead of from the last cut's remainder | It fired after every cut of a drain, and moved the share at random | No |
| A utilization target of 0.95, and two-batch bundles only below a share of 16 | On an idle machine, three runs at 2,800,000/s settled 526,000 to 900,000/s and refused 55% of the cancels. The old controller settled 737,000 to 788,000 and refused at most 4% | No |
| Two-batch bundles once small traders take 40% of the capacity | Model, at twice the sustained rate: 68,000 instead of 60,000 operations per batch, together with the target of 0.9 | Yes |
| Drain by the measured delay | It peaks five batches after its cause, so the share fell to 1, and the held orders then caused the next queue: a cycle of 4 s | No. The backlog in units sets the drain |
| Let the share grow by the inverse of the utilization per batch | Model: a flood that turns five times as expensive swung up to 960 ms. From the share before the last: 480 ms | The latter |
| Integer shares | Model: stuck at 1 with 63% utilization, because a step to 2 predicted twice the load | No |
| A floor of 64 on the share during a drain | Model: traders at a third of their fair share were refused | No. The floor is a quarter of the fair share |
| Enforce the previous share for one more batch | Model: a client that ignores its share sent at its full rate for three more batches | Half of it |
| Use a matcher's cut size until its next report | After a stall one large cut counted five times, and the capacity was 20 times too high | No |
| Take a restarted gateway's idle batches as its capacity | The resent backlog met a share of 1, and was refused | No |
| Announce 45% of the quota as the share | It would halve every provisioned trader's rate. The SDKs keep their unacknowledged slots within the quota instead | No |

A search over ten constants in the model found only two that mattered: the step by which a low share recovers, and a drain of up to half.
The weighting of syncs, and the mean over the gateways, were not measured by themselves.

## Second round: why the share dived

Traces of one gateway per cut, with the `overload` mix at 1,500,000 and 3,000,000/s, showed six causes.

| Cause | Evidence | Change |
|---|---|---|
| A trader's savings, and envelopes sent under an earlier Grant, counted as lasting demand | The share fell from 64 to 1 in six batches, and the gate refused signed envelopes: 249,000 to 642,000 operations expired per run | Demand is clamped to the share, and the gate's shared limit applies only at a share of 1 |
| No Grant reaches a client while cuts are late, and the last one expired after 1.6 s | Cuts of 113,000 units at a share of 27 | The SDKs earn at most two intervals per cut, and an overload does not expire meanwhile |
| The settled rate and the utilization covered different batches | Model: the capacity swung between 155 and 223 around 200 | Without a queue, it uses the cuts that the reports cover. With one, it leaves out idle time |
| The cut deadline was estimated from 16 cuts, those of the queue included | Simulator: for 3 s after an overload, acknowledgments took 100 instead of 25 ms | The estimate starts again in the open state |
| A low share hardly lowers the cost of 40,000 small traders, because it removes operations and not envelopes | At a share of 9, 3.5 operations per signature and 541,000/s | Two-batch bundles start when small traders would exceed 90% of the capacity, and not before, since they add 200 ms |
| On one machine, stages slow each other down. A utilization of 0.5 implied 90,000 units per gateway, and a queue formed at 45,000 | A queue every 3 s, with delays of 400 to 1,300 ms | While limited, the capacity exceeds that of the last queue only in steps, and lateness counts as utilization |

The SDK rule by itself, in the simulator: after a pause of every node during an overload, the gateways were open after 7 instead of 11 batches, and 4 instead of 373 envelopes failed.
After a kill, they were open after 9 instead of 16.

### Steps on real processes

One run each of the `overload` mix on 32 vCPUs, with each overload's first 3 s left out. The first two rows alternated on an otherwise idle machine, at 1,500,000 and 3,000,000/s for 5 s.
The others ran at 1,200,000 and 2,400,000/s for 9 s, with a higher scheduling weight than other jobs, at load averages above 100. So they only explore.

| Commit | Twice: settled, 1,000/s | p99, ms | Four times: settled | p99, ms | Small traders failed | Expired, whole run |
|---|---|---|---|---|---|---|
| Before these changes | 822 | 1,353 | 243 | 2,699 | 75% | 642,000 |
| The first two changes | 979 | 735 | 541 | 1,787 | 32% | 128 |
| The first five (30611d4) | 760 | 944 | 871 | 1,738 | 13% | 0 |
| Capacity in steps (2cb0a49) | 1,006 | 827 | 1,119 | 967 | 0.4% | 0 |
| Lateness as utilization (2c13b09) | 1,168 | 589 | 819 | 825 | 1.0% | 0 |

With the first two changes, shortened `peak_order_floods` on the idle machine failed nothing. The small traders' p99 was 333, 271, 330 and 607 ms.

### The three designs again

One run each, in turn, on an otherwise idle machine with 32 vCPUs, with the same seed and the last 9 s of each 12 s overload. The host took about half a vCPU from the first and the third row.
The last row is the whole `overload` workload with another seed, and the last 27 s of each overload. That machine held 900,000/s for 10 s at p99 427 ms, so the loads are at most 1.7 and 3.3 times its sustained rate.

| Design | 1,500,000/s: settled, 1,000/s | p99, ms: all; small traders | Small traders failed | 3,000,000/s: settled | p99: all; small | Small failed | Cancels failed | Expired, whole run |
|---|---|---|---|---|---|---|---|---|
| Learned (7b85657) | 1,045 | 741; 782 | 0.7% | 782 | 1,226; 1,194 | 22% | 0.9% | 255,000 |
| Fixed (9819eea) | 1,162 | 647; 675 | 0 | 751 | 9,044; 2,285 | 0.2% | 25% | 2,600 |
| Utilization (2c13b09) | 986 | 954; 694 | 0 | 768 | 3,239; 1,085 | 14% | 52% | 21,000 |
| The same, at full length | 1,062 | 891; 693 | 0 | 904 | 1,894; 1,023 | 3.5% | 41% | 768 |

The controller no longer collapses, but it does not win. 0.3.0 has the lower p99 over all traders and spares the cancels, and the fixed budget is the best at the load that it was chosen for.
The market makers set the p99. At the lower load, a gateway without the hot trader opens and limits again, and its clients then hold for eight batches. At the higher one, the slowest
operations grew steadily to 3.9 s while batches took about 0.5 s. That suggests a lag in the hot trader's generator, and was not traced.

On the same machine, a step from idle to 750,000/s refused nothing, with p99 321 ms. After every node was killed for 4 s at 250,000/s on three sites, 0.02% of the market makers' operations failed
from 2.8 to 5.8 s after the nodes' start, and none of the others. From then on nothing failed, and p99 was 409 ms against 400 before.

### Each rule by itself

One rule was switched off at a time, in the model's tests and in seeds 1 and 2 of the simulator's, before the sixth change.

| Without | Result |
|---|---|
| The clamp on demand | Simulator: 7,634 to 8,223 operations per batch instead of 8,044 to 8,387, and delays up to 725 ms |
| The capacity from the cuts | Model: refusals below the capacity |
| The capacity from the settled rate | Simulator: 7,522 to 8,029, and refusals after a stall of 600 ms |
| Leaving out idle time; the oldest unsettled batch | Model: refusals 1 s after an overload; of traders at a sixteenth of their fair share |
| The last settled batch as a lower bound | Simulator: a step from idle is refused |
| Growth from the share before the last | Model: floods swing up to 1,049 ms |
| Faster growth after a queue | Simulator: refusals after a stall of 600 ms |
| The spare share | Model: refusals 2 s after a recovery |
| The floor for large traders; for small ones | Model: each refuses traders below their fair share |
| The mean of the small traders' rate | Model: bundling alternates with each batch, at 76% utilization |
| The lower budget while batches are late | Model: 710 ms with many small traders. It is meant for shared machines, where the delay was 300 to 350 ms at a utilization of 0.85 |
| A growth limit of 16 per batch; a second Grant between two cuts; staying limited while a higher share would exceed the budget | No difference. All three were removed |

### Not kept

| Attempt | Result |
|---|---|
| A small envelope may overdraw by 32 units, so that it is not cut short | The buckets then act as a second integrator. Model: a cycle of 2.2 s, at 87% utilization |
| Two-batch bundles only once envelopes take half of the capacity | Never reached at 3,000,000/s, where the share then swung between 2 and 400 |
| A fixed 75% while batches are late | Model: 86 to 89% utilization, because its one stage is at the threshold when it is full |
| A mean of two capacity estimates | Model: a saturated link swung up to 4.3 s |
| A small share that falls by at most a fifth per batch | Model: many small traders built a queue of 2.7 s |
| Telling a surge from a stall by the arrival rate, to refuse sooner | Not built. In the traces a doubled load raised the units of the first cuts by only a third, which is within their noise |

## A budget from the settled rate and the delay (306a636, not kept)

Traces at 2,000,000/s showed a cycle of about 2.5 s, in which the delay swung between 130 and 500 ms, and one gateway's share was 38 while another's was 6,282.
So I tried one formula in place of the capacity estimate: the settled rate, times the larger of `1 + (target delay - predicted delay) / 5 intervals` and `0.6 / utilization`.
Demand was a decaying mean per trader. Each row is one run on 32 vCPUs (Zen 5), seconds 2 to 10 of each overload, so it only explores.

| Design | 2,000,000/s: settled, 1,000/s | p99, ms | 4,000,000/s: settled | p99, ms | Small traders failed |
|---|---|---|---|---|---|
| Measured capacity (e1db9bf) | 1,610 | 1,128 | 1,398 | 1,083 | 2.8% |
| The formula | 1,386 | 1,765 | 878 | 1,810 | 29% |
| The same, with the backlog of all gateways and a slower fall below a share of 64 (306a636) | 1,052 | 958 | 1,004 | 2,658 | 21% |

The host took five times as much CPU time from the last run, whose p99 was already 517 instead of 298 ms at 800,000/s. No setting of twelve passed all of the model's and the simulator's tests.
The settled rate misleads in both directions. It is too high while cheap batches catch up, and too low after a pause, which then takes the small traders' share to 5 without shortening the delay.
At 4,000,000/s the hot trader still sent 150,000 units per batch after the load had ended, so its generator lags and adds to the p99.

## What remains

- The package has 549 lines of code, 123 of them in the meter, and 15 tuning constants besides the backlog bound and the log interval. The aim was 450 lines. Every rule in the table above has a test that needs it.
- The first batches of a surge, and the orders that clients hold for eight batches, take 1 to 2 s. They set the p99 of a 30 s overload. A shorter hold would refuse orders after a stall.
- At four times the sustained rate, the small traders alone are at the capacity. Bundling then alternates between one and two batches, and p99 exceeds 700 ms.
- In the simulator, a stall of 600 ms at 80% of the sustained rate refuses nothing, nor one of 1 s at 40%. One of 1 s at 60% reaches the backlog bound.
- A trader's cancels are limited by its own share. At 3,000,000/s, 41% of all cancels failed, retries included.
- No stage shows a saturated link. Only the growing delay does, and the model then swings up to 780 ms at 1.3 times the capacity.
- If fixed costs alone exceed a batch interval, as on a starved host, the budget falls although that does not help.
- Envelopes that clients resend after an outage count as demand, so the share is low until they have settled.
- Under rules 1 and 2 a gateway does not know the quotas, so only the share bounds a flood beyond one.
- The open share of 174,705 units is close to the hot trader's demand at 3,000,000/s. In a run on separate machines that trader's gateway was limited for 2 s and then at that share, and the market makers' p99 was 6 s.
  An open gateway never declares an overload, so the SDK keeps a queue up to its timeout of 5 s. That the share is what prevents the drain is an inference. Refusing in the SDK once a wait for credit lasts was not built.
