# Bug 418: a compact envelope's length shows its kinds of operation (open)

**Found by** reading the design.

**Symptom.** Under escrow, a compact envelope's length shows its numbers of orders and cancels before the cut, though no price, quantity or side.
A faulty leader with a gateway can also choose among its own orders shortly after the deadline.

**No fix has been tried.** Padding by the number of slots would give up what compact envelopes save.

**Expected to fail:** `TestCompactLengthHidesTheKindsOfOperation`. The leader's late choice has no test.
