package credit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

func TestFloodBeyondTheQuotaIsRefusedUntilTheQuotaRises(t *testing.T) {
	const quotaUnits, batchCount, envelopesPerBatch = 2000, 50, 1000
	allocator, account := NewAllocator(1<<20, modelInterval), NewAccount()
	order, now := &protocol.Envelope{SizeClass: 7}, time.Duration(0)
	floodBatch := func() int {
		for range envelopesPerBatch {
			now += modelInterval / envelopesPerBatch
			allocator.TryCharge(now, account, order)
		}
		require.True(t, allocator.TryCharge(now, account, &protocol.Envelope{CancelOnly: true}))
		envelopeCount, units := allocator.GetPending()
		allocator.ReleasePending(envelopeCount, units)
		return units
	}
	floodUnits, totalUnits := floodBatch(), 0
	account.RecordQuotaExcess(now, modelInterval, quotaUnits)
	for range batchCount {
		units := floodBatch()
		if totalUnits += units; units > quotaUnits {
			account.RecordQuotaExcess(now, modelInterval, quotaUnits)
		}
	}
	require.InEpsilon(t, batchCount*quotaUnits*4/3, totalUnits, 0.1, "every third batch has twice the quota")
	for range 15 {
		floodBatch()
	}
	require.Equal(t, floodUnits, floodBatch())
}
