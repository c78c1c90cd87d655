# The load generator

## One history for the checker and the figures

A process may open 20,000 files, so 40,000 connections need several generator processes even on one machine. They stream what
they sent and saw to a coordinator over TCP, and the same code serves other machines. The first plan kept histograms in each
generator and merged them. Computing every figure from the streamed history instead removed that code, and means that a
reported latency always belongs to an operation that the checker saw. The statistics took 0.08 cores at 250,000 operations/s, and
decoding the history 0.11.

## Reaching the shares of `peak`

The goals constrain each other. Per batch of 50,000 operations there are 15,000 cancels, 17,500 resting orders and 15,750
marketable ones. If resting and marketable were independent, only 9,625 orders would stay in the book, too few to cancel. So
quotes rest as often as they are cancelled, and the other 2,500 resting orders are marketable.

| Version | Cancels (goal 30%) | Marketable (45%) | Measured on |
|---|---|---|---|
| Draw a trader, then cancel if it has an open order | 24.6% | 41.9% | a cluster, 25,000/s |
| Give each cancel to the trader of the oldest quote | 29.8% | 44.9% | the exchange alone, 250,000/s |

The first version failed because a typical broker sends three operations in such a run. The second also gives 29.7% with 2,000
traders at 15,000/s, and the books stay at 86,000 to 90,000 orders over 110 batches at the full rate.

A fill is one order's execution, so 70% of 15,000 fills means that the hot account sends about 11,500 orders per batch: 23% of
all operations, on one connection. Its share of the marketable orders comes from an estimate of the passive fills (one per
instrument that trades) instead of feedback between processes, which keeps the schedule a function of the seed. It achieved 69% to 72% from
1,000 to 250,000 operations/s.

## Mistakes

- Duplicates were sent through the second gateway at the same moment as the original. About 1% of them joined the earlier
  batch, were acknowledged to a connection that could not reveal them, and counted as failed. Delaying them by 50 ms only hid that.
  The forwarding connection now hands its acknowledgments to the client that can reveal, and the delay is gone. With every envelope
  duplicated (11,960 operations, alternating runs, load average above 200 on 32 cores), 446, 596 and 635 operations were unrevealed
  without the handover, and 0, 0 and 127 with it. I did not find the cause of the 127.
- A fee counted as honest only if its trader had never withheld. With 5% withheld that is soon nobody, so the figure was always 0.
  It is now judged per batch.
- Settlements from before the start had the time 0. That showed as a batch interval of 107 ms, and after a first fix as a gap of 1 s.

## Subscribers and cold traders

A subscriber's update is about 200 bytes per instrument. Recording all of it for 10,000 subscribers at 20 batches a second would take an estimated 400 MB/s, so a subscriber records
a 64-bit checksum, and the checker computes the expected one once per instrument and batch. The generator's own stream keeps the full data, for the message of a violation.

The SDK cannot add a trader to an open connection. Making whole connections cold was simpler, but each has 20 traders in `peak`, so all would have connected in the first
moments of the run. A cold trader therefore has its own connection. It holds the history back only from its dial on, and skips the batches that the generator had
already declared complete, which a lagging gateway may still send.

## The preset `low-latency`

It multiplies by four the parameters that count batches: expiry, backlog, snapshots and the withholding window. The reveal window and the view timeout are already times, and they depend on the round
trip and on stalls, not on the interval, so they are unchanged. Limits per batch are unchanged too, since a trader's largest submission should not depend on the preset.
Constants that count batches in the nodes and SDKs are not parameters, and last a quarter as long. One is the SDKs' default expiry, the backlog bound plus 15 batches: 2.75 s instead of 5 s.
