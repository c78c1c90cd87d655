# Bug 130: no root covers whether an order is withdrawn

**Found by** a review of the journal.

**Open.** A state with a wrong flag passes the check of a download. A fix changes the certified roots, so it needs new rules, and a ledger node does not know the withdrawals from rules 2.

**Test.** Expected to fail: `TestRootsCoverWhetherAnOrderIsWithdrawn`.
