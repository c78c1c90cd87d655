package audit

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"

	"kiwara.example/kiwara/internal/ledger"
	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/ledger/state"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

var errPruned = errors.New("the node prunes faster than the audit starts; stop it or audit a copy")

// ledgerAudit reads the logs of several ledger nodes in step, and applies each
// batch to one state that covers all of their shards.
type ledgerAudit struct {
	network *protocol.Network
	report  *Report
	// logs holds the logs that have neither ended nor failed a check.
	logs []*ledgerLog
	// shards holds those of report.Shards that every batch so far has had, and keptShards the hostedShards of all logs.
	shards, keptShards []int
	// nextBatch is the batch that checkNextBatch reads.
	nextBatch uint64
	// state is nil if a log is pruned, and after batches that no log has.
	state     *state.State
	validator *state.Validator
	// verified is the last certificate whose signatures were checked.
	verified protocol.ResultCertificate
	// previousDigest is zero before the first batch of pruned logs, and after batches that no log has.
	previousDigest protocol.Hash
}

type ledgerLog struct {
	node      node.ID
	directory storage.FS
	// nextBatch follows the last batch that was read, or the last gap. resumeBatch follows the last gap, or is 0.
	nextBatch, resumeBatch uint64
	readNext               func() (*ledgerrpc.Entry, error, bool)
	stopScan               func()
	// hostedShards are those of its shards that the node has kept in every later placement. Each record must have them.
	hostedShards []int
	// voidErr is set while the last records that were read are void.
	voidErr error
}

func newLedgerAudit(genesis *protocol.Genesis, network *protocol.Network, sources []Source, report *Report) *ledgerAudit {
	audit := &ledgerAudit{network: network, report: report}
	for _, source := range sources {
		for _, assignment := range ledgerrpc.ListAssignments(network, source.Node.Index) {
			directory, err := ledger.OpenGroupDirectory(source.FS, assignment)
			var firstBatch uint64
			if err == nil {
				firstBatch, err = history.ReadFirstBatch(directory)
				report.PrunedBatch = max(report.PrunedBatch, firstBatch-1)
			}
			if err != nil {
				report.addFailure(source.Node, err)
				continue
			}
			readNext, stopScan := iter.Pull2(history.ScanEntries(directory))
			log := &ledgerLog{source.Node, directory, firstBatch, 0, readNext, stopScan, listKeptShards(network, source.Node.Index, assignment), nil}
			audit.logs, audit.keptShards = append(audit.logs, log), append(audit.keptShards, log.hostedShards...)
			report.Shards = append(report.Shards, assignment.Shards...)
		}
	}
	slices.Sort(report.Shards)
	report.Shards = slices.Compact(report.Shards)
	audit.shards, audit.nextBatch = report.Shards, report.PrunedBatch+1
	if report.PrunedBatch > 0 {
		return audit
	}
	audit.previousDigest = network.ID
	audit.state = state.New(state.Config{Genesis: genesis, Shards: report.Shards, HashSeed: rand.Uint64()})
	audit.validator = audit.state.NewValidator()
	return audit
}

func listKeptShards(network *protocol.Network, ledgerIndex int, assignment ledgerrpc.Assignment) []int {
	kept := slices.Clone(assignment.Shards)
	for _, placement := range network.ListPlacements()[assignment.PlacementIndex:] {
		kept = slices.DeleteFunc(kept, func(shard int) bool { return !slices.Contains(placement.Hosts[shard], ledgerIndex) })
	}
	return kept
}

func (a *ledgerAudit) closeLogs() {
	for _, log := range a.logs {
		log.stopScan()
	}
}

func (a *ledgerAudit) hasEveryShard() bool { return len(a.shards) == a.report.ShardCount }

// readBatch returns io.EOF if l ends before batch, and errPruned if its node has pruned what it needs.
func (l *ledgerLog) readBatch(batch uint64) (*ledgerrpc.Entry, error) {
	entry, err, hasNext := l.readNext()
	for hasNext && err == nil && entry.Batch() < batch {
		l.nextBatch = entry.Batch() + 1
		entry, err, hasNext = l.readNext()
	}
	switch {
	case !hasNext:
		err = io.EOF
	case err == nil && entry.Batch() == batch:
		l.nextBatch = batch + 1
		return entry, nil
	case err == nil:
		err = fmt.Errorf("the log continues at batch %d, expected %d", entry.Batch(), batch)
	}
	if firstBatch, _ := history.ReadFirstBatch(l.directory); firstBatch > l.nextBatch {
		return nil, fmt.Errorf("%s has pruned batch %d: %w", l.node, l.nextBatch, errPruned)
	}
	return nil, err
}

// readServedBatch is readBatch with the placeholder that the node serves instead of a void record. Void records
// that end the log are an error, because nothing shows that the node knows of their recovery.
func (l *ledgerLog) readServedBatch(network *protocol.Network, batch uint64) (*ledgerrpc.Entry, error) {
	entry, err := l.readBatch(batch)
	if err == io.EOF { //nolint:errorlint // Damage may wrap it.
		return nil, cmp.Or(l.voidErr, err)
	} else if err != nil {
		return nil, err
	}
	replacement := history.SelectReplacement(entry, ledgerrpc.FindPlaceholder(network, batch))
	if replacement == nil {
		l.voidErr = nil
		return entry, nil
	}
	if l.voidErr == nil {
		l.voidErr = fmt.Errorf("certificate of batch %d: %w", batch, entry.Certificate.Verify(network))
	}
	return replacement, nil
}

// readPastGaps makes each gap a finding, and returns neither an entry nor an error while the next batch is in one.
// It returns a history.GapError only for a log that is handed over.
func (a *ledgerAudit) readPastGaps(log *ledgerLog) (*ledgerrpc.Entry, error) {
	for log.resumeBatch <= a.nextBatch {
		entry, err := log.readServedBatch(a.network, a.nextBatch)
		var gap history.GapError
		if !errors.As(err, &gap) || len(log.hostedShards) == 0 && ledger.IsHandedOver(log.directory) {
			return entry, err
		}
		a.report.addFailure(log.node, err)
		log.nextBatch, log.resumeBatch = gap.Last+1, gap.Last+1
	}
	return nil, nil
}

// readNextBatch merges the verified records of the logs, and closes each log that ends or fails a check.
func (a *ledgerAudit) readNextBatch() (merged *ledgerrpc.Entry, endedNodes []node.ID, prunedErr error) {
	merged = &ledgerrpc.Entry{}
	a.logs = slices.DeleteFunc(a.logs, func(log *ledgerLog) bool {
		entry, err := a.readPastGaps(log)
		if entry != nil {
			err = a.mergeEntry(merged, entry, log.hostedShards)
		}
		var gap history.GapError
		switch {
		case err == nil:
			return false
		case errors.As(err, &gap):
			a.report.addUnchecked("a log of %s from batch %d on: the node handed its shards over before it had backfilled batches %d to %d",
				log.node, gap.First, gap.First, gap.Last)
		case errors.Is(err, errPruned):
			prunedErr = err
		case err != io.EOF: //nolint:errorlint // Damage may wrap it.
			a.report.addFailure(log.node, err)
		case len(log.hostedShards) > 0:
			endedNodes = append(endedNodes, log.node)
		}
		log.stopScan()
		return true
	})
	slices.SortFunc(merged.Slices, func(a, b ledgerrpc.Slice) int { return a.Shard - b.Shard })
	merged.Slices = slices.CompactFunc(merged.Slices, func(a, b ledgerrpc.Slice) bool { return a.Shard == b.Shard })
	return merged.SelectShards(a.shards), slices.Compact(endedNodes), prunedErr
}

// checkNextBatch returns the next batch, or io.EOF once no log has it.
func (a *ledgerAudit) checkNextBatch() (*ledgerrpc.Entry, error) {
	merged, endedNodes, err := a.readNextBatch()
	for err == nil && len(merged.Slices) == 0 && a.skipMissingBatches() {
		merged, endedNodes, err = a.readNextBatch()
	}
	if err != nil || len(merged.Slices) == 0 {
		return nil, cmp.Or(err, io.EOF)
	}
	if len(merged.Slices) < len(a.shards) {
		a.keepShardsOf(merged)
	}
	for _, id := range endedNodes {
		a.report.addUnchecked("%s has no batch after %d, so other nodes supplied the later ones", id, merged.Batch()-1)
	}
	a.previousDigest, a.nextBatch = merged.Certificate.Header.Digest(a.network), a.nextBatch+1
	if a.state != nil {
		_, err = a.validator.Validate(merged)
		err = cmp.Or(err, a.state.Apply(merged))
	}
	if a.hasEveryShard() {
		err = cmp.Or(err, checkZeroSum(merged))
	}
	return merged, err
}

// skipMissingBatches continues at the first end of a gap, without a state. It returns false unless the next batch is in a gap of every open log.
func (a *ledgerAudit) skipMissingBatches() bool {
	if len(a.logs) == 0 {
		return false
	}
	resumeBatch := slices.MinFunc(a.logs, func(a, b *ledgerLog) int { return cmp.Compare(a.resumeBatch, b.resumeBatch) }).resumeBatch
	if resumeBatch <= a.nextBatch {
		return false
	}
	a.report.addUnchecked("the batches %d to %d, which no given log has, and the balances after them", a.nextBatch, resumeBatch-1)
	a.nextBatch, a.previousDigest, a.state = resumeBatch, protocol.Hash{}, nil
	return true
}

// keepShardsOf continues without the shards that entry lacks, because their nodes have handed them over or their logs have ended.
func (a *ledgerAudit) keepShardsOf(entry *ledgerrpc.Entry) {
	a.sumAssets()
	var remaining, ended []int
	for _, shard := range a.shards {
		if len(entry.SelectShards([]int{shard}).Slices) > 0 {
			remaining = append(remaining, shard)
		} else {
			ended = append(ended, shard)
		}
	}
	a.shards = remaining
	a.report.addUnchecked("the batches after %d on the shards %v, which no given log has", entry.Batch()-1, ended)
	if entry.Batch() == a.report.PrunedBatch+1 {
		// A shard that was handed over before the first batch is not expected.
		a.report.Shards = slices.DeleteFunc(slices.Clone(a.report.Shards), func(shard int) bool {
			return slices.Contains(ended, shard) && !slices.Contains(a.keptShards, shard)
		})
	}
	if a.state != nil {
		a.state.KeepShards(remaining)
		a.validator = a.state.NewValidator()
	}
}

// mergeEntry verifies one node's record and adds its slices to merged.
func (a *ledgerAudit) mergeEntry(merged, entry *ledgerrpc.Entry, hostedShards []int) error {
	header := &entry.Certificate.Header
	for _, shard := range hostedShards {
		if !slices.ContainsFunc(entry.Slices, func(slice ledgerrpc.Slice) bool { return slice.Shard == shard }) {
			return fmt.Errorf("batch %d has no slice of shard %d, which the node hosts", header.Batch, shard)
		}
	}
	if *header != a.verified.Header || !slices.Equal(entry.Certificate.Signatures, a.verified.Signatures) {
		if err := entry.Certificate.Verify(a.network); err != nil {
			return fmt.Errorf("certificate of batch %d: %w", header.Batch, err)
		}
		a.verified = entry.Certificate
	}
	if err := checkPrevious(header, cmp.Or(a.previousDigest, header.Previous)); err != nil {
		return err
	}
	if merged.HasSignatures() && merged.Certificate.Header != *header {
		return fmt.Errorf("batch %d has two certified headers: %+v and %+v", header.Batch, merged.Certificate.Header, *header)
	}
	for _, slice := range entry.Slices {
		if err := slice.Verify(a.network, header); err != nil {
			return err
		}
	}
	merged.Certificate, merged.Slices = entry.Certificate, append(merged.Slices, entry.Slices...)
	return nil
}

func checkPrevious(header *protocol.ResultHeader, previousDigest protocol.Hash) error {
	if header.Previous != previousDigest {
		return fmt.Errorf("batch %d follows header %s, expected %s", header.Batch, header.Previous, previousDigest)
	}
	return nil
}

// checkZeroSum requires an entry with every shard.
func checkZeroSum(entry *ledgerrpc.Entry) error {
	sums := map[protocol.AssetID]int64{}
	for _, slice := range entry.Slices {
		if err := protocol.VisitRecords(slice.Data, func(_ *protocol.Section, record *protocol.Record) {
			if record.Kind == protocol.RecordPosting {
				sums[record.Posting.Asset] += record.Posting.Delta
			}
		}); err != nil {
			return err
		}
	}
	for _, asset := range slices.Sorted(maps.Keys(sums)) {
		if sums[asset] != 0 {
			return fmt.Errorf("the postings of asset %d in batch %d sum to %d, expected 0", asset, entry.Batch(), sums[asset])
		}
	}
	return nil
}

// sumAssets adds up the balances after the last batch of every shard.
func (a *ledgerAudit) sumAssets() {
	if !a.hasEveryShard() || a.state == nil {
		return
	}
	for _, asset := range a.state.AnswerQuery(&ledgerrpc.Query{Kind: ledgerrpc.QueryListings, Batch: a.state.Batch()}).Assets {
		a.report.Assets = append(a.report.Assets, AssetTotal{Symbol: asset.Symbol})
	}
	for balance := range a.state.IterateBalances() {
		total := &a.report.Assets[balance.Asset]
		total.Supply, total.Sum = total.Supply+max(balance.Amount, 0), total.Sum+balance.Amount
	}
	for _, total := range a.report.Assets {
		if total.Sum != 0 {
			a.report.addFinding("the balances of %s sum to %d, expected 0", total.Symbol, total.Sum)
		}
	}
}
