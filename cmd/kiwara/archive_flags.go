package main

import "kiwara.example/kiwara/internal/node/config"

// archiveFlags switches on the archiving of a local cluster.
type archiveFlags struct {
	Archive               bool   `help:"Archive to the directories archive-0 and archive-1 in the cluster's directory, and prune the ledger."`
	ArchiveRetention      uint64 `default:"300" placeholder:"BATCHES" help:"With --archive, the batches that the ledger keeps (${default}). 0 keeps all."`
	ArchiveSnapshotStride uint64 `default:"2" placeholder:"N" help:"With --archive, archive every Nth snapshot (${default})."`
}

func (f archiveFlags) buildArchiveConfig() *config.Archive {
	if !f.Archive {
		return nil
	}
	return &config.Archive{RetainedBatches: f.ArchiveRetention, SnapshotStride: f.ArchiveSnapshotStride}
}
