package maintenance

import (
	"encoding/json"
	"fmt"
	"slices"

	resultarchive "kiwara.example/kiwara/internal/ledger/archive"
	inputarchive "kiwara.example/kiwara/internal/matcher/archive"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/archiving"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// archiveDetails is the part of a matcher's or ledger node's details that describes its archiving.
type archiveDetails struct {
	SnapshotBatch uint64            `json:"snapshot_batch"`
	Archive       *archiving.Status `json:"archive"`
}

func reportsArchive(details json.RawMessage) bool {
	var decoded archiveDetails
	return json.Unmarshal(details, &decoded) == nil && decoded.Archive != nil
}

// CountKeys returns the number of keys that the node id has from batch on, pending ones included.
func CountKeys(network *protocol.Network, id node.ID, batch uint64) int {
	return len(slices.CompactFunc(network.ListMembersSince(id, batch), func(a, b protocol.Member) bool { return a.Key == b.Key }))
}

// checkSpools refuses to wipe a matcher that may hold inputs or snapshots that a store lacks. The other matchers prune their
// logs to their stable snapshot. A status covers only its own process's disk, so for any other process only the stores prove a copy.
func (c check) checkSpools() error {
	if !c.Wipe {
		return nil
	}
	var prunedBatch uint64
	archives := map[node.ID]*archiving.Status{}
	for _, id := range c.listRoleNodes() {
		var details archiveDetails
		if json.Unmarshal(c.statuses[id].Details, &details) == nil {
			prunedBatch, archives[id] = max(prunedBatch, details.SnapshotBatch), details.Archive
		}
	}
	archive, isReported := archives[c.Node]
	currentGeneration := CountKeys(c.network, c.Node, 0) - CountKeys(c.network, c.Node, c.highest.batch)
	coversCurrent, coversOther := true, currentGeneration > 0
	if c.Generation != nil {
		coversCurrent = int(*c.Generation) == currentGeneration
		coversOther = !coversCurrent
	}
	if isReported && coversCurrent {
		if err := checkUploaded(c.Node, archive, prunedBatch); err != nil {
			return err
		}
	}
	switch {
	case coversOther:
		return c.checkStoredInputs(prunedBatch, "the process of another of its keys", fmt.Sprintf(
			"A replaced key's process exits with status 0 once a store has all that it holds. --generation %d checks only the key in force", currentGeneration))
	// After a replacement, a status that is not ready may be the previous process's.
	case !isReported || currentGeneration > 0 && !c.statuses[c.Node].Ready:
		return c.checkStoredInputs(prunedBatch, "it", "Start it, so that it uploads and reports its spool")
	}
	return nil
}

// checkStoredInputs returns an error unless Stores have the inputs through prunedBatch, which the silent process may hold.
func (c check) checkStoredInputs(prunedBatch uint64, process, remedy string) error {
	if len(c.Stores) == 0 && c.hasArchive {
		return fmt.Errorf("%s does not report its spool, and no target's configuration names a store that could show its inputs: pass each store as --archive", process)
	} else if len(c.Stores) == 0 {
		return nil
	}
	// A recovery replaces every matcher's directory.
	firstBatch := uint64(1)
	for _, recovery := range c.network.ListRecoveries() {
		firstBatch = max(firstBatch, recovery.ResumeBatch)
	}
	reader := inputarchive.Reader{Network: c.network, Stores: &objectstore.Group{Stores: c.Stores}}
	missing, err := reader.ListMissingInputs(firstBatch, prunedBatch)
	if len(missing) > 0 {
		err = fmt.Errorf("no store has the inputs of batches %d to %d", missing[0].FirstBatch, missing[0].LastBatch)
	}
	if err != nil {
		return fmt.Errorf("%s does not report its spool, and %w. %s", process, err, remedy)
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

// checkArchivedResults reads each shard's batches from Stores. No status shows whether the stores still have a pruned batch.
func (c check) checkArchivedResults(shardBatches []ledgerrpc.BatchRanges) error {
	reader := resultarchive.NewReader(c.network, &objectstore.Group{Stores: c.Stores, IsSequential: true})
	for shard, batches := range shardBatches {
		if batches == nil {
			continue
		}
		if len(c.Stores) == 0 {
			return fmt.Errorf("other replicas of shard %d have pruned the batches %d to %d, and no target's configuration names a store that could show them: pass each store as --archive",
				shard, batches[0].First, batches[0].Last)
		}
		if err := reader.VerifyBatches(shard, batches); err != nil {
			return fmt.Errorf("other replicas of shard %d have pruned batches that it may hold, and %w\nKeep it running with its data, and repair the stores, so that it uploads them", shard, err)
		}
	}
	return nil
}
