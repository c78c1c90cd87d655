package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"kiwara.example/kiwara/internal/codec"
	"kiwara.example/kiwara/internal/ledger/archive"
	"kiwara.example/kiwara/internal/ledger/state"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/storage"
)

// The snapshot file only shortens the start; the log alone restores everything.
//
//	version u8, network ID, archive.Checkpoint as three uvarints, state snapshot
const (
	snapshotName    = "snapshot"
	snapshotVersion = 1
)

// startSnapshotIfDue takes a snapshot once per SnapshotIntervalBatches. Each
// node has its own phase, so that siblings do not pause their reads together.
func (n *Node) startSnapshotIfDue() {
	interval := n.network.Parameters.SnapshotIntervalBatches
	phase := uint64(n.config.Index) * interval / uint64(len(n.network.Ledgers))
	if n.snapshotting || n.appliedBatch%interval != phase {
		return
	}
	n.snapshotting = true
	var batch uint64
	var encoded []byte
	var err error
	finish := func() {
		if n.snapshotting = false; err != nil {
			n.environment.Logger().Warn("skipped a snapshot", "batch", batch, "error", err)
			return
		}
		n.snapshotBatch, n.snapshotBytes = batch, len(encoded)
	}
	capacity := n.snapshotBytes + n.snapshotBytes/4
	n.stateQueue.Run(func() {
		batch, encoded = n.store.state.Batch(), n.store.state.AppendSnapshot(make([]byte, 0, capacity))
	}, func() {
		n.fileQueue.Run(func() { err = n.writeSnapshot(batch, encoded) }, finish)
	})
}

// writeSnapshot runs in the file queue.
func (n *Node) writeSnapshot(batch uint64, encodedState []byte) error {
	if err := n.store.archive.WriteIndexes(); err != nil {
		return err
	}
	checkpoint, err := n.store.archive.GetCheckpoint(batch)
	if err != nil {
		return err
	}
	return storage.WriteFile(n.config.FS, snapshotName, encodeSnapshotHeader(n.network.ID, checkpoint), encodedState)
}

func encodeSnapshotHeader(networkID protocol.Hash, checkpoint archive.Checkpoint) []byte {
	header := append([]byte{snapshotVersion}, networkID[:]...)
	for _, value := range []uint64{checkpoint.Block, checkpoint.Position.Segment, uint64(checkpoint.Position.Offset)} {
		header = binary.AppendUvarint(header, value)
	}
	return header
}

func (n *Node) readSnapshot() (checkpoint archive.Checkpoint, restored *state.State, err error) {
	content, err := storage.ReadFile(n.config.FS, snapshotName)
	if err != nil {
		return checkpoint, nil, err
	}
	decoder := codec.NewDecoder(content)
	decoder.Version(snapshotVersion)
	if networkID := decoder.Hash(); networkID != n.network.ID {
		decoder.Failf("network is %s, expected %s", networkID, n.network.ID)
	}
	checkpoint.Block = decoder.Uvarint()
	checkpoint.Position = storage.Position{Segment: decoder.Uvarint(), Offset: int64(decoder.Uvarint())}
	if err = decoder.Err(); err == nil {
		restored, err = state.Restore(&n.network.Parameters, n.shards, content[decoder.Offset():])
	}
	if err != nil {
		return checkpoint, nil, fmt.Errorf("%s: %w", snapshotName, err)
	}
	return checkpoint, restored, nil
}

func removeSnapshot(directory storage.FS) error {
	if err := directory.Remove(snapshotName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return directory.Sync()
}
