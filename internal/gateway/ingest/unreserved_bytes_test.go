package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

func TestOtherTradersCannotUseUpATradersUnreservedBytes(t *testing.T) {
	const traderCount, capacity = 100, 16 << 20
	var unreserved unreservedBytes
	totalBytes := 0
	for trader := range protocol.TraderID(traderCount) {
		isLast := trader == traderCount-1
		require.True(t, !isLast || unreserved.tryTake(trader, 32<<10, unreservedLimits{capacity, traderCount}))
		for size := capacity; size > 0 && !isLast; size /= 2 {
			for unreserved.tryTake(trader, size, unreservedLimits{capacity, traderCount}) {
				totalBytes += size
			}
		}
	}
	require.LessOrEqual(t, totalBytes+32<<10, capacity)
}
