# Bug 130: no root covered whether an order is withdrawn

**Found by** a review of the journal.

**Symptom.** A state with a wrong flag passed the check of a download, and then gave wrong depth.

**Cause.** The roots cleared every flag, because a ledger node does not learn the withdrawals of rules 2.

**Fix, in rules 4.** The roots cover the flag of each order that was opened under rules 3 or later, and after the last recovery. Both sides derive that batch from the amendments, since clients of 0.4.0 parse the signed header.

**Still open** for older orders. The results of rules 2 do not record a withdrawal, so a ledger node cannot compute their flags. A recovery's rebuilt state lacks the flags of the rebuilt batches, and closes those orders at once.

**Rejected.** Covering all orders some batches after the start of rules 3. Withdrawn orders close lowest ID first, so a trader can keep one from rules 2 pending for ever, and every ledger node would then fail its check.

**Check.** With a mass-close limit of 1, 25 random histories gave equal roots in the ledger and the exchange after every batch, with 20,820 flagged rows hashed.

**Tests.** `TestRootsCoverWhetherAnOrderIsWithdrawn` and `TestRootsOmitTheWithdrawalsOfOrdersBeforeARecovery`. Expected to fail: `TestRootsCoverWhetherAnOrderOfRules2IsWithdrawn`.
