# Bug 3625: a second full key makes the gateways refuse its own revocation and the owner's block

An independent tester found it while testing the fix of bug 3205. Release 0.6.0 has it too. Priority 2: a safety control fails, but it takes a stolen or faulty full key with its own client, and the refusal is reported. It is open.

**Promise.** B18 and B33. market-rules.md#trader-limits: "no other key and no low quota can stop a full key from blocking an account, revoking a key, objecting to a replacement or approving a proposal of one operation".

## Steps

1. Start a network with two gateways, trader reveals and the default quota. Add a second full key to a trader.
2. With that key, send a copy of an envelope of 1,024 orders to each gateway every 5 ms. Nothing is revealed.
3. With the first key, run `kiwara account block` 10 times, and then `kiwara trader revoke-key` for the second key.

The commands exit at once with `envelope status is refused: overloaded: the trader has used its credit`, on an otherwise idle network.

| Run | Refused blocks | Refused revocations before the first success |
|---|---|---|
| Rules 6, twice | 6 and 7 of 10 | 0 and 2 |
| 0.6.0 | 5 of 10 | 2 |
| Rules 6, one gateway, a quota of 512 | 4 of 4 | Not tried |
| Control: the second key is trade-only | 0 of 10 | 0 |

Six programs that filled the quota through the Go SDK with a full key refused 0 of 20 blocks. The objection and the approval were not run.

## Cause

The cut reserves an envelope for each key, but the gateway does not. All full keys of a trader share one `flow.Account` (bug 404 separated only the kinds of keys).
`Account.tryChargeQuota` refuses every envelope while `recentSlots` is at its maximum, and each interval reopens it only for the first arrivals. The SDK returns that refusal without a retry.

## Suggested fix

In `Gate.TryCharge`, accept one envelope of size class 0 or 1 per signing key and interval beyond the quota and `maxTraderUnits`, as `verdict.traderQuota.tryExempt` does. The key must be the connection's authenticated key, because a gateway does not usually verify an envelope's signature. That changes no result.
The 256 connections that full keys share probably allow the same denial (read, not run). Until both are fixed, limit the promise to trade-only keys.

The script is `bug-3625-full-key-closes-gateway-to-its-revocation`.
