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
		if !ledger.IsHandedOver(log.directory) {
			log.retainedShards = log.SelectStoredShards(log.shards)
		}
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
	var readErr error
	for _, findDigest := range finders {
		digest, err := findDigest(batch)
		if err == nil && digest != (protocol.Hash{}) {
			return digest, nil
		}
		readErr = cmp.Or(readErr, err)
	}
	return protocol.Hash{}, readErr
}

func (r *resultReader) findLoggedDigest(batch uint64) (protocol.Hash, error) {
	certificate, err := r.findLoggedCertificate(batch)
	if err != nil || certificate.Header.Batch == 0 {
		return protocol.Hash{}, err
	}
	return certificate.Header.Digest(r.network), nil
}

// findLoggedCertificate returns the zero certificate if no log has batch.
func (r *resultReader) findLoggedCertificate(batch uint64) (protocol.ResultCertificate, error) {
	var readErr error
	for _, log := range r.logs {
		entry, err := log.Read(batch)
		if storage.IsUnavailable(err) {
			return protocol.ResultCertificate{}, err
		} else if storage.IsUnreadable(err) {
			readErr = cmp.Or(readErr, log.guard.getError())
		} else if err == nil && entry.Certificate.Verify(r.network) == nil {
			return entry.Certificate, nil
		}
	}
	return protocol.ResultCertificate{}, readErr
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

// isInstallable reports whether an empty ledger node gets batch, which a log or the archive has, if the plan omits it.
func (r *resultReader) isInstallable(batch uint64) (bool, error) {
	switch {
	case r.network.FindRecovery(batch) != nil:
		return true, nil
	case batch <= r.archivedBatch:
		_, err := r.archive.ReadBatch(batch)
		if storage.IsUnavailable(err) {
			return false, err
		}
		return err == nil, nil
	}
	hasHandover := slices.ContainsFunc(r.logs, func(log *ledgerLog) bool { return len(log.retainedShards) < len(log.shards) })
	return !hasHandover || r.isRetainedInLogs(batch), nil
}

// isRetainedInLogs reports whether the nodes that still host each shard have batch, so that an empty node can fetch it. A node does
// not open a log that it has handed over, and gets no later batch of a shard that it has handed over.
func (r *resultReader) isRetainedInLogs(batch uint64) bool {
	entry, _ := r.mergeLogs(batch, func(log *ledgerLog) []int { return log.retainedShards })
	return entry != nil
}

func (r *resultReader) readLogs(batch uint64) (*ledgerrpc.Entry, error) {
	return r.mergeLogs(batch, func(log *ledgerLog) []int { return log.shards })
}

// mergeLogs takes the slices of getShards from each log.
func (r *resultReader) mergeLogs(batch uint64, getShards func(*ledgerLog) []int) (*ledgerrpc.Entry, error) {
	merged := &ledgerrpc.Entry{Slices: make([]ledgerrpc.Slice, r.network.Parameters.ShardCount)}
	isMissing := func(shard int) bool { return merged.Slices[shard].Data == nil }
	var failures error
	for _, log := range r.logs {
		if batch > log.LastBatch() || !slices.ContainsFunc(getShards(log), isMissing) {
			continue
		}
		if err := r.mergeRecord(merged, log, batch, getShards(log)); err != nil {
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

func (r *resultReader) mergeRecord(merged *ledgerrpc.Entry, log *ledgerLog, batch uint64, shards []int) error {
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
	for _, slice := range entry.SelectShards(shards).Slices {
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
	var possibleHolders []node.ID
	for shard := range r.network.Parameters.ShardCount {
		if possibleHolders = r.listPossibleSettlers(shard, lastBatch); possibleHolders == nil {
			return nil
		}
	}
	return fmt.Errorf("batch %d may have settled; expected the current directories of %v", lastBatch+1, possibleHolders)
}

// listPossibleSettlers returns the hosts that may have settled a batch of shard after lastBatch, or nil if they form no majority.
func (r *resultReader) listPossibleSettlers(shard int, lastBatch uint64) []node.ID {
	revocations, quorum := r.network.PlacementAt(lastBatch), r.network.ReplicaQuorum()
	joinedIndex, fencedIndex := r.findTakeovers(shard, lastBatch)
	var settlers, unrevokedHolders []int
	for index, placement := range r.network.ListPlacements() {
		// A placement settles nothing before its first batch is cut, which needs the earlier placements to have settled nearly as far.
		if index < fencedIndex || r.network.ComputeProvenSettledBatch(placement.FirstBatch) > lastBatch {
			continue
		}
		var holders []int
		for _, host := range placement.Hosts[shard] {
			// A revoked host keeps settling until a later placement has taken over.
			isRevoked := revocations.IsRevoked(node.Ledger(host))
			if isRevoked && index < joinedIndex || r.isReplicaEndingAt(node.Ledger(host), shard, lastBatch) {
				continue
			}
			if holders = append(holders, host); !isRevoked && !slices.Contains(unrevokedHolders, host) {
				unrevokedHolders = append(unrevokedHolders, host)
			}
		}
		if len(holders) >= quorum {
			settlers = append(settlers, holders...)
		}
	}
	// Release 0.4.0, which cannot run under rules 4, accepts a majority of the unrevoked hosts of different placements.
	if r.network.RulesAt(lastBatch) < protocol.Rules4 && len(unrevokedHolders) >= quorum {
		settlers = append(settlers, unrevokedHolders...)
	}
	slices.Sort(settlers)
	var ids []node.ID
	for _, host := range slices.Compact(settlers) {
		ids = append(ids, node.Ledger(host))
	}
	return ids
}

// findTakeovers returns the index of the last placement in which an added host of shard has stopped joining by lastBatch, and
// that of the last one in which it did so after the earlier placements were fenced. Each is 0 if no log shows that.
func (r *resultReader) findTakeovers(shard int, lastBatch uint64) (joinedIndex, fencedIndex int) {
	placements := r.network.ListPlacements()
	for _, log := range r.logs {
		firstBatch := placements[log.placementIndex].FirstBatch
		// The earlier placements have settled nothing beyond the end of such a log.
		if !slices.Contains(log.shards, shard) || log.LastBatch() < firstBatch || !r.isReplicaEndingAt(log.node, shard, lastBatch) {
			continue
		}
		isJoining := ledger.IsJoining(log.directory)
		isFenced := !isJoining
		// A recovery ends the joining, and leaves its file.
		if !isJoining || slices.ContainsFunc(r.network.ListRecoveries(), func(recovery protocol.Recovery) bool {
			return firstBatch <= recovery.ResumeBatch && recovery.ResumeBatch <= lastBatch+1
		}) {
			joinedIndex = max(joinedIndex, log.placementIndex)
		}
		if isFenced {
			fencedIndex = max(fencedIndex, log.placementIndex)
		}
	}
	return joinedIndex, fencedIndex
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
		if log.isUnconfirmed {
			continue // It may be a copy of a lagging sibling's log.
		}
		isEnding = isEnding || log.LastBatch() >= r.network.ComputeProvenSettledBatch(lastBatch) || ledger.IsHandedOver(log.directory)
	}
	return isEnding
}
