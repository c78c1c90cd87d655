# A retried order opened after its own cancel

- **Found by** independent tests of the clients' histories and of the SDKs.
- **Symptom.** During a stall the gateway refused an order and accepted its cancel. The cancel failed with `unknown_order`, and the SDK's retry then opened the order.
  The same happened after `unknown_key`, and seconds after a confirmed cancel-all, when a failover resent every unacknowledged envelope.
- **Cause.** Only a connection kept envelopes in order. Retries ignored what the trader had sent since.
- **Fix.** Four rules in both SDKs (`submission_order.go`, `stray_copies.go` and their TypeScript twins), for heartbeats, failovers and new seals alike:
  1. An envelope is never sent again once a later one may have taken effect.
  2. A refused or rejected one is sent again only while no later one is unanswered.
  3. New envelopes wait while the matchers reject an earlier one for its key or mode. Without this, a busy client would lose all orders of a new key's first 2 s.
  4. After a failover, later envelopes wait until the new gateway has accepted each one that the old gateway may still forward. A probe's reply shows that no refusal preceded it.
- **Wrong guess.** The first three rules passed the reproductions, but a checked run with brief faults had 18 reversals. A gateway held an order during a stall, the next one refused its copy and accepted the cancel, and the first one's copy landed a batch later. That led to rule 4.
- **Rejected.** Holding new envelopes after `OVERLOADED` too would hold cancels behind an order that a stall keeps refusing.
- **Cost.** A busy trader's refused envelope usually gets no retry, and expires. An envelope that is rejected in the last batch before its key becomes known can be refused. A change of mode delays new envelopes by up to one batch.
  After a failover, new envelopes wait one round trip, and one more for each resent cancel that follows an order. If the new gateway refuses a resent order, cancels wait until it is accepted or expires.
  Like any unacknowledged escrowed envelope, an overtaken one expires only on two gateways' word. The reproduction with a cancel-all killed one of its clients' two gateways, so its orders stayed pending.
  It was rerun with all three gateways in the clients' lists.
- **Still open.** If the old gateway refuses the first envelope, forwards the second, and the client has failed over before it has either answer, the resent first one can land later.
  That happened once in six checked runs of 380,000 operations in all, with brief faults and failovers: a gateway answered two seconds late, during a stall.
  No choice of the client is safe. If it resends the first, a lost refusal reverses the order. If it does not, a paused gateway's late copy does. Resending nothing until the expiry would
  stop every cancel for 5 s after each failover. A complete fix needs matchers that reject a nonce below an admitted one of the same client, and envelopes do not identify their client.
  `TestOrderWhoseRefusalIsLostIsNotSentAfterItsCancel` shows it, and is expected to fail.
- **Tests.** `clientcore/submission_order_test.go`, `sdk/typescript/test/submission-order.test.ts`, and "a refused envelope is not sent again after a later one" in `escrow.test.ts`.
