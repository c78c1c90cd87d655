package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
)

// The flood's first batch is cut whole, and takes longer to clear than the raised backlog bound of 8 s.
func TestFloodFarAboveCapacityRefusesNoSmallTrader(t *testing.T) {
	flooder, small := newSenderGroup(64, 128, 0), newSenderGroup(200, 1, 2)
	m := newModel(10, flooder, small)
	require.Zero(t, m.countRefusals(small, 3*time.Second))
	flooder.unitsPerMS = 3000
	require.Zero(t, m.countRefusals(small, 7*time.Second), "within the raised backlog bound")
	refusedCount := m.countRefusals(small, 20*time.Second)
	knownissue.ExpectFailure(t, 406, func(t testing.TB) { require.Zero(t, refusedCount) })
}

// An order and a cancel draw on one Account, so cancels within the reserve take the credit of later orders.
func TestCancelsLeaveTheTradersShareForItsOrders(t *testing.T) {
	m, account := newModel(100, newSenderGroup(10, 128, 50)), &Account{}
	m.run(3*time.Second, 1)
	m.idleAt = time.Hour
	m.run(3*modelInterval, 4)
	m.controller.SetBacklog(8)
	require.EqualValues(t, smallShare, m.controller.GetGrant().Share)
	order, cancels := (&senderGroup{}).newEnvelope(1), (&senderGroup{isCancel: true}).newEnvelope(maxModelOperations)
	require.True(t, m.controller.TryCharge(m.now, account, order))
	for range (2*smallShare+minBurstUnits)/cancels.CreditUnits() + 1 {
		require.True(t, m.controller.TryCharge(m.now, account, cancels))
	}
	isAccepted := m.controller.TryCharge(m.now, account, order)
	knownissue.ExpectFailure(t, 406, func(t testing.TB) { require.True(t, isAccepted) })
}
