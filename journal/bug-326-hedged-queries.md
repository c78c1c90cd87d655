# Bug 326: hedged queries exceeded a gateway's limit

An independent test sent 100 concurrent REST reads through two gateways, and about 60% got 503.

The Go client freed a query's slot at the first reply, while the other gateway still counted its copy. A cancelled query had the same effect.
Each connection now counts its unanswered queries. A query waits for a slot at the primary, and is not hedged to a standby without one.
The TypeScript SDK has no slots, and passes the gateway's refusal on.

Test: `TestQueryThatTheStandbyAnsweredKeepsItsSlotAtThePrimary`.
