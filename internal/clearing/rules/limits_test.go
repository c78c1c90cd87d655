package rules

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

func TestWastedSlotsCountAsForTheQuota(t *testing.T) {
	batch := Batch{Running: Running{Version: protocol.Rules3}}
	for _, test := range []struct {
		status                       protocol.OutcomeStatus
		quotaSlots                   uint16
		operationCount, expectedCost int
	}{
		{protocol.OutcomeMalformed, 4, 0, 4},
		{protocol.OutcomeMalformed, 7, 0, 7},
		{protocol.OutcomeKeyRevoked, 5, 0, 5},
		{protocol.OutcomeApplied, 7, 1, 4},
		{protocol.OutcomeApplied, 12, 1, 6},
		{protocol.OutcomeApplied, 7, 2, 0},
	} {
		outcome := protocol.Outcome{Status: test.status, Results: make([]protocol.ResultCode, test.operationCount)}
		require.Equal(t, test.expectedCost, batch.ComputeEnvelopeCost(&protocol.BatchEnvelope{SizeClass: 2, QuotaSlots: test.quotaSlots}, &outcome), "%+v", test)
	}
}
