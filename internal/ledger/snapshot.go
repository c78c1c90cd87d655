package ledger

import (
	"errors"
	"fmt"
	"io/fs"

	"kiwara.example/kiwara/internal/ledger/state"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// snapshotName is the file that holds the network ID and then the encoded state.
const snapshotName = "snapshot"

// startSnapshotIfDue takes a snapshot once per SnapshotIntervalBatches. Each
// node has its own phase, so that siblings do not pause their reads together.
func (n *Node) startSnapshotIfDue() {
	interval := n.network.Parameters.SnapshotIntervalBatches
	phase := uint64(n.config.Index) * interval / uint64(len(n.network.Ledgers))
	if n.snapshotting || n.appliedBatch%interval != phase {
		return
	}
	n.snapshotting = true
	endsVerification := n.verification != nil && n.verification.isPassed
	var batch uint64
	var encoded []byte
	var err error
	finish := func() {
		if n.snapshotting = false; err != nil {
			n.environment.Logger().Warn("skipped a snapshot", "batch", batch, "error", err)
			return
		}
		if n.snapshotBatch, n.snapshotBytes = batch, len(encoded); endsVerification {
			n.verification = nil
		}
	}
	capacity := n.snapshotBytes + n.snapshotBytes/4
	n.stateQueue.Run(func() {
		batch, encoded = n.store.state.Batch(), n.store.state.AppendSnapshot(make([]byte, 0, capacity))
	}, func() {
		n.fileQueue.Run(func() {
			if err = n.writeSnapshot(encoded); err == nil && endsVerification {
				err = removeFile(n.config.FS, unverifiedName)
			}
		}, finish)
	})
}

// writeSnapshot runs in the file queue.
func (n *Node) writeSnapshot(encodedState []byte) error {
	if err := n.store.history.WriteIndexes(); err != nil {
		return err
	}
	return storage.WriteFile(n.config.FS, snapshotName, n.network.ID[:], encodedState)
}

// restoreState returns the snapshot's state, or that of the genesis if there is
// no intact snapshot at or before storedBatch.
func (n *Node) restoreState(storedBatch uint64) (*state.State, error) {
	restored, err := n.readSnapshot()
	if err == nil && restored.Batch() > storedBatch {
		err = fmt.Errorf("log ends at batch %d, before the snapshot at batch %d: %w", storedBatch, restored.Batch(), storage.ErrCorrupt)
	}
	if errors.Is(err, storage.ErrCorrupt) {
		n.environment.Logger().Error("discarding the snapshot", "error", err)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return restored, err
	}
	return state.New(n.config.Genesis, n.shards), removeFile(n.config.FS, snapshotName)
}

func (n *Node) readSnapshot() (restored *state.State, err error) {
	content, err := storage.ReadFile(n.config.FS, snapshotName)
	if err != nil {
		return nil, err
	}
	decoder := codec.NewDecoder(content)
	if networkID := decoder.Hash(); networkID != n.network.ID {
		decoder.Failf("network is %s, expected %s", networkID, n.network.ID)
	}
	if err = decoder.Err(); err == nil {
		restored, err = state.Restore(&n.network.Parameters, n.shards, content[decoder.Offset():])
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", snapshotName, err)
	}
	return restored, nil
}

func removeFile(directory storage.FS, name string) error {
	if err := directory.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return directory.Sync()
}
