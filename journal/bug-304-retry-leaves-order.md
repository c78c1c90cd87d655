# A retried order opened after its own cancel

- **Found by** independent tests of the clients' histories and of the SDKs.
- **Symptom.** During a stall the gateway refused an order and accepted its cancel. The cancel failed with `unknown_order`, and the SDK's retry then opened the order.
  The same happened after `unknown_key`, and seconds after a confirmed cancel-all, when a failover resent every unacknowledged envelope.
- **Cause.** Only a connection kept envelopes in order. Retries ignored what the trader had sent since.
- **Fix.** Three rules in both SDKs (`submission_order.go`, `submission-order.ts`), for heartbeats, failovers and new seals alike:
  1. An envelope is never sent again once a later one may have taken effect.
  2. A refused or rejected one is sent again only while no later one is unanswered.
  3. New envelopes wait while the matchers reject an earlier one for its key or mode. Without this, a busy client would lose all orders of a new key's first 2 s.
- **Rejected.** Holding new envelopes after `OVERLOADED` too would hold cancels behind an order that a stall keeps refusing.
- **Cost.** A busy trader's refused envelope usually gets no retry, and expires. An envelope that is rejected in the last batch before its key becomes known can be refused. A change of mode delays new envelopes by up to one batch.
  Like any unacknowledged escrowed envelope, an overtaken one expires only on two gateways' word. The reproduction with a cancel-all killed one of its clients' two gateways, so its orders stayed pending.
  It was rerun with all three gateways in the clients' lists.
- **Still open.** A failover sends both envelopes through two gateways. If one of them refuses the first and forwards the second, and the client has not heard of it, the other's copy of the first can land later.
  No choice of the client is safe. If it resends the first, a lost refusal reverses the order. If it does not, a paused gateway's late copy does. Holding the second until the first expires would
  stop every cancel for 5 s after each failover. A complete fix needs matchers that reject a nonce below an admitted one of the same client, and envelopes do not identify their client.
  `TestOrderWhoseRefusalIsLostIsNotSentAfterItsCancel` shows it, and is expected to fail.
- **Tests.** `clientcore/submission_order_test.go`, `sdk/typescript/test/submission-order.test.ts`, and "a refused envelope is not sent again after a later one" in `escrow.test.ts`.
