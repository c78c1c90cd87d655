# Which stalled node shows in the p99

One slow machine of any role should not show in the p99 with 50 ms batches. On hosts with steal time it was 556 ms at a p50 of 102 ([where-the-time-goes-3.md](where-the-time-goes-3.md)), and the guess was that some step waits for one particular node.

## Stalls

`kiwara bench --preset low-latency` ran 93f106f4 on four CPUs, with its data in memory: 1,000 traders, 10,000 operations/s, three gateways and three ledger nodes.
For 8 s of a 10 s phase, one process got SIGSTOP for 50 to 300 ms, with 400 to 900 ms in between, which is about a fifth of the time. There were two runs, with no failure or violation.

| Stalled | p99, ms | Slowest order | Longest gap |
|---|---|---|---|
| None | 77, 81 | 99, 142 | 59, 93 |
| A matcher | 75, 79 | 112, 119 | 82, 85 |
| A ledger node | 74, 76 | 104, 106 | 65, 65 |
| A gateway | **145, 228** | 366, 375 | 67, 59 |

So at this load the guess is wrong for matchers and ledger nodes. A gateway's stall delays no batch, and presumably only its own clients, which wait until it ends or they fail over.
The roofline for those is a copy of every envelope through a second gateway, which would double the envelopes that set the matchers' limit. It was not built, and no redesign was tried.
The 556 ms remain untraced. Those hosts stalled many nodes and the generators at once, near their capacity, which these runs do not reproduce.

## A killed or wiped matcher

At the same load, with db76ee33, a matcher was killed for 3 s, and later wiped. In three runs the longest gap of those phases was 66 ms, their p99 was 74 to 83 ms, and nothing failed.
It was back in service after 0.6 to 0.9 s and 1.3 to 1.7 s. The state had only 20,000 accounts, so this says nothing about [deep books](deep-books.md).
