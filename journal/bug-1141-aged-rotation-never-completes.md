# Bug 1141: a ledger node never fills a gap while previous processes have its links

- **Found by** an independent attempt to break the fix of bug 1001, of which it is the rest. It is open, and no fix was attempted.
- **Symptom.** In a rotation of three keys on an aged network, the last new process never became ready, and two previous processes never exited. Trading continued, and stopping those ended it.
  Since the fix of [bug 1140](bug-1140-previous-processes-declare-batches-lost.md), its reproduction ends the same way.
- **Cause.** The node installs a successor's snapshot during a probe, and then follows the matchers. An advancing node never probes, and an unready one retires no key, so it asks only the previous processes, which lack the gap.
- **Test.** `TestAdvancingLedgerNodeFetchesALaterGapFromTheSuccessor` is expected to fail.

## Fixed by certified voters

Each key has [its own links](ledger-voters.md), so a node can ask previous processes and successors alike. That test and the probes are deleted.
`TestLedgerKeysKeepTheirLinksToEachOtherAndNoTimeoutEndsTheirProcesses` checks the links, and `TestThreeLedgerKeysRotateWhileTheHistoryStaysReadable` the whole rotation, on processes.
