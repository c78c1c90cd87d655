# Bug 922: after a total loss, empty nodes settled from batch 1 again

**Found by** an independent test of the operator's tools.

**Symptom.** Every disk was lost, the archive was intact, and the nodes started once. They became ready, served the genesis balances, and overwrote the archived inputs.
`recover install` then appended the archive's batches to the logs of that second chain, and the recovered network lacked an archived transfer.

**Cause.** Three mistakes. A matcher asked only the ledger nodes whether the network had run. It replaced every archived segment that differed from its own.
`install` compared a log only with the plan's last and recomputed batches.

**Fix.**

- A starting matcher searches its stores for result certificates after its own log (`archive.Probe`), and its guard treats one like a ledger node's. The search is exponential and starts at the log's end, so it covers restored backups too.
  An empty matcher also checks the first snapshots' certificates, because release 0.4.0 archives no result certificates.
- No upload, from the logs or the spool, replaces a segment that ends with another block, or puts a finalization beside it. The spool keeps any valid certificate or snapshot.
- `install` compares the log with the archive at their last common batch, and with the `Previous` of each recomputed result and of the first batch that it appends.

**Rejected.** Keeping only a segment whose finalization is archived. Release 0.4.0 writes none, and its segments are the first that a second chain reaches.

**Cost.** Two or more reads of each store per start. A store that does not answer delays signing by 2 s, or by 10 s on an empty matcher.
A faulty matcher that uploads a segment with other blocks before any finalization of it is stored is no longer corrected automatically: the others keep their copies in the spool and report the conflict.

**Limits.** The start must not depend on a store, so a second chain is still possible if no store answers or five matchers have none. It then adds its objects under the names that are still free,
such as certificates beside segments of release 0.4.0 and everything after the archive's end. Ledger nodes do not search their stores, which was not tried; `TestEmptyLedgerNodesDoNotRestartAnArchivedNetwork` is expected to fail. Old matcher disks are not detected in an archive of release 0.4.0.

**Tests.** `TestEmptyMatchersDoNotRestartAnArchivedNetwork`, `TestSecondChainReplacesNoArchivedObject` and `TestInstallRefusesALogOfASecondChain`.
The tester's script waits for the empty nodes to become ready, so three adapted copies were run, and pass: two require that no batch settles, from empty disks and from backups of every node, and one hides the stores during the start and requires the refusal of `install`.

## No store answers

**Fix.** A search that ends with a failed read no longer counts as an answer. Unless the matcher or a ledger node has a result of the last minute, the matcher signs nothing until one store has answered, and asks again every second.

**Rejected.** Waiting at every start: three matchers that restart during an outage of the stores would stop trading. Waiting for every store: one dead store would block each start after an outage.

**Cost.** A network's first start, and a start after more than a minute without a batch, need one store.

**Still open.** Backups that are less than a minute old look like a restart. A store that answers may show nothing: it is empty or lags, its inputs are of release 0.4.0, or its signatures are by unknown keys.
The expected failures are in `TestOldDisksDoNotRestartAnArchivedNetwork` and `TestProbeFindsBatchesAfterFiveReplacedKeys`.

**Tests.** `TestEmptyMatchersWaitForAStore` and `TestMatchersWithOldBatchesWaitForOneStore`. `TestRestartWithinAMinuteNeedsNoStore` and `TestEmptyMatcherOfARunningNetworkNeedsNoStore` bound the cost.

## Empty disks without an archive

**Cause.** Every fix above looked for evidence that the network had run, and the default settings keep none outside the nodes. The root was in consensus: an empty vote log became trusted if the voter was still in view 1.

**Fix.** An empty log is untrusted in every view, so the claim that a key has never voted comes only from `kiwara init`, `kiwara recover install` or `trust_vote_log`. A matcher that abstains and knows no finalized block signs no report either.
The state `logUnknown` and its two transitions are gone. The first start already had those logs, so no documented procedure changes, except that a test network needs `trust_vote_log` to restart from its genesis.

**Tests.** `TestEmptyLogCastsNoVoteInTheFirstView` and `TestNetworkWithEmptyDisksAndNoArchiveSignsNothing` fail without the fix. `TestFirstStartNeedsOnlyAQuorumOfVoteLogs` bounds its cost.
The second replaces `TestEmptyLedgerNodesDoNotRestartAnArchivedNetwork`, whose harness now creates the initial logs, and is stricter, because no node has a store.

## Why backups of every node are inherent

Take run A, in which every node stops at time t and starts again at t', and run B, in which the nodes run on after t, and are restored at t' from copies taken at t. From t' on, each node has the same disk, clock and messages in both runs,
unless a store or a client tells it otherwise. A must resume, so B does too, and settles its batch numbers again. The same holds for t = 0, with copies of the directories that `kiwara init` created.
A store that answers with a later certificate separates the runs, which is all that the search above can add. Its rule of one minute therefore stays: it chooses between waiting for a silent store and trading, and no longer decides anything about empty disks.

A client that has seen a later batch can tell the runs apart, and [stops](seen-cut.md).

## A restarted REST bridge

**Found by** an independent tester of 0.6.0. After a restore of every node, a restarted bridge omitted a transfer that it had reported, and a resumed stream skipped a new one, both with status 200.

**Fix.** The bridge stores its seen cut in the user's cache directory before each write of a reply, at most once per batch, and dials with it. On a test network it warns and continues, as the command line does.

**Rejected.** The batch's time in the event ID: it protects no read and no `after_batch`, and programs parse the ID as a number. A required state directory: commands of 0.6.0 would fail.

**Cost.** One unsynced write of 42 bytes per batch with a reply. A bridge on another machine, in a new container without that directory, or with another path of the network file, starts without a cut.

**Tests.** `TestClientsStopOnANetworkThatIsRestoredFromBackups` now restarts a killed REST bridge too. `TestEachWriteOfAReplyFollowsThatOfItsCut` checks the order.

## Recent backups and silent stores

**Cause.** A batch of the last minute replaced a store's answer, although a recent backup has one too.

**Fix.** It does so only once f + 1 other matchers have sent a report. A matcher reports only after its own check, and if three are running, too few were restored to form a quorum. No message changed.

**Rejected.** Reports alone, whatever the batch's age: three restored matchers without stores would then vouch for old backups, which 0.6.0 refused. Running ledger nodes as vouchers: their announcements do not say how long they have run.

**Cost.** If five matchers restart at once, trading resumes only when a store answers, however short the outage.

**Tests.** `TestRestartNeedsAStoreUnlessACorrectMatcherIsRunning` replaces `TestRestartWithinAMinuteNeedsNoStore`, which required the bug. The recent backups of `TestOldDisksDoNotRestartAnArchivedNetwork` are no longer an expected failure.

## Backups that are file copies

The argument above needs equal disks. A copy of the files has other birth times, so [nodes detect it](bug-3018-restored-replica-passes-for-a-witness.md).
