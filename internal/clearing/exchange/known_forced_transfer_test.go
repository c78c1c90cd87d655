package exchange

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/protocol"
)

// listMovementRecords returns the debits and credits of the last batch.
func (h *harness) listMovementRecords() (movements []protocol.Movement) {
	for _, slice := range h.result.Slices {
		require.NoError(h.t, protocol.VisitRecords(slice, func(_ *protocol.Section, record *protocol.Record) {
			if record.Kind == protocol.RecordMovement {
				movements = append(movements, record.Movement)
			}
		}))
	}
	return movements
}

// A statement has only its trader's records, and cannot consult the administrator's log.
func TestRecordsDistinguishAForcedTransferFromAVoluntaryOne(t *testing.T) {
	h := newRestrictedHarness(t)
	h.expectResults("ok", 1, moveShares(protocol.OperationTransfer, 2, 4, 10))
	voluntary := h.listMovementRecords()
	require.Len(t, voluntary, 2)

	h.expectResults("ok", 0, freezeAccount(2))
	h.expectResults("ok", 0, forceShares(2, 4, 10))
	forced := h.listMovementRecords()
	require.Len(t, forced, 2)
	// Under the latest rules, both the debit and the credit differ from those of the holder's own transfer.
	knownissue.ExpectFailure(t, 3411, func(t testing.TB) {
		for _, movement := range forced {
			require.NotContains(t, voluntary, movement)
		}
	})
}
