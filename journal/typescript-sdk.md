# The TypeScript SDK within 10 ms of the Go SDK

## Problem

Five signature verifications lie between the acknowledgment and the reveal, and a batch closes early only when everyone has revealed. The
TypeScript SDK may add at most 10 ms at p99.

## Options

Verifying one acknowledgment message (three envelopes) in Node.js 20, 100 times, 20 ms apart, on a loaded machine:

| Verifier | First call | Median | p95 |
|---|---|---|---|
| `@noble/curves` (JavaScript, ZIP-215), after a key import by Web Crypto | 33.8 ms | 12.3 ms | 16.5 ms |
| Web Crypto | 5.3 ms | 2.1 ms | 3.5 ms |

JavaScript alone exceeds the budget. Web Crypto alone is wrong: it rejects some signatures that ZIP-215 accepts, so a lying matcher could put one in a
certificate that the other matchers accept and browsers refuse. The SDK tries Web Crypto and falls back to JavaScript on a rejection or when Web Crypto
has no Ed25519. Sealing stays in JavaScript (1.8 ms), which keeps it synchronous and the nonces in order.

## Result

`go test ./client -run '^$' -bench OrderLatency -benchtime 1x`: 600 orders, 37 ms apart, from the intended send time to settlement, in alternating runs.

| Machine | Go p99 (ms) | TypeScript p99 (ms) |
|---|---|---|
| Idle 32-core AMD EPYC, Node.js | 213.7, 214.2, 214.6 | 218.9, 219.4, 219.3 |
| Shared, load average 24 to 29, Node.js | 215.6, 242.0, 245.7 | 220.7, 273.5, 230.7 |
| Shared, Chromium against the demo, 400 orders, a one-off script | 219.1, 214.4 | 219.7, 220.4 |

On the idle machine TypeScript adds 5 ms at p99 and 7 ms at the median. On the shared machine the noise is larger than the difference.
