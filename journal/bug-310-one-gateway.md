# With one gateway, an unacknowledged order never got an outcome

- **Found by** independent tests of the clients' histories, the FIX bridge and the console.
- **Symptom.** An order that was sent during a stall ended as `unknown`, and `kiwara resolve` said the same 50 batches after its expiry. FIX orders stayed Pending New and blocked every MassQuote, and the console's ticket never resolved.
- **Cause.** An expiry needed two gateways' denial, also where only one existed. The FIX bridge and the console took `unknown` as final.
- **Fix.** The fault model trusts a gateway for reads. So a client with one gateway in force, or whose caller named one, accepts its denial once the certified expiry batch has settled. With a second, two are still needed.
  The FIX bridge and the console resolve an `unknown` by themselves.
- **Cost.** A client's only gateway can forward an escrowed envelope and have it reported as `expired`. Two tests of such a gateway expected `unknown`. They now set `VerifySettlements`, their gateway keeps the certificates, and they expect the same.
- **Open until the [outcome lists](#fixed-by-outcome-lists).** A client with one gateway and `VerifySettlements` has declined that trust, and still got `unknown`. It seemed to need a proof, for each batch up to the expiry, that the trader has no outcome.
  A section's proof shows only that it is present. Absence would take the neighbouring leaves, which are other traders' sections, are salted so that proofs disclose nothing of them, and hold their trader's ID under the same hash.
  That needs a new slice format. An empty envelope with the same nonce would get a certified verdict, but only before the expiry, so it serves neither a gateway that was unreachable until then nor `Resolve`.
- **Tests.** `TestOnlyGatewayConfirmsAnExpiry`, `TestDroppedRequestsAreRejectedWithOneGateway`, `TestUnknownStatusResolvesWithoutARestart`, "the only gateway's denial of an outcome is definite" in the TypeScript SDK, and "an order that is sent during a stop gets its outcome without a reload" in the console.

`TestOrderIsPendingUntilASecondGatewayConfirmsItsExpiry` checks that a FIX order stays Pending New while only one of several gateways shows its expiry.

## Evidence from the cuts

Examined, and not built. A cut's root covers the ID of every envelope that it includes, so all leaves of all gateways, for each batch up to the expiry, prove an absence without a new signed format.

- Matchers serve leaves for 64 batches, and the ledger stores none. That covers an envelope that a running gateway drops, but neither a longer outage of the only gateway nor `Resolve`, which are the cases that were reported.
- A proof has 32 bytes for each envelope of every trader in about 25 batches. Any client could make its gateway fetch that from the matchers, and envelopes expire most often in an overload.

## Attempt that failed

The certified slices of the trader's shard, for each batch up to the expiry, would prove an absence: sections are sorted, so two adjacent ones enclose the missing ID.
A prototype with `ProveSections` built that proof for trader 5, on a shard with traders 1, 9 and 13. It has not been kept.

- Both neighbours verified, at indexes 0 and 1, and their proofs held those traders' records in plain text.
- With those records masked, neither verified. A leaf is one hash of the salt, the ID and the records, so nothing less shows whose it is.
- Any trader could request such proofs, and so read its neighbours' orders, fills and postings in each batch in which it is idle. That is worse than an `unknown`.

A fix is possible, but needs new certified data, and serves only batches under the rules that add it. One design discloses nothing: a trader's row in the shard state and each of its sections name the previous batch
with a section of that trader, and the client follows this chain back from the first snapshot after the expiry. It changes the state, the slices, the proofs, the gateway's API and both SDKs, and was not built.

## Fixed by outcome lists

The bug was a stated limit for a while, on the wrong assumption that only the matchers could certify an absence. The fault model trusts ledger nodes, and [bug 1219](bug-1219-expiry-without-a-second-gateway.md) gave them signed lists of a trader's outcomes, which a gateway can relay and cannot forge.
A verifying client with one gateway now asks for these lists at once. Lists that lack the nonce confirm the expiry. If they have it, the gateway hides an outcome and no other can be asked, so the status is `unknown` without a wait. A gateway that withholds the lists causes `unknown` after 5 minutes.

`TestVerifyingClientWithOneGatewayGetsADefiniteOutcome` and "the ledger nodes confirm an expiry to a verifying client with one gateway" in the TypeScript SDK fail without the fix.
