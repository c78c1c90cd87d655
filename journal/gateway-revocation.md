# Replacing and revoking a gateway's key

A gateway's key could not be withdrawn. It cannot forge an order, but ledger nodes answer its queries about any trader, and clients send it their credentials and orders.

The key also verifies that gateway's chunks in every archived batch, and each client pins it by index. Changing it in place would need a key per batch in chunk verification, which sees a chunk before its batch is known.
So a replacement is the addition of a gateway, which existed, and a revocation of the old index.

| Encoding of the revocation | Outcome |
|---|---|
| A new kind of change | Not taken. A client of 0.5.0 ignores an unknown kind and every later amendment, so it would keep dialing the stolen key, and lose the next change of a matcher's key |
| An argument of `placement`, as for ledger nodes | Not taken. The Go client of 0.5.0 validates those arguments too |
| A change of the gateway's address to one under `.invalid` | Taken. Every client that follows address changes stops reaching the old address |

Closing the links was not enough: a faulty matcher can supply chunks that the stolen key has signed. So the cut omits them too.
Both SDKs leave a revoked gateway out when they count gateways. Otherwise a client of a network with one remaining gateway would wait for a second one to confirm each expiry.

Not covered: a node that starts empty accepts the key until it has the amendment and has passed its batch. No client of 0.5.0 was run against a revocation.

Tests: `TestRevokedGatewayExitsAndItsKeyIsRefused` on real processes, `TestCutOmitsTheChunksOfARevokedGateway`, and the TypeScript SDK's test of the gateway order.
