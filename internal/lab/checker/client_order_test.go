package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/protocol"
)

func TestEnvelopeAfterALaterOneOfItsClientIsAViolation(t *testing.T) {
	for _, c := range []struct {
		earlierClientID, laterClientID uint32
		laterTrader                    protocol.TraderID
		isViolation                    bool
	}{{7, 7, 1, true}, {7, 8, 1, false}, {7, 7, 2, false}, {0, 0, 1, false}} {
		r, operations := newRecorderWithRules(t, protocol.Rules4), []protocol.Operation{{Kind: protocol.OperationCancelAll}}
		earlier, later := r.sealEnvelope(1, operations), r.sealEnvelope(c.laterTrader, operations)
		earlier.ClientID, later.ClientID = c.earlierClientID, c.laterClientID
		r.recordBatch([]history.Envelope{later})
		r.recordBatch([]history.Envelope{earlier})
		violations := r.check().Violations
		if !c.isViolation {
			require.Empty(t, violations, "%+v", c)
			continue
		}
		require.Len(t, violations, 1)
		require.Contains(t, violations[0].Detail, "batch 1 admitted nonce 2 of its client")
	}
}
