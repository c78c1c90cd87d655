package ledger

import (
	"encoding/binary"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/platform/storage"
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

// loadRecoveredBatch treats an unreadable file like an empty one, with which the group awaits the earlier hosts.
func (g *group) loadRecoveredBatch() {
	if content, err := storage.ReadFile(g.directory, joiningName); err == nil && len(content) == 8 {
		g.joining.recoveredBatch = binary.BigEndian.Uint64(content)
	}
}

// adoptRecoveredBatch ends the wait for the fences while the network has not resumed. A later certificate shows that
// the matchers run, so the earlier hosts have answered them and may settle batches, or a sibling has taken over.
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
