# Speculative clearing

## Problem

The time from a final close to the signed result was 30 ms at the median and 50 to 69 ms at p99 under `peak` on the Zen 3 machine, and
`peak` missed its target by less than that. The matchers were nearly idle for the last half of the reveal window.
In a matcher's profile, the traders' operations took 54% of the clearing time, the auctions 15%, the fills 12%, encoding 11%, and
routing and hashing the rest.

## Options

| Option | Left after the close | Decision |
|---|---|---|
| Decode and validate reveals on arrival | Over 90% (decoding is 7% of the profile) | Not built. |
| Run the whole batch early, and undo all of it on any difference | 0, or over 100% | Not built. One late reveal per batch costs nothing and would double every matcher's work. |
| Run only the traders' operations early | About 40% | Not enough by itself. |
| Run everything early, with a rollback per trader and per book | 0, or the affected part | Chosen. |

## Design

- Step 1 changes no balance; a debit is a reservation until the commit. Its rollback removes the new orders and returns the closed ones to
  their slots, so the only log is a copy of each closed order.
- An auction logs the entries that it changes, and a rollback restores them in reverse. The order of different traders' entries within one
  (price, batch) group reaches no output, so a repeated trader's changes need no sorting.
- Step 3 only computes records and postings, and is repeated as a whole. Repeating it per trader would save little, because nearly every
  change reaches the hot account. Removing the executed orders moved to the commit.
- Step 4 has no rollback. A batch with a registry operation builds its slices after the close, which is a fifth of the work.

The hard part is when to run a trader. With 5% of the envelopes withheld, a market maker's reveals are never complete, so a pause of one round
has to serve as the signal. A moving average of each trader's bursts of reveals makes it wait for those that often have a second burst. A trader that
varies its pattern can still have its own operations run up to four times in some batches, which costs the matchers about as much as sending more operations.
It cannot make another trader's operations run twice. The auctions and the encoding run at most twice.

## Results

`kiwara bench --workload workloads/peak.json --seed $RANDOM --time-scale 0.25` on Zen 3, alternating. The host was contended in the first two pairs.

| ms | Release 0.1.0 | cc3f9ba |
|---|---|---|
| `clear` p50 | 33.9, 33.0, 29.6 | 0.8, 0.5, 0.5 |
| `clear` p99 | 68.8, 61.6, 49.6 | 11.5, 8.3, 6.2 |
| Settlement p99 | 543, 490, 459 | 468, 433, 423 |
| Cores of all matchers | 10.1, 9.5, 9.1 | 9.5, 9.0, 8.8 |

Two harder workloads, with `--time-scale 0.2`. The first is `peak` with `late_reveal_share` 0.05 and `late_reveal_ms` 120, so that the late reveals arrive around
the close. 81fa957 has other changes too, which affect the settlement figures.

| ms | Release 0.1.0 | 81fa957 |
|---|---|---|
| Late reveals: `clear` p50 | 29.8, 30.1, 28.3 | 14.1, 13.3, 12.2 |
| `clear` p99; `wait_for_clear` p99 | 59, 54, 49; under 1 | 33, 31, 32; 13, 28, 22 |
| Settlement p99 | 476, 470, 457 | 428, 425, 421 |
| `quote_heavy`: `wait_for_clear` plus `clear` p50 | 26.0, 25.5, 24.4 | 8.4, 9.8, 10.2 |
| `order_close` p50 | 5.5, 4.8, 4.3 | 12.4, 10.4, 10.7 |
| Settlement p99 | 309, 303, 292 | 284, 282, 284 |

A batch that closes early has no idle time, so the speculation overlaps only the ordering of the close, which became 6 ms slower. The guess was that
the clearing workers leave no thread for consensus. One worker fewer did not confirm it on the busy Zen 5 machine (`order_close` p50 14.4, 21.7, 14.1 against
13.1, 27.2, 15.6 ms) and was not kept.

`go test ./internal/exchange -run '^$' -bench 'Speculation|ApplyBatch/peak' -cpu 4 -benchtime 60x`, one run on Zen 5 at load average 30:

| Late reveals | Close to result, ms | All rounds and the commit, ms |
|---|---|---|
| No speculation | 15.3 | 17.5 |
| None | 0.25 | 20.1 |
| 5%, within the window | 0.26 | 21.2 |
| 0.02%, at the close | 5.0 | 26.6 |
| 5%, at the close | 11.1 | 18.5 |

## What went wrong

- The property test (random reveals added and withdrawn between rounds, against a replica that does not speculate) failed on its first run: a
  fired dead-man switch was disarmed before the trader's settings were saved. It has passed 3,000 seeds since.
- Snapshots list balances in the order of their creation, zero ones included. So a rollback must also remove the empty entries that a speculative
  fill created. `testdata/random_batches.txt` was written by release 0.1.0 and checks results and snapshots against it.
- The check that a balance covers its reservations needs the updated orders, so it now runs in the commit, after the signature. A violation still stops
  the matcher before the next batch or snapshot. The zero sum and the signs of the balances are checked before signing.
