# Bug 923: can-stop ignored the gateways' links

**Found by** an independent test of the operator's tools.

**Symptom.** One ledger node accepted no connection. It dialed the matchers and its siblings, so it was ready and lacked only the gateways. `can-stop` approved the stop of a sibling, after which no gateway was ready.

**Cause.** `checkLinks` counted only the matchers' links.

**Fix.** It also refuses if a gateway reaches a majority of a shard's replicas only with the node. A gateway that is down reaches none, so it blocks nothing.

**Cost.** One gateway's broken link blocks the stop, even if another gateway would stay ready.

**Test.** `TestActionNeedsAQuorumOfOtherNodes`.
