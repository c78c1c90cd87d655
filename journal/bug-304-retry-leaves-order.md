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
