# After a restart, a wrong OrderID overrode a known ClOrdID

**Found by** an independent test of the fix of bug 737, which caused it. Another client placed an order during an ordinary restart. Later, a cancel that named the filled order A with the OrderID of B closed B,
and a status request for A with an unknown OrderID reported A as Rejected.

**Cause.** Once the directory might lack orders, `findNamedChain` ignored the ClOrdID of every closed order, because a lacking order might have reused it.

**Fix.** An OrderID overrides the ClOrdID of a closed order only if that ClOrdID is from before the start, and the OrderID names an open order that was adopted or is unclaimed.
With an unknown ClOrdID, it names no ordinary order from after the start. Every other mismatch is rejected.

**Cost.** Where both conditions hold, a wrong OrderID equals a reused ClOrdID byte for byte, and the bridge follows the OrderID. Rejecting that request would report a live order of a correct engine as closed.

**Test.** `TestWrongOrderIDDoesNotOverrideAKnownClOrdID`.

A claim also searched every unclaimed order, so 50,000 claims took 17.9 s in that test. They are now indexed by OrderID, and take 3.7 s.
