# Bug 725: a restart of every node just after a ledger key's replacement halted the network

**Found by** an independent test of the core, with one other replica down.

**Cause.** The matchers refused the previous key from their stored progress. The live sibling accepted the new key only after matchers had sent it certificates, and they sent none before their survey had a second witness.

**Fix.** Those of [bug 720](bug-720-uneven-ledger-logs-halt-restart.md) and [bug 722](bug-722-ledger-key-rotation-halts.md) each remove one of these waits, and their tests guard it.
The reproduction passes with a restart 3, 7 and 10 batches after the effective batch, and fails without them.

Surveying matchers have since stopped confirming a ledger node, and the reproduction then halted in one of two runs. So a ledger node that its siblings confirm, and that is connected to a quorum of matchers,
now accepts a new key without the matchers' certificates. A revocation still needs them. `TestLedgerNodeAcceptsANewKeyDuringTheMatchersSurvey` shows it.

**Two leads from the same test.** A replaced process also exits after 2 s of a partition, which it cannot tell from a finished handover; its message now says to keep the data.
By reading, a replaced matcher can exit while the batch before its effective one is unsettled, and a restart with two others down would then wait for one of the three. It now runs until that batch has settled (`TestReplacedMatcherRunsUntilItsLastBatchHasSettled`). The halt was not reproduced on processes.
