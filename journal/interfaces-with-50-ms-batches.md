# One trader's latency through each interface, with 50 ms batches

The target is a p99 of at most the interval plus 100 ms, so 150 ms, with one order at a time and at each interface's highest rate.

```sh
go test ./internal/lab/ratebench -run '^$' -bench . -benchtime 1x -cpu 4 -preset low-latency -duration 20s
```

Each row has its own escrow cluster. The load is open-loop, and a latency runs from the intended time of a call to its settled answer, which for FIX is the order's last report. `-client-executable` runs another build of the bridges and the CLI against the same nodes.
The machine was a VM with 32 AMD EPYC vCPUs, divided between three clusters that shared one disk.

## Before

At 63422f51, on a quiet host, with 12 vCPUs for each row:

| Interface | One order at a time: p50, p99, ms | Orders/s | p99, ms |
|---|---|---|---|
| Go | 39, 63 | 100,000 | Orders were refused in 3 of 3 runs |
| TypeScript | 41, 66 | 25,000 | 92, 88 |
| REST | 38, 64 | 10,000 | 74, 173, 135 |
| REST, keyed | | 5,000 | 72, 71 |
| REST, 100 orders per request | | 100,000 | 79, 76 |
| FIX | 39, 64 | 25,000 | 498, 315, 433 |
| CLI | 93, 135 | | |

The rows of REST and FIX followed the failed Go row in one process, whose large heap may have delayed their load.

## Go: a lock convoy

The refusals said that no gateway was available for 5 s, although the gateway was idle. Every caller of `PlaceOrder` and every received frame took one mutex, which Go hands over in order once a waiter has waited 1 ms.
`PlaceOrder` needed just over 4 KiB of stack, so each new goroutine doubled its stack while it held that mutex, and faulted the new pages in. The queue grew, a frame waited behind all of it, and after five batches the client's last cut was too old to seal for.
No call then finished, so no stack was reused. With 200 ms batches the same limit is 1 s.

Submissions now pass a second mutex first, so a frame waits for at most one. That alone ended the refusals in one run on 4 busy CPUs, at a p50 of 16 s. `PlaceOrder` also builds its operation without a conversion, which keeps it within 4 KiB; the p50 there was then 1.3 s.
On the VM, with a busy host, the old client refused orders in 2 of 2 runs, and the new one had a p99 of 155, 100 and 92 ms.

## CLI

Building the grammar of all commands took a third of a process's CPU time, and its garbage more. With only the selected command's, `kiwara order --help` takes 31 ms of CPU instead of 57 on a busy machine (20 runs each), and 1,400 page faults instead of 2,500.
What remains is flat: package initialization, the key's tables, the TLS handshake and two certificates.

## FIX

The bridge used only 1.7 of its 4 threads, and yet fell seconds behind whenever the host took a fifth of its time. Requests, settlements and the numbering of reports all take the journal's lock, and that serial part was about 45% of its CPU time:
28 µs per order, of the 40 that 25,000 orders/s leave. The first guess was JSON, which was the largest item of the profile, but runs in parallel.

Two limits came from the disk, and tests show them without a benchmark:

- The session queued a round for every wake-up, and stopped after 16 while a sync ran. A round now grows until the previous one is durable. With syncs of 50 ms and 25,000 requests/s in virtual time, a request waited more than two syncs, and now does not (`TestRequestsWaitForAtMostTwoSyncs`).
- Each settlement waited for its own sync, so syncs longer than the interval would fall behind for good. No report leaves before the session's sync, and a start repeats a batch that the journal lacks, so a settlement is now only staged, with a sync every 100 ms (`TestSettlementsAreAppliedDuringASync`).

Each row below includes those above it. The left columns are three alternating runs of 14 s at 10,000 orders/s, with the cluster on the same 4 busy vCPUs and without PGO; `perf` sampled the last 6 s.
The right ones are three runs of 15 s at 25,000/s on the VM, while its host withheld about a fifth of the CPU time.

| Change | CPU per order, µs | Its serial part | Peak MiB | VM: cores | VM: p99, ms |
|---|---|---|---|---|---|
| None | 94, 92, 87 | 44, 43, 41 | 198, 180, 220 | 1.94, 1.70, 1.76 | 2,090, 3,310, 2,316 |
| A TestRequest after 4,096 reports, instead of keeping 5 s of them | 95, 104, 88 | 45, 49, 41 | 132, 111, 113 | 1.83, 1.88, 1.72 | 819, 1,717, 2,801 |
| Sent messages stored without JSON | 86, 94, 82 | 42, 47, 40 | 110, 128, 106 | 1.62, 1.59, 1.73 | 2,477, 2,792, 204 |
| A report built and encoded in one pass | 96, 89, 86 | 52, 42, 47 | 100, 71, 96 | 1.58, 1.56, 1.61 | 1,377, 1,811, 189 |
| The two changes for the disk | 90, 89, 87 | 48, 45, 43 | 86, 75, 76 | 1.60, 1.51, 1.68 | 1,101, 2,072, 571 |
| Another goroutine writes the tables of closed orders | 87, 74, 89 | 35, 31, 36 | 78, 100, 92 | | |
| A Bloom filter before those tables | 82, 82, 89 | 33, 33, 36 | 113, 127, 178 | | |
| Validation on the reader's goroutine, and fewer allocations | 81, 79, 80 | 30, 30, 27 | 112, 122, 107 | | |

The earlier TestRequest saves memory (364 to 399 MiB became 120 to 202 at 25,000/s) and no CPU time: the collections are smaller, and as much more frequent.
The gains of the single pass and of the filter are within this noise. In profiles, building and encoding fell from 13% to 8%, and the search for a new ClOrdID from 6.4% to 2.5%. The filter matters more later in a session, which then has several tables to read. It takes 8 MiB for each kind of key.

| Rejected | Reason |
|---|---|
| Mapping the tables into memory | A full or failing disk becomes SIGBUS, and the pages count as the process's memory |
| A byte in memory for each slot | It saves the reads of an insertion too, but memory would grow with the session again |
| Rebuilding unconfirmed reports from the stored messages | Those contain the route of their logon, which the next logon may change |

The tables' writes (12%) and the JSON of requests (8%) are the largest items left, and both run beside the session.

## Keyed orders for five minutes

`-bench TraderRate/rest-keyed -duration 5m` with 200 ms batches, at 63422f51, on 8 of the VM's vCPUs beside the two other clusters: 5,000 orders/s, none failed, p50 134 ms and p99 226 ms.
The ledger nodes used 0.090, 0.085, 0.087, 0.082 and 0.079 cores in the five minutes, and the bridge 0.75 cores and 143 MiB. It is one run.

## The load generator

A profile of one generator at the peak with 50 ms batches, on the VM, is flat:

| Part | Share of its CPU time |
|---|---|
| System calls, two thirds of them writes | 22% |
| Signing | 11% |
| The callbacks, which update the model and record the history | 9% |
| Allocation, within the other parts | 7% |
| Verifying acknowledgments | 6% |
| The scheduler | 5% |
| The fault injector's decoding of each sent frame | 3% |

So the number of messages sets its cost, and no change within the SDK saves more than a few percent.

Most flushes sign one or two envelopes, and each pays for a field inversion and a whole vector of multiplications. A prototype collected the flushes of one millisecond's timers, across clients, and signed them in one call.
With 400 connections at 12,000 operations/s on 4 busy vCPUs, signing fell from 11.6% and 11.1% of the profile to 8.3% and 8.4%. The generator used 0.58 and 0.57 cores before, and 0.59 and 0.60 after: each client is locked a second time, with colder caches, which may be why. It was not kept.
Sharing goroutines between the clients' callbacks had no gain either (83d27c21).
