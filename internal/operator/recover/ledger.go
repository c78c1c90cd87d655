package recover

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"sort"

	"kiwara.example/kiwara/internal/ledger"
	resultarchive "kiwara.example/kiwara/internal/ledger/archive"
	"kiwara.example/kiwara/internal/ledger/history"
	ledgersnapshot "kiwara.example/kiwara/internal/ledger/snapshot"
	"kiwara.example/kiwara/internal/ledger/state"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const syncIntervalBatches = 256

// ledgerLog is the history of some shards on one ledger node.
type ledgerLog struct {
	*history.Store
	node      node.ID
	directory storage.FS
	shards    []int
}

// openLogs also returns the logs that it opened before an error. archive may be nil.
func openLogs(network *protocol.Network, source Source, archive *resultarchive.Reader) (logs []*ledgerLog, err error) {
	options := history.Options{FillRandom: func(buffer []byte) { rand.Read(buffer) }}
	if archive != nil {
		options.Archive = archive
	}
	for _, assignment := range ledgerrpc.ListAssignments(network, source.Node.Index) {
		log := &ledgerLog{node: source.Node, shards: assignment.Shards}
		if log.directory, err = ledger.OpenGroupDirectory(source.FS, assignment); err == nil {
			log.Store, err = history.Open(log.directory, options)
		}
		if err != nil {
			return logs, fmt.Errorf("%s: %w", source.Node, err)
		}
		logs = append(logs, log)
	}
	return logs, nil
}

func closeLogs(logs []*ledgerLog) (err error) {
	for _, log := range logs {
		err = errors.Join(err, log.Close())
	}
	return err
}

// ledgerInstaller makes a ledger node's logs end where the matchers resume.
type ledgerInstaller struct {
	*Installation
	archive       *resultarchive.Reader
	archivedBatch uint64
}

func (i *Installation) installLedger(ctx context.Context) (err error) {
	installer := ledgerInstaller{Installation: i}
	if installer.archive, installer.archivedBatch, err = openResultArchive(i.Network, i.Stores); err != nil {
		return err
	}
	if err := installer.discardVoidResults(); err != nil {
		return fmt.Errorf("discard the batches after %d; move the data directory away and repeat this command: %w", i.Plan.LastBatch, err)
	}
	logs, err := openLogs(i.Network, i.Target, installer.archive)
	for index := 0; index < len(logs) && err == nil; index++ {
		if err = installer.skipArchivedBatches(logs[index]); err == nil {
			err = installer.extendLog(ctx, logs[index])
		}
	}
	return errors.Join(err, closeLogs(logs))
}

// discardVoidResults removes the skipped batches that reached this node and not every shard.
func (i *ledgerInstaller) discardVoidResults() error {
	logs, err := openLogs(i.Network, i.Target, i.archive)
	for _, log := range logs {
		if log.LastBatch()+1 >= i.Plan.GetResumeBatch() {
			err = errors.Join(err, log.Close())
			continue
		}
		files := ledgersnapshot.Files{Directory: log.directory, Network: i.Network}
		err = errors.Join(err, files.RemoveAfter(i.Plan.LastBatch), log.DiscardAfter(i.Plan.LastBatch))
	}
	return err
}

// skipArchivedBatches starts an empty log at the newest archived snapshot, so that the installation does not grow with
// the network's age. A matcher's snapshot lacks some of what the ledger keeps of batches under rules 1.
func (i *ledgerInstaller) skipArchivedBatches(log *ledgerLog) error {
	if !i.IsPruning || log.LastBatch() > 0 || i.Network.RulesAt(1) == protocol.Rules1 {
		return nil
	}
	snapshots, err := listArchivedSnapshots(i.Genesis, i.Network, i.Stores)
	if err != nil {
		return err
	}
	newest, err := snapshots.restoreNewest(min(i.archivedBatch, i.Plan.LastBatch))
	if err != nil {
		return err
	}
	rows := newest.Snapshot()
	batch := rows.Header().Batch
	if batch == 0 {
		return nil
	}
	imported := state.Import(state.Config{Genesis: i.Genesis, Shards: log.shards, HashSeed: mathrand.Uint64()}, batch, rows.ScanShardState)
	if err := (ledgersnapshot.Files{Directory: log.directory, Network: i.Network}).Write(imported.TakeSnapshot(nil)); err != nil {
		return err
	}
	return log.Prune(batch - (batch-1)%resultarchive.CountSegmentBatches(i.Network))
}

// extendLog stops at a batch that only other ledger nodes have, which the node fetches once it runs.
func (i *ledgerInstaller) extendLog(ctx context.Context, log *ledgerLog) error {
	for batch := log.LastBatch() + 1; batch < i.Plan.GetResumeBatch() && ctx.Err() == nil; batch++ {
		entry, err := i.readEntry(batch, log.shards)
		if entry == nil || err != nil {
			i.MissingBatch = batch
			return errors.Join(err, log.Sync())
		}
		if log.Append(entry); batch%syncIntervalBatches == 0 {
			if err := log.Sync(); err != nil {
				return err
			}
		}
		i.OnBatch(batch)
	}
	return errors.Join(log.Sync(), ctx.Err())
}

// readEntry returns nil if batch is neither skipped, in the plan nor archived.
func (i *ledgerInstaller) readEntry(batch uint64, shards []int) (entry *ledgerrpc.Entry, err error) {
	results := i.Plan.Results
	index := sort.Search(len(results), func(index int) bool { return results[index].Header.Batch >= batch })
	switch placeholder := ledgerrpc.FindPlaceholder(i.Network, batch); {
	case placeholder != nil:
		entry = placeholder.SelectShards(shards)
	case index < len(results) && results[index].Header.Batch == batch:
		entry, err = i.readRecomputed(results[index], shards)
	case batch <= i.archivedBatch:
		entry, err = i.archive.ReadEntry(batch, shards)
	}
	return entry, err
}

func (i *ledgerInstaller) readRecomputed(certificate protocol.ResultCertificate, shards []int) (*ledgerrpc.Entry, error) {
	name := formatResultName(certificate.Header.Batch)
	content, err := storage.ReadFile(i.Files, name)
	if err != nil {
		return nil, err
	}
	entry, err := ledgerrpc.DecodeEntry(content)
	entry = &ledgerrpc.Entry{Certificate: certificate, Slices: entry.SelectShards(shards).Slices}
	for index, slice := range entry.Slices[:min(len(entry.Slices), len(shards))] {
		err = errors.Join(err, slice.Verify(i.Network, &certificate.Header), protocol.CheckRange("shard", slice.Shard, shards[index], shards[index]))
	}
	if err := errors.Join(err, protocol.CheckRange("slice count", len(entry.Slices), len(shards), len(shards))); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return entry, nil
}
