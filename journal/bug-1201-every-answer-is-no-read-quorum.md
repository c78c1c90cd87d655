# Bug 1201: restored matchers forked although every ledger node had answered

**Found by** an independent attempt to break the fix of [bug 850](bug-850-replaced-process-as-a-witness.md).

**Symptom.** The matchers were restored, two ledger nodes lost their disks, and the process with the third one's previous key came back. The matchers signed second results for settled batches, which its running successor held.

**Cause.** The survey ended once every node that it knew had answered, even with an empty disk. A restored matcher need not know the amendment that has added a later key, so those answers cover nothing.
The extra wait for unheard keys applied only if a majority had answered with data.

**Fix.** The survey needs a [read quorum](ledger-voters.md) and has no other way to end. Without one the status names the emptied nodes and `kiwara accept-loss`.
No rule can do without the operator: the matchers get the same answers whether or not a successor exists that they cannot know.

**Twin (bug 1462).** Empty disks counted at a network's first start, which the survey inferred from the ledger's answers alone. Restored matchers with two emptied replicas and a silent third one therefore signed after 2 s.
The first fix also asked the matcher's own log for a settled batch. The simulator broke that with matchers that were restored to their first batches (seed 26 of `simulate seeds --voters`).
No inference can tell that state from a new network, so the exception is gone: `kiwara init` creates the first witnesses. An empty disk counts only with `trust_vote_log`, the operator's statement that a network restarts from its genesis.

**Tests.** `TestAnswersOfEveryKnownNodeAreNoReadQuorum`, and `TestRestoredMatchersDoNotForkPastTheSuccessorOfALedgerKey` on processes.
