package snapshot

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestReplicasOfAShardStartTheirWorkInDifferentTurns(t *testing.T) {
	genesis := protocoltest.NewGenesis()
	genesis.Ledgers = append(genesis.Ledgers, protocoltest.NewLedgerMember(3), protocoltest.NewLedgerMember(4), protocoltest.NewLedgerMember(5))
	genesis.ShardHosts = [][]int{{0, 2, 4}, {1, 3, 5}, {2, 4, 0}, {3, 5, 1}}
	network, interval := protocoltest.NewNetwork(genesis), genesis.Parameters.BatchInterval()
	for _, hosts := range genesis.ShardHosts {
		for readyAt := time.Duration(0); readyAt < time.Minute; readyAt += interval {
			first, second := newTurnSchedule(network, hosts[0], interval, 0), newTurnSchedule(network, hosts[1], interval, 0)
			require.Greater(t, (first.computeDelay(readyAt) - second.computeDelay(readyAt)).Abs(), first.turnDuration/partsPerTurn)
			require.Less(t, first.computeDelay(readyAt), first.cycleDuration)
		}
	}
}
