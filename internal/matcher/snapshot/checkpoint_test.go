package snapshot

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestCheckpointsFollowTheTimeAndNotTheBatchCount(t *testing.T) {
	const duration = 42 * time.Second
	for intervalMS, expectedCount := range map[int]int{50: 10, 200: 10, 6000: 7} {
		genesis := protocoltest.NewGenesis()
		genesis.Parameters.BatchIntervalMS = intervalMS
		checkpointer, count := &Checkpointer{network: protocoltest.NewNetwork(genesis), index: 3, policy: defaultCheckpointPolicy}, 0
		for batch := range uint64(duration / genesis.Parameters.BatchInterval()) {
			if checkpointer.IsScheduled(batch + 1) {
				count++
			}
		}
		require.Equal(t, expectedCount, count, "batches of %d ms", intervalMS)
	}
}
