# The same failover traces for both SDKs

## Problem

The TypeScript SDK repeats Go's failover logic, but the two shared only byte-level vectors. Go's failover tests run in virtual time.
TypeScript's use real processes and timers, so they check the result and not the steps.

## Options

Only the last one was built.

| Option | Defect |
|---|---|
| Replay Go's recorded frames to TypeScript | Nonces, request IDs and probe times differ, so every reply would have to be rewritten |
| A trace that scripts each reply | The SDKs probe at different times, so one script cannot answer both |
| A Go model that serves TypeScript over a socket | Real I/O needs a protocol for quiescence, or real time |
| Gateway states as inputs, a small model in each language, outputs with ranges of times (chosen) | The model exists twice. A difference between the models fails a trace too |

`internal/trader/clientcore/testdata/failover_traces.txt` has 19 traces and specifies the model. Probes are not outputs. The traces use trader reveals, so subkeys and
the confirmation of an expiry by a second gateway are not covered. The TypeScript runner drives the public `Client`. It replaces the timers, `Math.random` and WebCrypto's
asynchronous verification, and loads `socket.browser.ts` so that it can replace the WebSocket. No product code changed for the tests.

The expected outputs were recorded from both SDKs and then read against the design. Each range spans the two times, rounded outwards to 10 ms.

## Differences

| Bug | TypeScript's behaviour | Fix | Trace |
|---|---|---|---|
| 2200 | A primary that was replaced after a stall did not count as failed. So it was dialled as the next standby, and the client had none for 10 s more | `replaceStalledPrimary` records the failure | a gateway that has stalled is dialled last |
| 2201 | A failover resent an envelope whose expiry batch had been cut, which no batch can admit | `#sendNextStep` checks the expiry, as Go's `needsVerdict` does | dials back off in an outage, … |

Two differences remain, within the ranges. Go checks for silence every 400 ms and TypeScript every 500 ms, and TypeScript probes an idle primary after 1 s instead of 3 s.
The first attempt to return to the home site is immediate in Go, and at the next period in TypeScript.

A wrong guess: an envelope expired 2 s later in TypeScript, which looked like a third bug. Its idle probes had only given it a more recent cut to count from.

## Mutations

The number of traces that fail:

| Mutation | Go | TypeScript |
|---|---|---|
| A link's failure is not recorded | 7 | 6 |
| The hedge delay is 600 ms | 1 | 1 |
| The answer margin is 80 ms | 5 | 6 |
| Four cuts must pass a dropped envelope | 2 | 2 |
| No return to a preferred standby | 2 | 2 |
| An eviction's retry delay is ignored | 1 | 1 |
| The urgent dial backoff reaches 1 s | 1 | 1 |
| The lag timeout is 24 batches | 2 | 2 |
| UNAVAILABLE causes no failover | 1 | 1 |
| An expired envelope is resent | 2 | 2 |
| A reveal is not resent | 3 | 3 |
| The home site is not tried | 1 | 1 |
