package ledger

import (
	"encoding/binary"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// recoveredTakeoverDelay is how long a group lets the earlier hosts answer before it relies on its recovered batch.
const recoveredTakeoverDelay = 2 * time.Second

// RecordRecoveredBatch stores, in the directory of a group that has yet to take over, that a recovery plan has found no settled batch after
// lastBatch. The earlier hosts may be gone, and the matchers await them until the takeover. isFilled reports whether the log has the
// first batch of the group's placement, so the call must precede any append.
func RecordRecoveredBatch(directory storage.FS, lastBatch uint64, isFilled bool) error {
	names, err := directory.List()
	if err != nil || isFilled && !slices.Contains(names, joiningName) {
		return err
	}
	return storage.WriteFile(directory, joiningName, binary.BigEndian.AppendUint64(nil, lastBatch))
}

// RecordRecoveredFences fences, in the root of the ledger node at index host, each placement that a move has replaced by lastBatch.
// An added host with RecordRecoveredBatch takes over without hearing the earlier hosts, so those must settle no later batch among themselves.
func RecordRecoveredFences(root storage.FS, network *protocol.Network, host int, lastBatch uint64) error {
	var record fenceRecord
	placements, shardCount := network.ListPlacements(), network.Parameters.ShardCount
	for shard := range shardCount {
		if moveIndex := ledgerrpc.FindMoveIndex(placements, shard, lastBatch); isEarlierHost(placements, host, shard, moveIndex) {
			record.indexes = raiseIndex(record.indexes, shardCount, shard, moveIndex)
		}
	}
	if record.indexes == nil {
		return nil
	}
	return writeFenceFile(root, recoveredFenceFileName, record.encodeFile(network))
}

// loadRecoveredBatch treats an unreadable file like an empty one, with which the group awaits the earlier hosts.
func (g *group) loadRecoveredBatch() {
	if content, err := storage.ReadFile(g.directory, joiningName); err == nil && len(content) == 8 {
		g.joining.recoveredBatch = binary.BigEndian.Uint64(content)
	}
}

// adoptRecoveredBatch ends the wait for the fences while the network has not resumed. A later certificate shows that
// the matchers run, so the earlier hosts have answered them and can fence, or a sibling has taken over.
func (r *replicaSet) adoptRecoveredBatch(g *group) {
	joining := g.joining
	if joining.finalBatch != 0 || joining.recoveredBatch < r.peers.CertifiedBatch() {
		return
	}
	if now := r.environment.Now(); joining.recoveredDeadline == 0 {
		joining.recoveredDeadline = now + recoveredTakeoverDelay
	} else if now >= joining.recoveredDeadline {
		joining.finalBatch, joining.isUnfenced = joining.recoveredBatch, true
	}
}
