# Bug 418: a compact envelope's length shows its kinds of operation (fixed, but for the late choice)

**Found by** reading the design.

**Symptom.** Under escrow, a compact envelope's length shows its numbers of orders and cancels before the cut, though no price, quantity or side.
A faulty leader with a gateway can also choose among its own orders shortly after the deadline.

**Fix.** Both SDKs pad the packed body with zeros to 32 bytes for each slot of quota that it uses. Zeros were padding already, so nodes of 0.4.0 accept it, and the quota's use is the same.
That use stays visible, because gateways and matchers must charge it before the cut. It exceeds the size class only with replacements and other long kinds.

**Cost.** A slot takes 32 bytes, where an order took 24, a cancel 9 and an unused slot none. The changelog has the measurement.

**Tests.** `TestCompactLengthHidesTheKindsOfOperation`, `TestCompactPaddingUsesNoQuota`, and the vectors, which both SDKs must reproduce.

**The late choice is open.** The leader must be free to choose any five reports, since two matchers may never send one, and a chunk that reached only some matchers is what a slow link produces too.
Requiring more reports, or a chunk at every reporter, would let two faulty matchers stop or censor a cut.

## Why no fix is possible

The claim is that some late choice remains under any protocol, not that the present one is the shortest.

Take runs in which every node is correct, and every message between matchers takes d, a delay that the protocol tolerates. In run k, the first k matchers get a gateway's chunk just before their deadline, and the others never.
Run 7 must include the chunk (no censorship), and run 0 cannot. So for some k the runs k - 1 and k differ in their outcome, or in its probability, and only matcher k has different inputs in them.
If that matcher and the gateway are faulty, they can produce either run. With links that take e < d, the matcher can wait for d - e before it sends its first message after the deadline, and no correct node sees a difference.
The fault model allows any matcher to be the faulty one, and promises no lower bound on its links' delay. So it can choose up to d - e late, whatever the thresholds, rounds or leader.

An earlier version of this argument said that a cut needs the late report when two other matchers are silent. That takes three faults, and is not needed.

| Remedy | Why it leaves the choice |
|---|---|
| Another threshold, or another round of reports | It moves the deciding report, which is then later |
| A random choice of the reports, after they are signed | The faulty report still changes the probability, at no cost |
| A fee for a chunk that only some list | A slow link gives the same reports, and its traders would pay for the exchange's fault (P9) |

### A faulty leader's window

A faulty leader picks five reports at any time before its view ends. That is the same delay, measured by the protocol's own tolerance, and removing the leader does not remove it:

1. Voters cannot tell a leader that waits from a correct one whose reports and proposal are slow. So whatever delay they allow a correct leader, a faulty one with fast links has for its choice.
2. No constant can bound that allowance below the links' delay, or no proposal is accepted and settlement stops (P7). The view timeout is already `view_timeout_ms` plus three measured latencies, and a leader that uses over half of it is skipped for a while.
   A lower `view_timeout_ms` shortens the window, and the delay that correct leaders may have, by the same amount.
3. Two adjacent faulty leaders have one view each. A deterministic protocol without a leader also leaves one round per faulty matcher.
   The proof that consensus needs f + 1 rounds (Aguilera and Toueg, 1999) builds a run whose outcome is still open after f - 1 rounds, with one fault unused. The last faulty matcher then decides in round f or later, up to f · d - e after the deadline. That proof was not checked against its source.

If it holds, a deterministic protocol with f = 2 has a window of at least 2d - e. The present one has two views, each of which must cover a report and a proposal: at least 200 ms by default.
Another protocol might gain that constant factor, and a randomized one is only shown to keep d - e. None closes the window.

The choice reveals no other order. `TestOneLateReportCannotDecideWhetherAChunkIsIncluded` shows it for the present rule, and is expected to fail.
