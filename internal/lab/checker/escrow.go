package checker

import (
	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/protocol"
)

// checkRevealMode requires that a batch's envelopes have one mode, which the amendments permit.
// Traders go on revealing after an amendment to escrow, until its epoch starts.
func (c *Checker) checkRevealMode(batch *observedBatch) {
	mode := c.network.RevealModeAt(batch.number)
	if mode == protocol.RevealTrader || batch.number == 1 || len(batch.envelopes) > 0 && batch.envelopes[0].IsEscrowed() {
		c.mode = mode
	}
	for _, envelope := range batch.envelopes {
		if envelope.IsEscrowed() != (c.mode == protocol.RevealEscrow) {
			c.addEnvelopeViolation(PromiseSealing, envelope, "settled in a batch of reveal mode %v, for which it was not sealed", c.mode)
		}
	}
}

// inferOpening returns what the matchers must have found in an admitted envelope. They always open
// an escrowed one, and get no body from a wrong ciphertext.
func inferOpening(envelope *history.Envelope) (isRevealed bool, body []byte) {
	switch {
	case !envelope.IsEscrowed():
		return envelope.Status != protocol.OutcomeUnrevealed, envelope.Body
	case envelope.Behavior == history.BehaviorBadReveal:
		return true, nil
	}
	return true, envelope.Body
}
