# The history checker

The benchmark has to check every answer at 250,000 operations/s and more, on the machine that runs the cluster, without
calling the production clearing code.

## Replay instead of invariants

Invariants (one price, no fill beyond its limit, zero sum) are cheap, but cannot tell whether a rejection is true or a
pro rata share is right. Both need the books and the reservations, which is most of a second implementation. So the
checker has a full one, written from `docs/market-rules.md` without reading the production clearing, and compares all
records. It uses maps, pointers and sorted slices where production uses dense tables, so the two are unlikely to share a
mistake. They agreed on the first run of 100 random histories of 100 batches. I had expected differences; the 25
corrupted histories in `checker_test.go` show that the comparison can fail.

The rules do not fix the order of a trader's fills or of the closures of a cancel-all. Sorting would cost more than the
clearing, so the checker sums a 64-bit hash of each record on both sides, and decodes the difference only if the sums differ.
It therefore does not check the order of records within a batch.

## Speed

`go test ./internal/checker -run xxx -bench . -cpu 4`, batches of 100,000 operations, three runs each, side by side on a
busy 32-core AMD EPYC (Zen 5):

| Version | Operations/s |
|---|---|
| One core (`GOMAXPROCS=1`) | 312,000; 344,000; 388,000 |
| Four workers that claim one trader at a time | 837,000; 823,000; 824,000 |
| Four workers that claim growing ranges | 1,032,000; 882,000; 952,000 |

I first reported 863,000/s "on one core" from `-cpu 1,4`, and concluded that parallelism gained nothing. That figure did
not survive setting `GOMAXPROCS=1` in the environment. At about 3 us per operation the checker takes under one core at the
peak rate, so I kept the model simple rather than dense.

Its profile is mostly cache misses. Prefetching orders, fills, bodies and records a few iterations ahead raised two threads from 453,000,
505,000 and 463,000 operations/s to 587,000, 569,000 and 569,000, side by side.

## What clients cannot check

A client's view of settlement lags the watermark by an unbounded time, so "acknowledged batch minus settled batch" is not a
sound test of the backlog limit: a reconnecting client can get a new acknowledgment before its replay. The checker reports
only a backlog that no client saw resolved for 10 s. The simulator checks the exact limit.

Even that gave one false report in the simulator, when no client could see a settled batch for 10 s. The rule is unchanged;
the simulator now adds the true settlement times to the history.

## Checking `unrevealed`

The model took "revealed or not" from the outcome, so an exchange that dropped reveals passed. A client knows when it sent a
reveal, but not when it arrived. "Every prompt reveal must count" would report each stall of a gateway, and "a later reveal on
another connection counted" has the same flaw. The checker uses three narrower rules:

| Rule | Why a stall cannot explain it |
|---|---|
| The outcome arrived less than a window after the sealing | The window starts after the cut, which follows the sealing. |
| The trader's next reveal of the same send counted | Both take one path, in order. |
| Over 10 of 50 batches reject a reveal sent within half a window of the connection's last sealing | The path was fast just before each loss. The threshold is a judgment. Packet loss would exceed it, so it applies on loopback only. |

A gateway patched to drop one reveal in 20 now fails `smoke.json` with 47 violations. In 60 simulator seeds the first two rules
reported nothing.

## Rules that the model lacked

A pass through `docs/market-rules.md` found three: the balance limit, the demand and supply curves, and in which batches an
instrument has market data. The production code agreed with the last two at once. It needs 1.5 GB to reach the balance limit, so
that test clears a small genesis in production and gives the model, which only counts genesis balances, a large one.
The limit of 2^30 accounts is in the model and has no test. Definitions and keys are validated by code that both sides share.

## Failover within the reveal window

The TypeScript failover tests were given a 2 s window, which also hid a delayed reconnect. They now run with the default
window as well, require a reconnect without delay, and accept `unrevealed` only with a measured cause. One cause is a limit of the
protocol: if a cut separates a delivered envelope from its retry, the second gateway can acknowledge it only with the next cut,
200 ms later, when the 150 ms window has ended. So the original test could not pass every time on any machine.

## Keeping up at millions of operations per second

At 2,000,000/s two runs of 0.3.0 gave no report. The coordinator held 256 decoded segments, and when those were full it stopped reading, so each generator
collected up to 1 GiB and then failed. The end of a run also waited for the checker before it stopped the generators.

- The history now waits encoded, in 256 MiB of memory per generator and then in a file. The checker reads the generator that is furthest behind, so it holds a few batches.
- A profile at 750,000/s had 18% of the coordinator in `encoding/gob`, and 7% of a generator in joining its blocks. The history now follows its update as raw bytes.
- Decoding, the statistics and the checker are stages on their own goroutines, and the checker gets every CPU once the load has ended.
- The model inserted each price level into a sorted slice, which is quadratic for a million distinct prices. It now merges a batch's new levels once.

## One spool, and checking after the load

The history waited in the generator's recorder, in its queue of updates and in the coordinator's spool, which overflowed to the disk that the nodes use. It now waits only in the generator,
in a memory file of up to a quarter of the available memory and then on disk. The coordinator requests each part, so an update never waits behind the history.

If the history fits that memory, a local run checks it only after the load. That moves about one core at the peak away from the nodes; it does not save it, and `cpu_cores.checker` includes it.
One 18 s run of the peak on a busy host then reported 1.41 cores for the checker and 3.89 for the generators, so the target of 3.5 for both is missed.

## The serial path

`BenchmarkChecker` had 40 equal market makers, and so hid what limits a real run: the hot trader's quarter of the operations runs on one goroutine. It now uses the peak workload at 2,000,000/s.
On 8 vCPUs of a quiet machine, alternating, it rose from 1,121,000, 1,228,000 and 1,101,000 operations/s (fd64a17) to 1,539,000, 1,466,000 and 1,442,000 (91594de). These were not timed apart:

- The checks that need no model, and the hashing of the received records, run beside the model. The model lists its records' offsets, so they are not decoded again.
- Envelopes are grouped by a counting sort, and verdicts decided per trader in parallel.
- A position counts its orders by limit instead of listing them, and is kept when it is empty.
- Passing orders to books and fills to traders no longer reads each order.
- A trader with a forged or duplicated envelope had all of its records decoded on one goroutine, which at high rates is every market maker. A byte search now comes first. The benchmark has no such envelope.

Reporting within two minutes of 60 s at 4,000,000/s needs 1,330,000 operations/s, with decoding and statistics, which the benchmark leaves out. No such run was made.
Half of the remaining serial path is the hot trader, mostly cache misses in its map of orders.
