# Clients detect a restore of every node

## The problem

Nodes that are all restored from backups [cannot tell that from a restart](bug-922-total-loss-restarts-from-genesis.md#why-backups-of-every-node-are-inherent), and settle the later batch numbers again.
A client resumed after its cursor, waited until the new chain had passed it, and continued with fills and balances of another history. The command line even took the signs of it for a new test network, and forgot its batch.

## The decision

A batch's time is certified in its cut and in its result, and never decreases. A batch that is cut again has the later wall clock. So one certified batch and time, the *seen cut*, identify a chain up to that batch, and two certificates contradict them:

| The new chain is | Evidence | Who finds it |
|---|---|---|
| Before the seen batch | An earlier cut with a later time | The client, in any `Hello`, probe or acknowledgment |
| At or after it | The result of that batch with another time | The gateway, which gets the seen cut in the first probe, and sends that certificate with its error |

Only a verified certificate stops a client, so a faulty gateway can hide a restore, as it can hide any record, but cannot invent one.

| Option | Outcome |
|---|---|
| The client queries the batch, and holds its streams and replies meanwhile | Rejected. Both SDKs would need that gate and its retries, and every failover another round trip |
| The batch in the connection's URL, and its certificate in `Hello` | Rejected. A gateway that has not settled the batch yet could only refuse, and lagging by a batch is normal |
| `FindBatch` of the seen time | Rejected. It needs no new field, but its answer is uncertified, and costs a search of the ledger per connection |
| Compare result digests | Rejected. A trading client verifies cuts and no results, and the time is in both |
| Keep only a settled batch | Rejected. It needs a queue of verified cuts. A cut that is made again has voided its acknowledgments, which is worth a stop too |
| The gateway compares, and suspends the session as for an authentication | Chosen |

**Wrong guess.** That the seen cut can simply be the latest verified header. The new chain's `Hello` would replace it before the comparison, and a broken connection would then lose the evidence. It advances only with a batch from a stream or a query, which follow the comparison.

## Costs and limits

- A connection's first probe has about 15 more bytes, and its later messages wait for two events of the gateway's loops. The last 1,024 published times are cached. An older batch costs one ledger read, within the client's budget.
- If that read does not succeed within 1 s, as for a pruned batch while the stores are down, the session proceeds and the read is repeated. Blocking would let a store's outage stop the trading of every returning client.
- A restore is missed if the backups hold the seen cut itself. The client has then seen at most the few results that were open at that moment.
- The REST bridge stored nothing at first, and so [missed a restore](bug-922-total-loss-restarts-from-genesis.md#a-restarted-rest-bridge) across its own restart.

## Tests

`TestClientsStopOnANetworkThatIsRestoredFromBackups` restores a cluster of processes under a running client, a new one with a stored cut, the FIX bridge and the command line.
`seen_cut_test.go` in `clientcore` and `gateway`, the tests of `gateway/continuity`, and `seen-cut.test.ts` cover the forged certificates, the lagging gateway and the unreadable batch.
