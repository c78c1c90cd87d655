package recover

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/ledger"
	resultarchive "kiwara.example/kiwara/internal/ledger/archive"
	inputarchive "kiwara.example/kiwara/internal/matcher/archive"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// resultReader finds each batch's result in the first source that has it.
type resultReader struct {
	network *protocol.Network
	logs    []*ledgerLog
	// archive is nil if there are no stores.
	archive       *resultarchive.Reader
	archivedBatch uint64
	directories   directoryReplays
	inputs        archiveReplay
}

// addLogs opens the logs of source. Their read errors fail a plan only if the other sources do not make up for them.
func (r *resultReader) addLogs(source Source) error {
	guard := &readGuard{node: source.Node, passesEIO: true}
	logs, err := openLogs(r.network, Source{source.Node, guard.wrapFS(source.FS)}, r.archive)
	for _, log := range logs {
		log.guard, r.logs = guard, append(r.logs, log)
	}
	return err
}

// findReadError returns nil unless a log may hold a batch that could not be read.
func (r *resultReader) findReadError() error {
	for _, log := range r.logs {
		if err := log.guard.getError(); err != nil {
			return err
		} else if log.NeedsRescan() {
			return fmt.Errorf("the log of %s has read errors", log.node)
		}
	}
	return nil
}

// readResult returns every shard's slice, without signatures if the batch was recomputed. The error
// says why each source lacks the batch. Calls must be in increasing batch order.
func (r *resultReader) readResult(batch uint64, previousDigest protocol.Hash) (*ledgerrpc.Entry, error) {
	if placeholder := ledgerrpc.FindPlaceholder(r.network, batch); placeholder != nil {
		return placeholder, nil
	}
	readDirectories := func(batch uint64) (*ledgerrpc.Entry, error) {
		return r.directories.recomputeBatch(batch, previousDigest)
	}
	var failures error
	for _, read := range []func(uint64) (*ledgerrpc.Entry, error){r.readLogs, r.readArchive, readDirectories, r.inputs.recomputeBatch} {
		entry, err := read(batch)
		if entry != nil {
			return entry, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}

// findCertifiedDigest is the digestFinder of every source. It asks the stores only for a batch that ends a segment of inputs.
func (r *resultReader) findCertifiedDigest(batch uint64) (protocol.Hash, error) {
	return r.searchDigest(batch, r.inputs.findCertifiedDigest, r.findArchivedDigest)
}

// findOtherDigest is findCertifiedDigest without what accompanies the archived inputs.
func (r *resultReader) findOtherDigest(batch uint64) (protocol.Hash, error) {
	return r.searchDigest(batch, r.findArchivedDigest)
}

func (r *resultReader) searchDigest(batch uint64, storeFinders ...digestFinder) (protocol.Hash, error) {
	if recovery := r.network.FindRecovery(batch + 1); recovery != nil && recovery.LastBatch == batch {
		return recovery.ResultDigest, nil
	}
	finders := []digestFinder{r.findLoggedDigest, func(batch uint64) (protocol.Hash, error) { return r.directories.findSnapshotDigest(batch), nil }}
	if inputarchive.FindSegment(r.network, batch).LastBatch == batch {
		finders = append(finders, storeFinders...)
	}
	for _, findDigest := range finders {
		if digest, err := findDigest(batch); err != nil || digest != (protocol.Hash{}) {
			return digest, err
		}
	}
	return protocol.Hash{}, nil
}

func (r *resultReader) findLoggedDigest(batch uint64) (protocol.Hash, error) {
	var readErr error
	for _, log := range r.logs {
		entry, err := log.Read(batch)
		if storage.IsUnavailable(err) {
			return protocol.Hash{}, err
		} else if storage.IsUnreadable(err) {
			readErr = cmp.Or(readErr, log.guard.getError())
		} else if err == nil && entry.Certificate.Verify(r.network) == nil {
			return entry.Certificate.Header.Digest(r.network), nil
		}
	}
	return protocol.Hash{}, readErr
}

func (r *resultReader) findArchivedDigest(batch uint64) (protocol.Hash, error) {
	if r.archive == nil {
		return protocol.Hash{}, nil
	}
	header, err := r.archive.ReadHeader(batch)
	return selectDigest(r.network, header, err)
}

// selectDigest returns the result of a digestFinder that has read header with readErr.
func selectDigest(network *protocol.Network, header protocol.ResultHeader, readErr error) (protocol.Hash, error) {
	if storage.IsUnavailable(readErr) {
		return protocol.Hash{}, readErr
	} else if readErr != nil {
		return protocol.Hash{}, nil
	}
	return header.Digest(network), nil
}

func (r *resultReader) readArchive(batch uint64) (*ledgerrpc.Entry, error) {
	if batch > r.archivedBatch {
		return nil, fmt.Errorf("the archive's results end at batch %d", r.archivedBatch)
	}
	return r.archive.ReadBatch(batch)
}

func (r *resultReader) readLogs(batch uint64) (*ledgerrpc.Entry, error) {
	merged := &ledgerrpc.Entry{Slices: make([]ledgerrpc.Slice, r.network.Parameters.ShardCount)}
	isMissing := func(shard int) bool { return merged.Slices[shard].Data == nil }
	var failures error
	for _, log := range r.logs {
		if batch > log.LastBatch() || !slices.ContainsFunc(log.shards, isMissing) {
			continue
		}
		if err := r.mergeRecord(merged, log, batch); err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", log.node, err))
		}
	}
	for shard := range merged.Slices {
		if isMissing(shard) {
			return nil, errors.Join(fmt.Errorf("no ledger node's directory has its slice of shard %d", shard), failures)
		}
	}
	return merged, nil
}

func (r *resultReader) mergeRecord(merged *ledgerrpc.Entry, log *ledgerLog, batch uint64) error {
	entry, err := log.Read(batch)
	if err != nil {
		return err
	}
	if !merged.HasSignatures() {
		if err := entry.Certificate.Verify(r.network); err != nil {
			return err
		}
		merged.Certificate = entry.Certificate
	}
	for _, slice := range entry.Slices {
		if err := slice.Verify(r.network, &merged.Certificate.Header); err != nil {
			return err
		}
		merged.Slices[slice.Shard] = slice
	}
	return nil
}

// checkLogsEndAt returns an error unless the logs show that no batch after lastBatch has settled.
func (r *resultReader) checkLogsEndAt(lastBatch uint64) error {
	for _, log := range r.logs {
		if settledBatch := r.network.ComputeProvenSettledBatch(log.LastBatch()); settledBatch > lastBatch {
			return fmt.Errorf("%s shows that batch %d has settled", log.node, settledBatch)
		}
	}
	// The host of an earlier placement counts towards the watermark until it has handed the shard over or is revoked.
	placement := r.network.PlacementAt(lastBatch)
	// A placement settles nothing before its first batch is cut, which needs the earlier placements to have settled nearly as far.
	settlingPlacements := slices.DeleteFunc(slices.Clone(r.network.ListPlacements()), func(pending *protocol.Placement) bool {
		return r.network.ComputeProvenSettledBatch(pending.FirstBatch) > lastBatch
	})
	var possibleHolders []node.ID
	for shard, hosts := range ledgerrpc.ListPossibleHosts(r.network) {
		possibleHolders = nil
		for _, host := range hosts {
			canSettle := slices.ContainsFunc(settlingPlacements, func(settling *protocol.Placement) bool { return slices.Contains(settling.Hosts[shard], host) })
			if id := node.Ledger(host); canSettle && !placement.IsRevoked(id) && !r.isReplicaEndingAt(id, shard, lastBatch) {
				possibleHolders = append(possibleHolders, id)
			}
		}
		if len(possibleHolders) < r.network.ReplicaQuorum() {
			return nil
		}
	}
	return fmt.Errorf("batch %d may have settled; expected the current directories of %v", lastBatch+1, possibleHolders)
}

// isReplicaEndingAt reports whether the logs show that host has stored no batch of shard after lastBatch.
func (r *resultReader) isReplicaEndingAt(host node.ID, shard int, lastBatch uint64) (isEnding bool) {
	// A later log of one directory has replaced an earlier one. The host has several directories while a replacement of its key is pending.
	currentLogs := map[*readGuard]*ledgerLog{}
	for _, log := range r.logs {
		if log.node != host || !slices.Contains(log.shards, shard) {
			continue
		}
		if log.LastBatch() > lastBatch {
			if next, err := log.Read(lastBatch + 1); err != nil || len(next.SelectShards([]int{shard}).Slices) > 0 {
				return false
			}
		}
		currentLogs[log.guard] = log
	}
	for _, log := range currentLogs {
		// A log with read errors may end later than it seems. One that ends much earlier is stale, so what it lacks proves nothing.
		if log.NeedsRescan() {
			return false
		}
		isEnding = isEnding || log.LastBatch() >= r.network.ComputeProvenSettledBatch(lastBatch) || ledger.IsHandedOver(log.directory)
	}
	return isEnding
}
