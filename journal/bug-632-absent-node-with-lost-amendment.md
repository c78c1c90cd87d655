# Bug 632: a node with a lost amendment never learned of the recovery

**Found by** an independent test of the recovery fixes. A ledger node that was off during a recovery, and held a live amendment that it lost, was ready, lacked 456 batches and listed a void fill.

**Cause.** The recovery takes the lost amendment's sequence number, and the relay skipped a known number without comparing the content. By reading, a node with two lost amendments could also make its peers adopt the second.

**Fix.** The relay compares. Once f + 1 matchers have sent one recovery in place of a held amendment, it stores the valid amendments and exits; the next start discards the void batches. One sender does not suffice, because an abandoned plan has valid signatures too. A new peer is sent every recovery, whatever its count. After a recovery, a new amendment needs f + 1 matchers to send it.

**Cost.** That node exits once. A ledger node whose shards a lost amendment has changed must be emptied, because its logs follow that placement. After a recovery, a node needs links to f + 1 matchers to adopt an amendment.

**Tests.** `TestRecoveryReplacesTheAmendmentsThatItHasLost` and `TestLedgerNodeWhoseMoveARecoveryHasLostMustBeEmptied` in `internal/node/governance`.
