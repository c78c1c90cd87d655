# Bug 1216: no reads while every matcher is stopped

- **Found by** an independent test of docs/api.md, which says that a gateway serves its last batch while settlement has stopped.
- **Cause.** A gateway with no link to a matcher closed every session, on the assumption that it was the one cut off. That also started the storm of bug 1220.
- **Fix.** The ledger tells the two cases apart. A gateway without matchers closes its sessions only while its watermark is above its last cut and has risen within five intervals, or 1 s.
  P4 holds as before: reads come from the ledger at a watermark that never decreases, and a client's `min_batch` still applies. A gateway that loses most replicas of a shard too closes its sessions, as it did.
- **Options.** Only deleting the rule leaves the clients of a gateway that is cut off from the matchers there until it is 20 batches behind.
  Closing whenever the watermark is above the cut stays closed for the whole outage if the matchers die between a batch's result and its cut notice.
- **Cost.** The clients of a gateway that is cut off leave at the next settlement, up to one interval later than before.
- **Limit.** A gateway that starts during the outage serves nothing. Every client needs a cut certificate in `Hello`, to bound the batch numbers that it accepts and to learn the reveal mode. Gateways store nothing, and the ledger has only result certificates.
- **Tests.** `TestGatewayServesItsLastBatchWhileEveryMatcherIsStopped`, `TestGatewayWithoutMatchersClosesSessionsOnlyWhileBatchesSettle`, and `TestReadsWorkWhileEveryMatcherIsStopped` on real processes.
