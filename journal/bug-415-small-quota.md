# Bug 415: a small quota blocked key operations, and a replace ignored a lowered limit

**Found by** independent tests of clearing and of the clients.

**Symptom.** Under escrow, a trader with a quota of 2 could neither revoke a key nor object to a replacement, and the administrator could not restore its own quota. With three open orders and a limit of 1, a replace succeeded.

**Cause.** An escrowed key operation takes three slots. A replace skipped the check of `open_orders`, since it adds no order.

**Fix, in rules 4.** Each key's first envelope of a batch is admitted beyond the quota if it has one operation, as for bug 404. A replace is checked with its target closed.

**Rejected.** Refusing a limit below 3 misses the quotas that the genesis, the withholding rule and the history rule set.

**Cost.** A trader above a lowered `open_orders` must cancel down to it before it can replace.

**Tests.** `TestEveryQuotaAdmitsAKeyOperation`, which now checks the verdict instead of the quota, and `TestReplaceKeepsToALoweredLimit`.
