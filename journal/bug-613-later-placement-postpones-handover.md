# Bug 613: a later placement amendment postponed a handover

**Found by** an independent test of the operator's tools. After a move for batch 80, an amendment that named a site for batch 900,000 kept the removed node from being released.

**Cause.** The handover waited for the first batch of the latest placement, whatever that one changed.

**Fix.** The repair of the handover had already made each shard wait only for the last amendment that changes its hosts (`findMoveBatch`). The case that showed the bug then passed, so nothing more was changed.

**Test.** `TestPendingRevocationDoesNotPostponeAHandover` in `internal/ledger`.
