# A read that joined two queries named a batch whose state it lacked

**Found by** an independent test of the bridges. `GET /v1/balances` showed a debit without the credit to a new account, and `GET /v1/markets/{symbol}` said `open` for the batch that halted the market.

**Cause.** The list of accounts and the catalog were read at an earlier batch than the balances and the market. The CLI shares both functions.

**Fix.** If the two batches differ, the accounts are read again, and the balances too if there is a new one. The catalog and the market are requested together until they name one batch.
Reading them in turn would never agree if a round trip exceeds the batch interval. A list of trades names the batch of its first page, not its last.

**Cost.** Usually nothing; one more query when a batch settles in between.

**Test.** `TestJoinedReadsHaveTheStateOfTheirBatch`.
