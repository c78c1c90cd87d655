# Bug 1095: rejected envelopes used up the bytes for failovers

**Found by** an independent test of the fix of [bug 403](bug-403-unmatched-reveals.md).

**Symptom.** With trader reveals, 72 traders sent 512 cancel-only envelopes of 1,024 slots to one gateway. All were `expiry_too_far`, and cost nothing.
Another trader's reveal of 1,024 orders through that gateway was dropped, and it paid fees.

**Cause.** The gateway subtracted the credit of all its envelopes in the cut from the bytes for other gateways' traders, whatever their verdicts.

**Fix.** It subtracts only the commitments that the batch admitted, each once. No other reveal can use the reservation. The sum is computed off the event loop.

**Left.** 96 traders did the same with admitted envelopes, which is part of bug 403.

**Tests.** `TestRejectedEnvelopesTakeNoAllowanceFromAFailover` fails without the fix. On real processes, the case failed before the fix and passed with it, in one run each.
