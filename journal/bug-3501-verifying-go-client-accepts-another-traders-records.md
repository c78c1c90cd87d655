# Bug 3501: a verifying Go client accepts another trader's records

An independent tester found it in 0.6.0. Priority 2.

**Promise.** With `VerifySettlements`, "no node can then invent, change or repeat a record", and the SDK "leaves a gateway that sends anything else" (proofs.md). A `Settlement` is "the part of one settled batch that concerns a client's traders".

A faulty gateway can put any other trader's fills and transfers, with their valid proofs, in a client's stream. The Go SDK passes them to `OnSettlement`, and stays on that gateway.
`TraderRecords.Trader` names the true owner, so a program that compares it is safe. The manual does not ask for that, and the project's own single-trader programs read `settlement.Traders[0]` without it (the REST and FIX bridges, which do not set the option, and the broker example's history).
Such a program books a fill or an incoming payment that it never had. The TypeScript SDK refuses these sections, in `listSections` (read, not run).

## Steps

1. Start a network with two gateways. Move gateway 0's `client_listen` to another port, and put a proxy with its key on the published one.
2. Through the proxy, connect two Go clients with `VerifySettlements` and `Gateways: [0, 1]`: one of trader 2, and one of trader 1.
3. Let the proxy send trader 1's connection the `settled_batch` messages of trader 2's, instead of its own. Both streams have the request ID 1.
4. Let trader 2 buy 500 lots from trader 3.

The client of trader 1, which has sent no order, gets a fill of 500 lots in `Traders[0]`, with `Trader` 2 and account 20. `OnConnection` reports no failure.

That happened in 3 of 3 runs. In the control, the proxy only relays, and the client gets no fill.

## Cause

`clientcore.VerifySettlement` checks that each section belongs to the trader that its entry names, and that the traders increase. Neither it nor `Core.handleSettlement` compares them with `Subscribe.traders`.

## Fix

Both SDKs compare each entry's trader with the request, with or without proofs. TypeScript had that check only for proven sections.

- A stream leaves the gateway. Go compares with the configured traders, which include those that a failed credential has just removed.
- A page of history fails the read. The administrative log is exempt, because its query names no trader.
- TypeScript's search for the outcome of an expired envelope takes only its own trader's records, as Go's did.

**Cost.** One binary search for each trader in a batch.

**Tests.** `TestRecordsOfAnUnsubscribedTraderAreNotDelivered`, `testHistoryOfAnotherTrader` and `foreign-records.test.ts`.
