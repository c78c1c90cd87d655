package config

import (
	"errors"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

const (
	maxArchiveStores     = 8
	minPruningStoreCount = 2
	maxSpoolMiB          = 1 << 30
	maxSnapshotStride    = 1 << 20
)

// Archive configures the archiving of a ledger node or a matcher. Each ignores the other's fields.
type Archive struct {
	// Stores holds directories and the URLs of S3-compatible buckets.
	Stores []string `json:"stores"`
	// RetainedBatches, if not 0, makes a ledger node prune the older batches that it has read back from every store.
	RetainedBatches uint64 `json:"retained_batches,omitempty"`
	// SnapshotStride makes a matcher archive every nth snapshot. It defaults to 2.
	SnapshotStride uint64 `json:"snapshot_stride,omitempty"`
	// MaxSpoolMiB bounds the inputs that a matcher keeps for a store that is down, except those that no store has. It defaults to 16,384.
	MaxSpoolMiB int64 `json:"max_spool_mib,omitempty"`
}

// Validate checks every field but the syntax of the URLs.
func (a *Archive) Validate() error {
	for i, store := range a.Stores {
		if store == "" || slices.Contains(a.Stores[:i], store) {
			return fmt.Errorf("archive.stores[%d] is empty or repeats an earlier store", i)
		}
	}
	if a.RetainedBatches > 0 && len(a.Stores) < minPruningStoreCount {
		return fmt.Errorf("archive.retained_batches is %d, which requires at least %d archive.stores, got %d", a.RetainedBatches, minPruningStoreCount, len(a.Stores))
	}
	return errors.Join(
		protocol.CheckRange("the number of archive.stores", len(a.Stores), 0, maxArchiveStores),
		protocol.CheckRange("archive.snapshot_stride", a.SnapshotStride, 0, maxSnapshotStride),
		protocol.CheckRange("archive.max_spool_mib", a.MaxSpoolMiB, 0, maxSpoolMiB),
	)
}
