package recover

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	resultarchive "kiwara.example/kiwara/internal/ledger/archive"
	inputarchive "kiwara.example/kiwara/internal/matcher/archive"
	"kiwara.example/kiwara/internal/matcher/replay"
	"kiwara.example/kiwara/internal/matcher/snapshot"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

// archivedSnapshots is the states from which a recovery can start.
type archivedSnapshots struct {
	genesis *protocol.Genesis
	archive inputarchive.Reader
	// snapshotBatches holds 0, for the genesis, and then the batches of the archived snapshots.
	snapshotBatches []uint64
}

// newStoreGroup requires every store, because any one may be the only one with the last batches.
func newStoreGroup(stores []objectstore.Store) *objectstore.Group {
	return &objectstore.Group{Stores: stores, RequiresEveryStore: true}
}

func listArchivedSnapshots(genesis *protocol.Genesis, network *protocol.Network, stores []objectstore.Store) (archivedSnapshots, error) {
	archive := inputarchive.Reader{Network: network, Stores: newStoreGroup(stores)}
	batches, err := archive.ListSnapshots()
	return archivedSnapshots{genesis, archive, append([]uint64{0}, batches...)}, err
}

// listSnapshotsUpTo omits the snapshots of lost batches.
func (s *archivedSnapshots) listSnapshotsUpTo(lastBatch uint64) (batches []uint64) {
	for _, batch := range s.snapshotBatches {
		if batch <= lastBatch && s.archive.Network.CheckNotLost(batch) == nil {
			batches = append(batches, batch)
		}
	}
	return batches
}

// restoreNewest returns the newest intact state up to lastBatch, which is at least that of the genesis.
func (s *archivedSnapshots) restoreNewest(lastBatch uint64) (*snapshot.State, error) {
	for _, batch := range slices.Backward(s.listSnapshotsUpTo(lastBatch)) {
		if state, err := replay.RestoreArchived(s.genesis, s.archive, batch); err == nil {
			return state, nil
		} else if storage.IsUnavailable(err) {
			return nil, err
		}
	}
	panic("the genesis is unreadable")
}

const replacedKeyAdvice = "A plan without that amendment would lose the later batches, and put the replaced keys in force again. " +
	"Add a data directory or an --amendment that holds it. If the network has no such amendment, remove the altered copy or omit its source"

// adoptLaterSnapshotAmendments takes those of the newest snapshot after batch that the stores' confirmed amendments verify.
// Without one, it returns an error if keys that no source introduces have signed such a snapshot.
func (s *archivedSnapshots) adoptLaterSnapshotAmendments(batch uint64) (keyErr error) {
	for _, laterBatch := range slices.Backward(s.listSnapshotsUpTo(math.MaxUint64)) {
		if laterBatch <= batch {
			break
		}
		reader := inputarchive.Reader{Network: s.archive.Network.Clone(), Stores: s.archive.Stores}
		err := reader.AdoptClaimedAmendments(laterBatch, resultarchive.NewReader(reader.Network, reader.Stores).ReadConfirmedAmendment)
		if err == nil {
			_, err = replay.RestoreArchived(s.genesis, reader, laterBatch)
		}
		switch {
		case err == nil:
			for _, amendment := range reader.Network.LiveAmendments() {
				err = cmp.Or(err, s.archive.Network.AdoptFinalized(&amendment))
			}
			return err
		case storage.IsUnavailable(err):
			return err
		case errors.Is(err, protocol.ErrReplacedKey) && keyErr == nil:
			keyErr = fmt.Errorf("the snapshot of batch %d: %w. %s", laterBatch, err, replacedKeyAdvice)
		}
	}
	return keyErr
}
