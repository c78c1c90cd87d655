package audit

import (
	"errors"
	"slices"

	resultarchive "kiwara.example/kiwara/internal/ledger/archive"
	"kiwara.example/kiwara/internal/matcher/replay"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

// adoptArchivedAmendments takes the live amendments from the newest intact snapshot, because no block holds a
// disaster recovery. Without one, the batches that a recovery has skipped are findings.
func (a *Archive) adoptArchivedAmendments() error {
	const maxSnapshotCount = 3
	batches, err := a.newInputReader().ListSnapshots()
	for _, batch := range slices.Backward(batches[max(0, len(batches)-maxSnapshotCount):]) {
		if err := a.adoptSnapshotAmendments(batch); err == nil || storage.IsUnavailable(err) {
			return err
		}
	}
	return err
}

// adoptSnapshotAmendments changes Network only if the snapshot of batch is certified. The confirmed copies alone do not suffice,
// because the stores also keep those of amendments that a recovery has lost.
func (a *Archive) adoptSnapshotAmendments(batch uint64) error {
	reader := a.newInputReader()
	_, err := replay.RestoreArchived(a.Genesis, reader, batch)
	if err != nil && !storage.IsUnavailable(err) {
		if err = reader.AdoptClaimedAmendments(batch, resultarchive.NewReader(reader.Network, a.Stores).ReadConfirmedAmendment); err == nil {
			_, err = replay.RestoreArchived(a.Genesis, reader, batch)
		}
	}
	amendments := reader.Network.LiveAmendments()
	for index := 0; err == nil && index < len(amendments); index++ {
		err = a.Network.AdoptFinalized(&amendments[index])
	}
	return err
}

// missingAmendmentAdvice accompanies an error of checkNewestSnapshotKeys.
const missingAmendmentAdvice = "pass each amendment up to the last that changed a member as --amendment"

// checkNewestSnapshotKeys returns an error if a key that Network lacks has signed the newest snapshot, whose amendments are then unknown.
func (a *Archive) checkNewestSnapshotKeys() error {
	reader := a.newInputReader()
	if batches, _ := reader.ListSnapshots(); len(batches) > 0 {
		if _, _, err := reader.ReadSnapshot(batches[len(batches)-1]); errors.Is(err, protocol.ErrReplacedKey) {
			return err
		}
	}
	return nil
}
