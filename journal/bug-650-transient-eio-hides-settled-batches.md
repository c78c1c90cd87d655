# Bug 650: a transient read error hid settled batches

**Found by** an independent attempt to break the fixes of bugs 618 and 619. Three replicas started while their logs gave EIO for 3 s. Batch 186 had settled, and the network stayed at 160 for good. With a shorter tail, a restarted gateway served balances of batch 80 after batch 91 had been read.

**Cause.** The log looked empty, so the node installed a snapshot and started a volume at batch 161. The store took the last volume for the end of the history, although the first held later batches. A gateway accepted a watermark up to twice `max_unsettled_batches` behind a cut, which proves more.

**Fix.** `history.Open` copies to a volume the later batches of the earlier ones, and a failed read falls back to them. That also recovers directories that are already in this state. A started gateway verifies the cut notices that it has received before it serves, and is unavailable while its watermark is below the batch that the latest cut proves settled. Once the watermark has passed the cuts from before its start, the earlier, wider limit applies.

**Twins.** Index files of refetched batches pointed past the unread segments, and pruning could delete those. An `N.rescan` file now makes the next start read from the same block, and stops pruning, until a start has no read error or the node has every certified batch. Unreadable `progress` and `retirement` records are retained and merged, an unreadable record of a store's identity makes the store unavailable, and `handed-over` counts by its name.

**Wrong guess.** That the first cut notice is a recent one. Matchers send the retained ones oldest first.

**Rejected.** Refusing the snapshot after a read error: a node with a bad sector needs it, and existing directories would stay broken. Deleting the later volume: it may be the unreadable one.

**Cost.** The overlap is stored twice until it is pruned. A start after a read error reads and indexes that part of the log again. A permanently unreadable identity record needs an operator.

**Not covered.** Index files that an earlier release wrote over unread segments are not detected; deleting `*.index` on the stopped node rebuilds them.

**Test.** `TestLaterVolumesHideNoBatchOfALogThatWasUnreadable` and the others in `history/overlap_test.go`, `TestRestartedGatewayServesNoBatchBeforeOneThatACutProvesSettled`, `TestUnreadableProgressIsNotOverwritten`, `TestUnreadableRecordOfAStoreIsNotReplaced`, `TestUnreadableMarkerOfAHandoverStillCounts`.

## The rest: a gateway that starts before a cut proves the replicas stale

**Symptom.** While the replicas could not read the ends of their logs, a restarted gateway served their older batch, for up to `max_unsettled_batches` cuts.

**Cause.** The gateway cannot know more than the replicas announce. The replicas did know that their logs had read errors, and announced the readable end as their progress.

**Fix.** A ledger node that opens a log with read errors announces nothing until it has caught up with a batch that f + 1 matchers or a majority of each placement without itself confirm. It still serves the batches that it can read, so two damaged replicas can repair each other. No message changes, so gateways of 0.4.0 are protected too. [Bug 710](bug-710-witness-with-read-errors.md) is the same mistake towards matchers, and has the cost.

**Test.** `TestRestartedGatewayGetsNoBatchFromReplicasThatCannotReadTheEndsOfTheirLogs` uses real logs. It replaces the expected failure, which rewrote the announcements in transit and so bypassed the node that has the information.
