# Bug 130: no root covered whether an order is withdrawn

**Found by** a review of the journal.

**Symptom.** A state with a wrong flag passed the check of a download, and then gave wrong depth.

**Cause.** The roots cleared every flag, because a ledger node does not learn the withdrawals of rules 2.

**Fix, in rules 4.** The roots cover the flag of each order that was opened under rules 3 or later, and after the last recovery. Both sides derive that batch from the amendments, since clients of 0.4.0 parse the signed header.

**At first it stayed open** for older orders. The results of rules 2 do not record a withdrawal, so a ledger node cannot compute their flags. A recovery's rebuilt state lacks the flags of the rebuilt batches, and closes those orders at once.

**Rejected.** Covering all orders some batches after the start of rules 3. Withdrawn orders close lowest ID first, so a trader can keep one from rules 2 pending for ever, and every ledger node would then fail its check.

**Check.** With a mass-close limit of 1, 25 random histories gave equal roots in the ledger and the exchange after every batch, with 20,820 flagged rows hashed.

**Tests.** `TestRootsCoverWhetherAnOrderIsWithdrawn` and `TestRootsOmitTheWithdrawalsOfOrdersBeforeARecovery`. Expected to fail: `TestRootsCoverWhetherAnOrderOfRules2IsWithdrawn`.

## Older orders

Rules 4 now start with a transition of 2,048 batches, and so does each recovery. In it, a batch first closes the withdrawn orders from before rules 3, which removes the objection above:
a trader has at most 2^24 of those, so all that were withdrawn under rules 2 are closed after 1,024 batches. A recovery's first batch closes or withdraws every order, with a record. After the transition, the roots cover every order.

**Cost.** During a transition, a network that has had rules 2 reads a trader's withdrawn orders once per batch (not measured). Their closing order changes in those batches.

**Check.** With a mass-close limit of 1 and a transition of 60 batches, 12 histories that kept withdrawing old and new orders gave equal roots after every batch.
The checker's model agreed with the exchange in 40 random histories, and disagreed without the new order.

**Tests.** `TestWithdrawnOrdersOfRules2CloseFirstUnderRules4` and `TestRootsCoverWhetherAnOrderOfRules2IsWithdrawnAfterTheTransition`.

## Why no fix is possible

Nodes of 0.4.0 must compute the same roots up to rules 3, so those cannot cover a flag. Nor can a root cover a flag that no result has given the ledger nodes, so some batches of rules 4 must pass before it covers the older orders.
Closing or listing them all in the first one would shorten that time, but give up the bound on a mass close, for a fault that ends by itself after seven minutes. The expected failure shows such a batch.
