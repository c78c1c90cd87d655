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
