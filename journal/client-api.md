# The client API and the gateway's speed

## Problem

A gateway must serve browsers and 500,000 operations/s with one protocol. One small TLS message costs about 50 us over both ends,
so the number of messages, not their size, decides the cost.

## Decisions

- **One WebSocket with protobuf frames** for orders, streams and queries. Separate HTTP queries would need their own authentication
  and failover. Concatenated frames are a frame, so coalescing is a copy. Connect and gRPC were not built.
- **One acknowledgment message and one settlement message per connection and batch**, with one Merkle multiproof. Idle streams get one
  message in ten batches, staggered.
- **Two encodings of a trader's records.** The first plan was protobuf only, which takes three allocations per record at each end.
  With `canonical` the gateway copies the slice's sections without decoding them. Browsers use the protobuf form.
- **Notices are handled in any order.** Each names its own chunks, so a lost notice delays no later batch, whose reveal window is
  already running. If it stays lost, only the sessions in its chunks are closed, and they resend.
- **The incarnation needs no disk or clock**: it is the certified head's plus one, followed by 32 random bits.

## Measurements

A 32-core AMD EPYC VM with other jobs running, unless stated otherwise.

At 50,000 operations/s over 2,000 connections the gateways used 2.4 cores, at 100,000 2.6 and at 150,000 2.8. I had expected
cost per operation; it is cost per frame, and the SDK puts more into each frame as the rate rises. In a profile, reading frames
took 43% (31% before the first byte of payload reaches our code), writing 16%, the event loop 10%, building acknowledgments 4%
and building settlements 1.5%. So the work went into latency rather than CPU time:

| Change | Before | After |
|---|---|---|
| Bucket table on trader IDs instead of a map (`BenchmarkEncodeDeliveries`, 1 thread, 3 alternating runs) | 8.4 to 9.5 ms | 5.5 to 5.8 ms |
| Encoding on 4 threads, after that | 5.5 to 5.8 ms | 5.5 to 5.6 ms on the busy machine |
| Flush interval that follows the distance to the cut (virtual time) | 20 chunks a batch, up to 10 ms lost at the cut | no more chunks, up to 4 ms lost |

The generated decoder that aliases its input was removed: it saved one copy per bytes field for 8,000 lines.

`BenchmarkReads` times reads through the SDK. The slowest were a market maker's whole history (33 ms for 30 s of trading) and its
resumed stream (38 ms), both linear in their output, and the catalog of 3,000 instruments (14 to 17 ms). None needed a change.
