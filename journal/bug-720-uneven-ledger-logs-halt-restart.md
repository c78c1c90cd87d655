# Bug 720: after a shard move, a restart of every node could halt the network

**Found by** an independent test of the core, with a full volume and with a kill during a slow write. The fix of [bug 107](bug-107-restored-matchers-fork.md) had caused it.

**Symptom.** Every node stopped while one log of each ledger node was a batch ahead of the other, and a removed node was stopped but not yet revoked. After the restart nothing settled, and further restarts did not help.

**Cause.** Three waits formed a cycle. A ledger node omits the shards of a log that is behind from its announcements. With a silent node, the matchers' survey needs a majority that announces each shard, and they sign nothing before it ends.
Only the matchers had the missing slices, and they serve a batch only with its certificate, which a restarted matcher has only after signing again.

**Fix.** During the survey, a matcher signs those of its results that the ledger has already certified: the latest certified header if it equals its own, and the earlier ones, to which that header commits. That cannot give a batch a second result.

**Rejected.** Counting a node as a witness for shards that it does not announce passes the reproduction, but the survey would still wait for an old placement whose takeover only those announcements prove.

**Cost.** None. **Test.** `TestMatchersCertifyTheLedgersResultsAgainDuringTheSurvey`. Both reproductions pass, the one with the full volume in 8 of 8 attempts.

**The fix brought bug 107 back,** as a rerun of that bug's reproductions showed. Restored matchers certified a lagging replica's results again, and sent those certificates. A node with a lost disk took f + 1 of them
for the network's latest, became a witness, and the matchers forked. During its survey, a matcher now sends only slices that a ledger node requests, and a ledger node does not count such an answer as a confirmation.
`TestSurveyingMatchersDoNotConfirmARebuiltNode` fails without that.
