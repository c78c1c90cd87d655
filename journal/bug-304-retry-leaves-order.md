# A retried order opened after its own cancel

- **Found by** independent tests of the clients' histories and of the SDKs.
- **Symptom.** During a stall the gateway refused an order and accepted its cancel. The cancel failed with `unknown_order`, and the SDK's retry then opened the order.
  The same happened after `unknown_key`, and seconds after a confirmed cancel-all, when a failover resent every unacknowledged envelope.
- **Cause.** Only a connection kept envelopes in order. Retries ignored what the trader had sent since.
- **Fix.** Three rules in both SDKs (`submission_order.go` and its TypeScript twin), for heartbeats, failovers and new seals alike:
  1. An envelope is never sent again once a later one may have taken effect.
  2. A refused or rejected one is sent again only while no later one is unanswered.
  3. New envelopes wait while the matchers reject an earlier one for its key or mode. Without this, a busy client would lose all orders of a new key's first 2 s.
- **Tried and undone.** The three rules passed the reproductions, but a checked run with brief faults had 18 reversals. A gateway held an order during a stall, the next one refused its copy and accepted the cancel, and the first one's copy landed a batch later.
  A fourth rule therefore deferred later envelopes after a failover, until the new gateway had accepted each one that the old gateway might still forward.
  An independent test of the SDKs showed that this resent one order and cancel per round trip. After a paused gateway, up to 76 operations expired. After six connection resets with trader reveals,
  48 were `unrevealed` and an honest trader paid fees. 0.4.0 had neither, and both need only an ordinary fault, so the rule was removed.
  The same test suspected that the rule compared a keyed order's `Nonce` with `sequence` values. The code did so, in `keepOrder` and `defersLaterEnvelope`. Both comparisons went with the rule, and the remaining ones use `sequence`.
- **Rejected.** Holding new envelopes after `OVERLOADED` too would hold cancels behind an order that a stall keeps refusing.
- **Cost.** A busy trader's refused envelope usually gets no retry, and expires. An envelope that is rejected in the last batch before its key becomes known can be refused. A change of mode delays new envelopes by up to one batch.
  Like any unacknowledged escrowed envelope, an overtaken one expires only on two gateways' word. The reproduction with a cancel-all killed one of its clients' two gateways, so its orders stayed pending.
  It was rerun with all three gateways in the clients' lists.
- **Still open.** A failover resends all unanswered envelopes at once. If either gateway refuses the first envelope and forwards the second, the other gateway's copy of the first can land later.
  A refusal by the new gateway caused the 18 reversals above. A late refusal by the old one caused one in six checked runs of 380,000 operations in all, with brief faults and failovers.
  No choice of the client is safe. If it resends the first, a lost refusal reverses the order. If it does not, a paused gateway's late copy does. Resending nothing until the expiry would
  stop every cancel for 5 s after each failover. A complete fix needs matchers that reject a nonce below an admitted one of the same client, and envelopes do not identify their client.
  `TestOrderWhoseRefusalIsLostIsNotSentAfterItsCancel` and `TestCancelIsNotForwardedWithoutItsResentOrder` show the two cases, and are expected to fail.
- **Tests.** `clientcore/submission_order_test.go`, `sdk/typescript/test/submission-order.test.ts`, and "a refused envelope is not sent again after a later one" in `escrow.test.ts`.
  `TestEnvelopesAreSentAtOnceAfterAFailover` and "alternating transfers and cancels are resent at once after a failover" in `failover.test.ts` fail with the fourth rule.

## The matchers keep the order, from rules 4

- **Fix.** A bound envelope carries a random 32-bit `client_id`. A copy gets the verdict `expired` if one of the last `max_expiry_batches` batches has admitted a higher nonce with the same trader and ID (`verdict/client_order.go`).
  That holds whichever gateway refuses, holds or loses a copy, so the SDKs still resend everything at once, and a cancel waits for nothing. `expired` leaves no trace and is already handled, so clearing, the ledger and the API are unchanged.
- **Rejected.** The nonce's 10 random bits as the ID: two of 38 clients would share one half of the time, and the slower clock's envelopes would be rejected. TypeScript's nonces have no fixed bits.
  A gateway that refuses everything after a refusal would have to refuse the cancel too, and cannot stop the other gateway's copy.
- **Cost.** 4 bytes per envelope, and per run of one client's envelopes in a compact chunk. 8 bytes per entry of the nonce table in memory. A client's last entry of each batch stays for 50 batches instead of 25, with 4 more bytes in a snapshot.
  A trader's entries are scanned once per batch if its nonces go backwards. Throughput was not measured.
- **Found on the way.** The tests' `newNetworkWithRules` had no effect, so `snapshot_v2.hex` held version 1. The regenerated fixture also matches the code before this change.
- **Tests.** `verdict/client_order_test.go`, `testDelayedOrder` in `client` on real processes, `TestResentEnvelopesNameTheirClient`, and the bound vectors in both languages.
  `TestOrderWhoseRefusalIsLostIsNotSentAfterItsCancel` remains an expected failure for the earlier rules.

## Why no fix is possible for what is left

Under rules 1 to 3 the verdicts are frozen, and no choice of the client is safe, as shown above. Clients of 0.4.0 send no ID.
A keyed REST order has a nonce that every bridge must compute alike, so it tells no position, and the bridge itself repeats that order in a later window while the request is unanswered.

## Checked runs with the matchers' rule

An independent checker found no reversal in four runs with brief faults, failovers and an overload, of 200,000 operations in all. That is too few to show the old rate of one in 380,000, so the evidence is `testDelayedOrder`, which fails without the ID.
Two further overload runs, on cores that other tests also used, timed out before the network had recovered. The reproductions of the undone fourth rule pass: longest waits of 0.9 s and 0.4 s, and no fee.

**Where the client ID is.** It was first a field of 4 bytes after the size class. That moved the later fields, and an independent checker that splits the SDK's frames as the manual of 0.4.0 describes could no longer read them.
It is now the high 24 bits of the expiry, so every length stays as it was. Two clients of one trader draw the same ID once in 16 million pairs; an envelope of one can then expire, with a true status, when the other overtakes it.

## Keyed REST orders

The last sentence above holds only for the matchers. The bridge can keep the order itself, because it knows both requests.

- **Symptom.** A keyed order waits for the bridge's first 7 s, the history and a window, and a cancel waits for none of them. So the order opened after a confirmed cancel-all without any fault.
- **Fix.** A cancel marks the keyed requests that it selects by ID, account or market. A marked order is not sealed again, and gets 503. The SDK's queue holds the cancel while a copy of a sealed one is unanswered and unexpired,
  and a refused one is not retried after the cancel (`clientcore/exclusion.go`). Only the bridge uses exclusions, so the TypeScript SDK has no twin.
- **Cost.** Such a cancel, and the envelopes behind it, wait for the order's acknowledgment, and after a failover up to its expiry. After 5 s they are refused. Cancels of other orders wait for nothing, unlike under the fourth rule.
- **Tests.** `clientcore/exclusion_test.go` and `TestCancelMarksOnlyTheKeyedOrdersThatItSelects`.
- **Measured.** On real processes, 40 keyed orders were each followed by a cancel-all within 0.7 s, four with a paused gateway. 14 got 503, 26 opened first, and none stayed open.
- **Left.** A faulty gateway can refuse a keyed order and forward it after the cancel. The client cannot tell that from a true refusal, so preventing it would hold every such cancel for up to 5 s in an overload, which a cancel must pass.
  `TestCancelEndsTheRetriesOfARefusedExclusiveOrder` asserts that choice.

`TestIdempotencyKeyOutlivesTheBridge` failed once with 503 for 504, on a loaded machine. It assumed that a keyed order is sent within 1 s while the matchers are paused, but in a window's last batches the bridge rightly waits for the next.
It now repeats that step after a 503, which has no effect, and still requires the 504, the 409 and a single fill.

## Attempt that failed: holding the cancel of a refused keyed order

The queue was changed to distrust the refusal, and to hold the cancel until the order is admitted or expired. In a unit test the gateway kept refusing the order as overloaded, with batches of 200 ms.
A cancel-all, which otherwise leaves at once, waited 2.2 s for an order with 10 batches to its expiry. With 25 it was refused after 5 s. Every later cancel of the trader queues behind it.
So an ordinary overload would stop cancels, to guard against a faulty gateway, and the change was dropped. `TestCancelIsNotSentWhileARefusedExclusiveOrderCanBeAdmitted` is expected to fail.

**Not built.** An envelope of only cancels with the order's nonce would pass an overload and exclude the order, at the cost of one batch. Other bridges take `nonce_reused` as a sign that the key's order was sent, so that needs a change of the idempotency protocol.

**Keyed REST orders** are fixed by [the redesign](rest-without-a-sequencer.md). They are in ordinary envelopes, so the matchers keep their order. `TestFaultyGateways` forwards a refused one after a confirmed cancel-all.
