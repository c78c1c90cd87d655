package checker

import (
	"testing"

	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestEscrowedOutcomeFollowsFromTheCiphertextAlone(t *testing.T) {
	operations := []protocol.Operation{{Kind: protocol.OperationCancelAll}}
	keep := func(*history.Envelope) {}
	corrupt := func(e *history.Envelope) { e.Behavior = history.BehaviorBadReveal }
	for name, test := range map[string]struct {
		mode    protocol.RevealMode
		status  protocol.OutcomeStatus
		edit    func(*history.Envelope)
		promise Promise
		detail  string
	}{
		"applied":                  {protocol.RevealEscrow, protocol.OutcomeApplied, keep, "", ""},
		"wrong ciphertext":         {protocol.RevealEscrow, protocol.OutcomeMalformed, corrupt, "", ""},
		"wrong ciphertext applied": {protocol.RevealEscrow, protocol.OutcomeApplied, corrupt, PromiseDefiniteOutcome, "expected malformed"},
		"falsely malformed":        {protocol.RevealEscrow, protocol.OutcomeMalformed, keep, PromiseDefiniteOutcome, "expected applied"},
		"unrevealed":               {protocol.RevealEscrow, protocol.OutcomeUnrevealed, keep, PromiseDefiniteOutcome, "expected applied"},
		"in trader mode":           {protocol.RevealTrader, protocol.OutcomeApplied, keep, PromiseSealing, "reveal mode trader"},
		"mixed batch": {protocol.RevealEscrow, protocol.OutcomeApplied,
			func(e *history.Envelope) { e.SlotBytes, e.RevealedAt = 0, e.AcknowledgedAt }, PromiseSealing, "reveal mode escrow"},
		"revealed": {protocol.RevealEscrow, protocol.OutcomeApplied,
			func(e *history.Envelope) { e.RevealedAt = e.AcknowledgedAt }, PromiseSealing, "its trader revealed it"},
	} {
		t.Run(name, func(t *testing.T) {
			genesis := protocoltest.NewGenesis()
			genesis.Parameters.RevealMode = test.mode
			r := newRecorder(t, genesis, 0)
			envelopes := []history.Envelope{r.sealEnvelope(1, operations), r.sealEnvelope(2, operations)}
			if envelopes[1].Status = test.status; test.status == protocol.OutcomeMalformed {
				envelopes[1].Status, envelopes[1].Body = protocol.OutcomeApplied, nil
			}
			r.recordBatch(envelopes)
			for index := range envelopes {
				envelopes[index].SlotBytes, envelopes[index].RevealedAt, envelopes[index].Body = protocol.ShortSlotBytes, 0, envelopes[0].Body
			}
			test.edit(&envelopes[1])
			requireFirstViolation(t, r.check(), test.promise, test.detail)
		})
	}
}
