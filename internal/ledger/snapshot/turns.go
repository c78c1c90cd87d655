package snapshot

import (
	"slices"
	"time"

	"kiwara.example/kiwara/internal/protocol"
)

const (
	// cyclesPerSnapshot is the number of turns that each node has in a snapshot interval.
	cyclesPerSnapshot = 3
	// Work starts only in the first of a turn's parts. The nodes of different shards spread their turns over as long.
	partsPerTurn = 3
)

// turnSchedule gives the replicas of a shard different times to encode and check their snapshots, so that a majority is not busy at once.
// The zero value imposes no delay.
type turnSchedule struct {
	// firstTurnAt is the start of this node's first turn after the snapshot batch.
	firstTurnAt, turnDuration, cycleDuration time.Duration
}

func newTurnSchedule(network *protocol.Network, ledger int, batchInterval, capturedAt time.Duration) turnSchedule {
	cycleDuration := time.Duration(network.Parameters.SnapshotIntervalBatches) * batchInterval / cyclesPerSnapshot
	turnDuration := cycleDuration / time.Duration(network.Parameters.ReplicaCount)
	ledgerCount := len(network.Ledgers) + len(network.LatestPlacement().AddedLedgers)
	offset := turnDuration / partsPerTurn * time.Duration(ledger) / time.Duration(ledgerCount)
	return turnSchedule{capturedAt + offset + turnDuration*time.Duration(findTurn(network, ledger)), turnDuration, cycleDuration}
}

// findTurn gives each node, in the order of their indexes, the turn that the fewest of its shards' replicas have so far.
func findTurn(network *protocol.Network, ledger int) int {
	placement, turns := network.LatestPlacement(), []int{}
	for index := range ledger + 1 {
		replicaCounts := make([]int, network.Parameters.ReplicaCount)
		for _, shard := range placement.ListShards(index) {
			for _, host := range placement.Hosts[shard] {
				if host < index {
					replicaCounts[turns[host]]++
				}
			}
		}
		turns = append(turns, slices.Index(replicaCounts, slices.Min(replicaCounts)))
	}
	return turns[ledger]
}

// computeDelay returns the time from now until work may start.
func (s turnSchedule) computeDelay(now time.Duration) time.Duration {
	if now <= s.firstTurnAt || s.cycleDuration == 0 {
		return max(0, s.firstTurnAt-now)
	}
	elapsed := (now - s.firstTurnAt) % s.cycleDuration
	if elapsed < s.turnDuration/partsPerTurn {
		return 0
	}
	return s.cycleDuration - elapsed
}
