# Bug 740: a ledger node kept a replaced plan's placeholders for settled batches

**Found by** an independent test of the operator's tools. A ledger node with a first plan started after the network had resumed under a second. It exited once, became ready, and served balances and statements without a confirmed transfer.

**Cause.** The relay replaced the held recovery like any lost amendment. The log kept the first plan's placeholders, and no replay verifies a stored certificate.

**Fix.** A ledger node whose voided amendments include a recovery stores nothing, and exits at each start until its directory is emptied. The twin, by reading: with the second plan in `amendment_files`, the node only warned that it skipped its stored amendments. It now does not start.

**Cost.** That node fetches its history again, even if both plans restore the same batch. The check rests on `governance/amendments`, so it misses a node that has also lost that file.

**Test.** `TestLedgerNodeWithAReplacedPlanMustBeEmptied` in `internal/node/governance`. The original case waits for the node to become ready, so it was rerun with the directory emptied as the error says.

**Without the amendments file.** The log of a plan that never ran ends with its placeholders. At its start, a ledger node now discards final placeholders that none of its amendments has, and the snapshots among them.
That loses nothing: if the plan did run, the node adopts it from the matchers and fetches them again. A log that has read errors or cannot be truncated there stays unchanged, and the node names `amendment_files` and exits.
`TestLedgerNodeThatHasLostAnAbandonedPlansAmendmentDiscardsItsPlaceholders` in `internal/operator/recover` shows it, with and without a second plan.

Release 0.4.0 can also have stored later results after those placeholders. So each start checks that the batches before and after every recovery are no placeholders, and a node that learns of a recovery within its log exits once for that check.
That costs one restart after the loss of the amendments file of a recovered network. `TestLedgerNodeThatRanPastAReplacedPlanAndLostItsAmendmentsMustBeEmptied` shows it.
