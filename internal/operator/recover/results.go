package recover

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	resultarchive "kiwara.example/kiwara/internal/ledger/archive"
	inputarchive "kiwara.example/kiwara/internal/matcher/archive"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// resultReader finds each batch's result in the first source that has it.
type resultReader struct {
	network *protocol.Network
	// logs holds those of every one of ledgerDirectories.
	logs              []*ledgerLog
	ledgerDirectories []*ledgerDirectory
	// archive is nil if there are no stores.
	archive       *resultarchive.Reader
	archivedBatch uint64
	directories   directoryReplays
	inputs        archiveReplay
}

// addLogs opens the logs of source. Their read errors fail a plan only if the other sources do not make up for them.
func (r *resultReader) addLogs(source Source, loss Loss) error {
	guard := &readGuard{node: source.Node, passesEIO: true}
	source.FS = guard.wrapFS(source.FS)
	logs, err := openLogs(r.network, source, r.archive)
	r.logs = append(r.logs, logs...)
	if err != nil {
		return err
	}
	directory, err := newLedgerDirectory(r.network, source, logs)
	if err != nil {
		return err
	}
	for _, log := range logs {
		log.guard, log.retainedShards = guard, directory.selectRetainedShards(r.network, log, loss)
	}
	r.ledgerDirectories = append(r.ledgerDirectories, directory)
	return nil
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
	hasFormerVoter := slices.ContainsFunc(r.logs, func(log *ledgerLog) bool { return len(log.retainedShards) < len(log.shards) })
	return !hasFormerVoter || r.isRetainedInLogs(batch), nil
}

// isRetainedInLogs reports whether the replicas that resume have every shard of batch, so that an empty node can fetch it.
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
func (r *resultReader) checkLogsEndAt(lastBatch uint64, statedVoters *protocol.Voters) error {
	for _, log := range r.logs {
		if settledBatch := r.network.ComputeProvenSettledBatch(log.LastBatch()); settledBatch > lastBatch {
			return fmt.Errorf("%s shows that batch %d has settled", log.node, settledBatch)
		}
	}
	return r.checkReadQuorum(lastBatch, statedVoters)
}
