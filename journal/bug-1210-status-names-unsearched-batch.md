# Bug 1210: an order's status named a batch that had not been searched

- **Symptom.** `order status` denied an order as of a batch after the one that opened and closed it.
- **Cause.** A long search takes several requests. Each reply names the gateway's latest batch, but a continuation reads only the open orders at that batch and the history before `next_batch`. Both SDKs returned the last reply's batch. The same held for a result other than "unknown": an older order's end, named as current although the ID had been used again.
- **Fix.** Both SDKs report the first reply's batch, unless a continuation finds the order open, which is true of its own batch.
- **Rejected.** Searching the batches in between, which need not end on a slow ledger. Letting the gateway name the lower batch: clients take that for a stale read.
- **Other continued reads.** The pagers of traders, open orders, depth and the catalog pass the first page's batch. History, statements and fills fix their last batch before the second page. A list of trades names its first page's batch. None needed a change.
- **Tests.** `TestContinuedSearchNamesTheBatchThatItHasSearchedFrom` and `order-status.test.ts`.
