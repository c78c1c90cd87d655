package archive

import (
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/matcher/snapshot"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

// CheckNoOtherRecovery returns an error if the stores show that the network has resumed, among the skipped batches after lastBatch,
// under a recovery that r.Network lacks. They then hold its snapshot, and the inputs that follow it.
func (r Reader) CheckNoOtherRecovery(lastBatch uint64) error {
	batches, err := r.ListSnapshots()
	if err != nil {
		return err
	}
	for _, batch := range batches {
		if batch <= lastBatch || r.Network.CheckNotLost(batch) == nil {
			continue
		}
		content, _, err := r.ReadSnapshot(batch)
		if err == nil && slices.ContainsFunc(snapshot.ReadAmendments(content), func(archived protocol.LiveAmendment) bool {
			isHeld := slices.ContainsFunc(r.Network.LiveAmendments(), func(held protocol.LiveAmendment) bool { return held.HasSameContent(&archived) })
			return archived.Change.Kind == protocol.ChangeRecovery && archived.EffectiveBatch == batch+1 && !isHeld
		}) {
			if _, err = r.ReadInputs(batch + 1); err == nil {
				return fmt.Errorf("the archive has the inputs of another recovery's settled batch %d", batch+1)
			}
		}
		if storage.IsUnavailable(err) {
			return err
		}
	}
	return nil
}
