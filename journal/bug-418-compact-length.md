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

Take any rule that decides a cut from the matchers' reports. It must include a chunk that all seven have in time (no censorship), and omit one that none has (no late order).
Give the chunk to one matcher after another: at some step the decision changes, so there one matcher's report alone decides. Nothing distinguishes the matchers, so the faulty one can hold that position,
and its gateway can arrange the others' receipts. It chooses what to report when it sends the report. A rule could only reject a report for being late, but a correct matcher's report can be as late
(partial synchrony), and with two others silent the cut needs it. A faulty leader needs even less, since it picks five of the reports.

| Remedy | Why it leaves the choice |
|---|---|
| Another threshold, or another round of reports | It moves the deciding report, which is then later |
| A random choice of the reports, after they are signed | The faulty report still changes the probability, at no cost |
| A fee for a chunk that only some list | A slow link gives the same reports, and its traders would pay for the exchange's fault (P9) |

So the choice can be shortened, but not removed. It reveals no other order. `TestOneLateReportCannotDecideWhetherAChunkIsIncluded` shows it for the present rule, and is expected to fail.
