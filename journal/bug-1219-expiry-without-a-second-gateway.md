# Bug 1219: an expiry waits five minutes for a dead gateway

- **Found by** an independent test. With one of two gateways dead, an expired envelope stayed pending for five minutes, and then became `unknown`.
- **Cause.** A gateway can forward an escrowed envelope and hide its outcome, so `expired` needs a second witness, and only another gateway could be one.
- **Fix.** A ledger node signs the list of a trader's outcomes on its shards in a range of batches, and any gateway relays it. If no second gateway can be asked after 2 s, lists for every shard that lack the nonce are the second denial.
  That trusts nobody new: a second gateway only repeats what one replica has told it.
- **Options.** Trusting the only reachable gateway lets it have an executed order reported as expired, which the trader then sends again. Giving up sooner only turns more expiries into `unknown`, as during a gateway's restart.
  A certified absence needs a new format of slices ([bug 310](bug-310-one-gateway.md)).
- **Two traps.** A node's index shows no record for a shard that it has handed over, and the gateway chooses whom to ask. So the node reads every batch, and fails if one lacks a slice.
  A gateway could leave the query unanswered to keep the client from a second gateway that has returned. The client drops it then.
- **Cost and limit.** Whole batches are expensive to read, so each gateway gives these lists 0.4 of a core, and refuses the rest. After a large overload with a dead gateway, expiries still wait, and so they do if a few traders use up that budget.
  A nonce that is listed, but whose outcome the gateway does not show, also waits for a second gateway.
- **Tests.** `TestEnvelopeExpiresWhileOneOfTwoGatewaysIsDead` in the simulator, `TestLedgerNodesReplaceADeadSecondGatewayAsWitness`, `TestOutcomeListsMustCoverEveryShardWithCurrentLedgerKeys`, and "the ledger nodes confirm an expiry" in the TypeScript SDK.
  In the FIX bridge, `TestOrderIsPendingUntilASecondGatewayConfirmsItsExpiry` and `TestOrderIsPendingUntilTheLedgerNodesConfirmItsExpiry` withhold both second witnesses, and then release one.

## The hidden reason

`no gateway is ready` named only the last connection error, so a dead gateway's could hide another's reason. Both SDKs now name the last error of each gateway. `TestDialErrorHasTheReasonOfEachGateway` and its TypeScript twin check that.
