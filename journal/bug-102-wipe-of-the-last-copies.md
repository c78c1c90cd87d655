# Bug 102: `can-stop --wipe` approved deleting the last copies

**Found by** an independent test of the operator's tools.

**Symptom.** With the old hosts and the matchers stopped, three stale new hosts were ready, and the wipes of all three old hosts were approved. Batches 27 to 87 were lost.

**Cause.** One sibling's certificate, however long ago, made a node current. `can-stop` compared the others with the wiped node's batch, which was 0 if that node was silent.

**Fix.** Certificates count for 5 s and 4 intervals, per peer. Siblings make a node current only if the silent hosts of each shard, in all placements, are fewer than a majority of replicas.
`can-stop --wipe` requires the highest batch that any target reports, for matchers too. If the ledger node does not report the shard, f + 1 matchers must confirm that batch, directly or through a ledger node.
That also covers a wiped replica that has refilled from a lagging one, which the siblings' rule cannot see.

**Cost.** Once a shard has two stopped, unrevoked former hosts, its replicas are ready only with f + 1 matchers. A silent ledger node cannot be wiped while the matchers are down.
A node polls for certificates when fewer than f + 1 matchers have sent one within half the timeout. A sibling of 0.4.0 reports no held batch, so its `missing_count` is still taken on trust.

**Tests.** `TestStaleNewHostsDoNotConfirmEachOther` in `internal/ledger`, and `TestWipeNeedsTheHighestBatchThatAnyNodeKnows` in `internal/operator/maintenance`. The reproduction on real processes now gets a refusal.
`TestRemovedLedgerNodeWithoutAStatusNeedsCompleteSuccessors` expected an approval without any confirmation, so its statuses now have one.
