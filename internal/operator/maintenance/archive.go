package maintenance

import (
	"encoding/json"
	"fmt"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/archiving"
)

// matcherArchive is the part of a matcher's details that describes its archiving.
type matcherArchive struct {
	SnapshotBatch uint64            `json:"snapshot_batch"`
	Archive       *archiving.Status `json:"archive"`
}

// checkSpools refuses to wipe a matcher that may hold inputs or snapshots that a store lacks. The other matchers prune
// their logs to their stable snapshot, and one that was wiped has nothing to upload, so neither proves a further copy.
func (c check) checkSpools() error {
	if !c.Wipe {
		return nil
	}
	var prunedBatch uint64
	archives := map[node.ID]*archiving.Status{}
	for _, id := range c.listRoleNodes() {
		var details matcherArchive
		if json.Unmarshal(c.statuses[id].Details, &details) == nil {
			prunedBatch, archives[id] = max(prunedBatch, details.SnapshotBatch), details.Archive
		}
	}
	if archive, isReported := archives[c.Node]; isReported {
		return checkUploaded(c.Node, archive, prunedBatch)
	}
	// The spool of a silent matcher is dispensable if the others have uploaded the same objects.
	for _, id := range c.listRoleNodes() {
		if err := checkUploaded(id, archives[id], prunedBatch); err != nil {
			return fmt.Errorf("it does not report its spool, and %w", err)
		}
	}
	return nil
}

func checkUploaded(id node.ID, archive *archiving.Status, prunedBatch uint64) error {
	const remedy = "its disk may hold the only copies, so wait for the upload, or repair or replace the store"
	switch {
	case archive == nil:
		return nil
	case archive.Error != "":
		return fmt.Errorf("%s cannot archive after batch %d (%s): %s", id, archive.ArchivedBatch, archive.Error, remedy)
	case archive.ArchivedBatch < prunedBatch:
		return fmt.Errorf("%s has archived the inputs through batch %d, expected batch %d: %s", id, archive.ArchivedBatch, prunedBatch, remedy)
	}
	return nil
}
