# Bug 3106: a resent market order without Symbol panicked the FIX bridge

- **Found by** an independent tester of 0.6.0.
- **Symptom.** After a sequence reset, a NewOrderSingle with PossResend, OrdType 1, the ClOrdID of an earlier market order and no Symbol ended the bridge with a nil pointer dereference. Its orders stayed open.
- **Cause.** A rejected message is compared with the earlier request of its ClOrdID, so that comparison sees invalid messages. `comparePricedTerms` parsed the quantity with an absent instrument.
- **Fix.** Without an instrument the terms differ, as they do for a limit order.
- **Rejected.** Recovering from a panic in the session would continue with a state that an entry may have changed in part.
- **Cost.** None.
- **Tests.** `TestResentMarketOrderWithoutASymbolIsRejected`. `FuzzDamagedRequests` sends a whole bridge requests of every type with missing, wrong and resend fields and three reused IDs, between settlements and sequence resets. Its eight seeds found this panic, and 55 s of fuzzing (516 runs of 400 steps) found no other.
