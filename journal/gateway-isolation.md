# Isolating a gateway's clients

## Problem

One event loop handled orders, queries and streams, and charged each request a flat price. Within the documented limits, one client's balance
queries kept that loop 99% busy, and its unread streams took 10 GB. `peak_disruptive_clients` at 2,500 operations/s on one gateway failed 73% of the other
traders' operations, with a gateway of 3 GB. After the changes below it failed none, with 246 MiB (one run each, of different lengths, on a busy host).

## Decisions

| Question | Chosen | Alternative, not built |
|---|---|---|
| How to use several cores | Session loops, a main loop and a read loop, which only post to each other. The simulator delays each post like an item of work, so it varies their interleaving | Locks around the components: the simulator could not reproduce a race |
| How envelopes reach the chain | A mailbox that wakes the main loop once per chunk | One chain per session loop: every chunk costs each matcher a signature check |
| A stream that is too expensive, too large or not read | It gets no frame, falls behind, and replays under its budget. One path covers all three, and holds no memory | Closing it, as before, which came only after the frames were built. Queueing the batch per stream, which lets 16,384 streams each hold another batch |
| Sharing frames | Market updates and tickers are encoded once and copied | Sharing whole frames: the request ID differs, and TLS copies the bytes anyway |
| The cost of a query | Rows, bytes and the ledger's estimate, charged afterwards | Measured CPU time, which is not deterministic and includes the host's pauses |
| A resent envelope's acknowledgment | The second gateway fetches the first one's envelope IDs of that cut, once for all clients | A proof per envelope from a matcher: 10,000 requests at a failover. Waiting for the next cut: after the reveal window |

## Wrong guesses

- Self-clocked fair queueing was meant to let a cheap anonymous request overtake 64 expensive ones. It waited 4.9 s, because the virtual time jumps to
  the finish time that all 64 share. With a virtual time that advances by each job's cost divided by the flows, it waits for at most two of their jobs.
- A token bucket that is charged at a message's start time, after later charges, earns that interval twice.

## Further cases found by reading

| One client could | Now |
|---|---|
| Send 4,096 valid credentials of unregistered keys per connection, ahead of every login | They are checked 64 at a time, and the useless ones are charged |
| Flood pings, empty fragments or empty frames, which no limit saw | Bytes outside messages are limited, and each frame is charged |
| Hold file descriptors with HTTP connections that never upgrade | The oldest is closed |
| Subscribe to 65,536 instruments that do not exist, on many connections | Lookups are charged, and an owner's identifiers are limited |
| Leave four more waiting queries with each connection that it closes | An owner's total is limited |
| Use the session loops free of charge, since each HTTP query is a new session | HTTP queries get no free request |
| Pad waiting queries to 1 MiB with unknown fields | A query's length is limited |

## What remains

A flood of valid orders still delays others, because its first batches of about 130,000 operations are cut before [credit](credit.md) sees any delay. At 5,000 operations/s with escrow and two
gateways, on an overloaded host, `peak_disruptive_clients` gave the others p99 1.7 and 2.8 s in two runs, and 1.3% and 6.8% of their operations were refused. Clearing
took up to 0.8 s per batch, and no read failed. A lower `trader_quota_slots`, raised only for large traders, should bound those batches; it was not tried.

With the [bounds on floods](trader-limits.md#order-floods), two runs of only `mass-cancel` and `reject-flood` at 250,000/s on a shared host had p99 1.3 and 1.6 s, and 4.7% and 2.8% failed. Each matcher grew by 360 to
430 MiB beyond its reserved heap, so page faults and the checkpoints' copies of a million orders are the next suspects.

Anonymous clients share the budget for frames above 16 KiB, so they can make a first `Authenticate` of over 150 credentials fail. Sixteen traders together can use up
the bytes for reveals of envelopes that another gateway carried. TLS handshakes and console downloads are not budgeted.

## Sources

Clients that have not authenticated shared first-in, first-out queues for handshakes, credentials and subkey requests, so one address could delay another's first order by 3 to 7 s.
Each queue now rotates between sources. Giving each source a whole owner's time would let eight addresses take a session loop, and dividing by all sources with a connection would starve readers
after a mass reconnection. So the anonymous share is divided between the sources that were charged in the last second.

The matchers answer a gateway's subkey requests in order, so fairness has to come before them: a gateway keeps 512 outstanding. It also verifies each signature, once instead of on seven matchers,
so that invalid requests no longer use up a trader's limit. Each queue has a test in virtual time.

With 1,500 abandoned handshakes a second from another address at each gateway of a demo with `GOMAXPROCS=1`, on a busy host, `kiwara order buy` took 3.3 and 5.8 s with 0.3.0, and 1.4, 1.4 and 0.8 s now. The other queues were not measured on a cluster.
