# Bug 3206: a holder of `listing` could disable every proposal

**Found by** an independent tester of 0.6.0.

**Symptom.** It set the approvers' `quota_slots` to 1, after which each proposal, also that of its own removal, got `over_quota`. A `history_rate` of 1 refused proposals of four operations or more.

**Cause.** A proposal has at least two operations, and role holders had the limits of any trader.

**Fix.** Under rules 6, a holder of a role with a threshold above 1 has a quota that holds the largest envelope. The limit per batch ignores a holder's role operations,
and a proposal of one operation fits the envelope that each key has beyond the quota. [rules-6.md](rules-6.md) has the alternatives. A client can do nothing under rules 5.

**Cost.** No limit, throttle or withholding reduces such a holder below 3,072 slots, also for its orders. A suspension still stops those.

**Tests.** `TestApproverHasAQuotaForTheLargestProposal` and `TestLimitPerBatchSparesSafetyControls`.
