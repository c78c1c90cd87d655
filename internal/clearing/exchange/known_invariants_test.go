package exchange

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
)

// A matcher signs the result of ComputeResult before it calls Commit.
func TestUncoveredReservationGivesNoResult(t *testing.T) {
	h := newHarness(t)
	holdings := h.exchange.batch.Traders[2].Balances.Holdings
	for i := range holdings {
		holdings[i].Reserved = holdings[i].Balance + 1000
	}
	h.submit(1, transferWithID(0, 2, 4, 1))
	_, err := h.exchange.ComputeResult(h.takeInput())
	if err == nil {
		require.ErrorContains(t, h.exchange.Commit(), "reservation")
	}
	knownissue.ExpectFailure(t, 131, func(t testing.TB) { require.Error(t, err) })
}
