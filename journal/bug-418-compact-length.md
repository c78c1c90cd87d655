# Bug 418: a compact envelope's length shows its kinds of operation (fixed, but for the late choice)

**Found by** reading the design.

**Symptom.** Under escrow, a compact envelope's length shows its numbers of orders and cancels before the cut, though no price, quantity or side.
A faulty leader with a gateway can also choose among its own orders shortly after the deadline.

**Fix.** Both SDKs pad the packed body with zeros to 32 bytes for each slot of quota that it uses. Zeros were padding already, so nodes of 0.4.0 accept it, and the quota's use is the same.
That use stays visible, because gateways and matchers must charge it before the cut. It exceeds the size class only with replacements and other long kinds.

**Cost.** A slot takes 32 bytes, where an order took 24, a cancel 9 and an unused slot none. The changelog has the measurement.

**Tests.** `TestCompactLengthHidesTheKindsOfOperation`, `TestCompactPaddingUsesNoQuota`, and the vectors, which both SDKs must reproduce.

**The late choice is open,** with no test. The leader must be free to choose any five reports, since two matchers may never send one, and a chunk that reached only some matchers is what a slow link produces too.
Requiring more reports, or a chunk at every reporter, would let two faulty matchers stop or censor a cut. No attempt was made.
