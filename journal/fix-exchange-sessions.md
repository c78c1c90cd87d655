# FIX bridge: the exchange records requests and fences processes

## Problem

In 0.5.0 a record named no requester, and nothing stopped the envelopes of a dead process. A start waited 35 batches, and guessed which orders were its own.
Each guess became a rule: adoption, claims, deferred resends, a second gateway, a scan of damaged journals. Bugs 737, 750 and 804 stayed open, each with an argument that no fix was possible. All three arguments assumed that the exchange stores nothing about a request.

## Design

A directory has a random session ID. A start opens a generation of it with `open_session`, and each message is sent behind a `session_request` whose reference holds the message type, the first request ID, a replace's OrderID and the ClOrdID.

- The outcomes of the operations follow that record, so each has an exact cause. Operation N of a message has the ID `first + N`, which is why a cancel with several targets uses several IDs.
- A request that the journal lacks is built from the reference and the opening, and then passes through the same transitions. Its reports therefore have the original's ExecIDs.
- Once the state has the batch of the opening, a request that is still pending can never take effect. The proven request count shows whether a gateway omitted a record.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Is a recorded request lacking? | It is if its ID is outside the range of the journal's last generation | "It is not pending". Another client's cancel answers a pending cancel before its record arrives, so an ordinary restart would have looked like a restore |
| Request IDs after a start | A random jump at the start, and again after the records | Continuing from the last record reuses the OrderIDs and ExecIDs of requests that another process rejected locally |
| Cancels on disconnect | No `session_request` | A guard doubles their quota, and fails after an eviction, when they are needed. A fenced process sends none once it has seen the fence. One that was paused can send them first, which can close a quote of its successor and causes no trade |
| The gateway denies the proof of the opening | The session opens as after a gap | Retrying, the first version. One lying gateway then stopped the bridge for good, which `TestOneGatewayCannotCauseAFalseRejection` showed |
| Fenced or evicted? | A later generation in the stream means fenced. Requests with `not_authorized` and no record mean evicted | The result code alone, which a recorded request also has if that is its first operation's |
| A journal that fails while running | The same path as a damaged one: fence, list, cancel, with a second client | Following the cancels in memory, as 0.5.0 did. That needed a timeout around every file operation |
| A rejected request that the copy lacks | Rejected with Symbol `[N/A]`. A quote's is not reported | The terms in the reference, which every order would pay for in its quota |
| ClOrdIDs of rebuilt quotes | The entry of a batch stores the symbols during a start | The catalog in the state machine would make a replay depend on the network |

## Costs

- After a gap, a start still [asks two gateways](bug-1520-fix-orders-stay-pending-after-a-gap.md) before it rejects a pending order.
- A bridge whose disk blocks fences the session, also if a successor has just started from a copy.
- A start needs a settled batch before it accepts an order, also a first start.
- The bridge uses about a tenth more CPU. `BenchmarkTraderRate/fix` at 5,000 orders/s for 15 s, alternating, with the cluster on the same 4 CPUs of an overloaded machine and without PGO, gave 0.51, 0.54 and 0.52 cores for 0.5.0, and 0.52, 0.58 and 0.62 now. The p99 was 538, 440 and 1,036 ms against 594, 467 and 437 ms, which is noise.
- The code did not shrink as estimated: `fix` grew by about 220 lines, and `fixsession` lost 140. A replay re-executes transitions, so adoption, claims and the barrier of 0.3.0 remain in `earlier_releases.go`.
  The search after a gap, the orders of 0.5.0 without a journal and the [speed work](interfaces-with-50-ms-batches.md#fix) then brought it to 5,070 lines, against 4,482 in 0.5.0. Each part of 100 lines or more serves a promise of the manual or a released format, so no deletion reaches the old size.

## Tests

`modelexchange` replaces the SDK and runs the real clearing code in virtual time. `TestModelRestoresEveryPrefixOfAJournal` starts a whole bridge from each prefix, in random order, while the envelopes of the previous one are in flight.
After each step it compares the bridge's orders with the exchange's at the same batch, and at the end it checks that no recorded request ran twice. It found one bug, [in the design of quotes](bug-604-mass-quote-keeps-quote-after-stall.md#fixed-by-reusing-the-order-id).
The seed fixes the messages and faults. Goroutine scheduling and request IDs vary between runs.

`promisecheck --fix` checks the same contract on real processes. It finds each order in the history by its own expiry, so it does not depend on the references.

The fixtures `directory-0.5.0-*.json.gz` were recorded with the code of 0.5.0, from random sessions against the clearing code, with starts from old copies. Their stored messages are the expected reports.
