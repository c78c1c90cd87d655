# Bug 405: a copied envelope charged its trader, or overtook its predecessor

**Found by** an independent test of agreement with faulty matchers and gateways.

**Symptom.** A faulty leader with a gateway's key copied another gateway's envelope into the batch before the original's. With trader reveals, 8 of 8 such proposals made an honest order `unrevealed`, at 28 units of fees.
With escrow, 4 of 4 made a cancel overtake its order, which stayed open.

**Cause.** Nothing that the trader signed named a gateway, so a copy could not be told from a failover. The copier then counted as the carrier, whose wrong opening ends the window and is the evidence for a fee.

**Fix.** From rules 4 an envelope can be bound: a flag in its ID says that the signature covers the ID and one gateway's index. In another gateway's chunk it has a bad signature, which leaves no trace.
That holds for every timing and any choice of reports. The ID names no gateway, so a failover signs again and keeps its verdict, its handle and its reveal. Both SDKs bind every envelope once a certified cut has rules 4.
Before that, gateways refuse bound envelopes and matchers list no chunk with one, as with compact envelopes before rules 3. Clearing is that of rules 3.

**What remains.** An unbound envelope is still admitted from any gateway, because clients of 0.4.0 must keep working. Their traders, and networks that stay at rules 3, are as exposed as before.
`TestEarlierCopyOfUnboundEnvelopeCausesNoMissedReveal` is the expected failure. A gateway that a trader fails over to is one that it chose, and is trusted for delivery as before.
The late choice of bug 418 stays: the faulty operator's own trader binds its envelopes to its own gateway.

**Designs for unbound envelopes,** rejected by reasoning and not built:

| Design | Why it fails |
|---|---|
| No marker mixes first and repeated reports | Two liars and one correct report select the copy, while the original needs all three correct ones. First reports suffice for that |
| Correct matchers do not list, or vote for, a copy of a pending envelope | Arrival order is the only difference between copy and original, and a liar can win that race. Any trader that sent one envelope to two gateways would delay a whole chain, or cost a view |
| Refund the fee if another gateway carries the envelope later | The order is still lost or reordered, and every withholder could resend to get the refund |
| The connection's credential proves the carrier | It never expires, and the SDKs authenticate at a standby gateway too |
| Excuse every miss of an unbound envelope | Withholding becomes free, and the order of envelopes is not protected |

Two designs would be sound. A later rules version can refuse unbound envelopes once the clients of 0.4.0 are gone, which is the recommended one.
Or a gateway could replace each signature by a proof of knowledge that names it, such as a half-aggregate that includes its own signature, so that no matcher sees a reusable one.
That needs a new signature scheme and chunk format, and gateways would have to verify every envelope.

**Cost.** No bytes, and one more SHA-256 per envelope in the client and in each verification: 0.16 to 0.21 µs. Checking a chunk of 500 took 5 to 7% longer in three alternating runs on a loaded machine.
A failover signs each unacknowledged envelope again, at 3 to 5 µs in Go. The Go SDK and CLI of 0.4.0 refuse the network file of a new network until `rules_version` is 3 in their copy.
After an amendment to rules 4 they keep trading, but ignore later live amendments.

**Tests.** `TestEarlierCopyOfBoundEnvelopeCausesNoMissedReveal` and `TestEarlierCopyOfBoundEnvelopeOvertakesNothing` fail if the signed digest omits the gateway. `TestEnvelopeIsSignedForEachGatewayUnderOneID` covers the failover.
On real processes, the fee case passes unchanged: 0 of 2,517 orders unrevealed. The cancel case seals its own envelopes as 0.4.0 does and still fails (4 of 680 open); a copy that binds them passes (0 of 680).

## Why no fix is possible without a new chunk format

The claim holds under two constraints. A client of 0.4.0 is served through any gateway, also after a failover. A chunk carries each envelope with the trader's signature, and every matcher can read it before the cut.
Compatibility sets only the first: the chunk format is between nodes, and the half-aggregate design changes it while serving clients of 0.4.0. So a fix is possible, but none was built.

Gateway 1 and matcher M belong to the faulty operator in run A. The trader has authenticated at both gateways, as the SDKs do with a standby, and signs one unbound envelope.

| Run | The trader sends the envelope to | Gateway 0 | Gateway 1 |
|---|---|---|---|
| A | Gateway 0, and would reveal once acknowledged | Is correct. Its chunk reaches M, and its other links are slow | Gets the envelope from M, commits it, and attests a miss |
| B | Gateway 1, after a failover, and reveals | Has crashed | Is correct |
| C | Gateway 1, after a failover, and withholds | Has crashed | Is correct, and attests a miss |

1. In A, gateway 1 has every byte that the trader gives it in B and C before the acknowledgment: the credential and the envelope. Neither says where the envelope was sent. So it can send the matchers the same messages.
2. The correct matchers cannot wait for gateway 0, which never answers in B. They must admit the envelope in B, or a client of 0.4.0 cannot fail over. So they admit the copy in A.
3. They must close and settle that batch without the reveal in C, or one trader stops settlement. A looks the same until then, so its envelope ends `unrevealed`, and a settled batch never changes (P5).
4. The fee in A is that in C. Waiving it makes withholding free. A refund once gateway 0's chunk arrives does too, because a withholder can send its envelope to both gateways. Neither restores the order.

Overtaking follows from steps 1 and 2, also under escrow. Let the trader in A send an earlier envelope to gateway 0 as well, which M omits. Nonces have gaps, and an envelope names no predecessor, so A still looks like B, where none exists.

The argument uses nothing of the rules' version, the thresholds or the votes. It needs gateway 0 to reach no correct matcher until the batch closes, which is no fault of the trader (P9).
The reproduced attack had fast links, and the argument does not exclude a defence against that case alone.
