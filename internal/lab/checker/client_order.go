package checker

import (
	"maps"

	"kiwara.example/kiwara/internal/protocol"
)

// clientKey identifies the envelopes whose order the matchers keep from rules 4.
type clientKey struct {
	trader   protocol.TraderID
	clientID uint32
}

// clientAdmission is the highest admitted nonce of a clientKey, and its batch.
type clientAdmission struct{ nonce, batch uint64 }

// checkClientOrder reports an envelope that has an outcome although a recent batch admitted a higher nonce of its client.
// Each trader's envelopes in batch must be in nonce order.
func (c *Checker) checkClientOrder(batch *observedBatch) {
	maxExpiryBatches := c.network.Parameters.MaxExpiryBatches
	isExpired := func(_ clientKey, admission clientAdmission) bool {
		return admission.batch+maxExpiryBatches < batch.number
	}
	if batch.number%maxExpiryBatches == 0 {
		maps.DeleteFunc(c.clientAdmissions, isExpired)
	}
	for _, envelope := range batch.envelopes {
		if envelope.ClientID == 0 {
			continue
		}
		key := clientKey{envelope.Trader, envelope.ClientID}
		if latest := c.clientAdmissions[key]; envelope.Nonce < latest.nonce && !isExpired(key, latest) {
			c.addEnvelopeViolation(PromiseDefiniteOutcome, envelope, "is %v, although batch %d admitted nonce %d of its client", envelope.Status, latest.batch, latest.nonce)
		} else if inferVerdict(envelope.Status) == protocol.VerdictAdmitted {
			c.clientAdmissions[key] = clientAdmission{envelope.Nonce, batch.number}
		}
	}
}
