package audit

import (
	"cmp"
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
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// ledgerAudit reads the logs of several ledger nodes in step, and applies each
// batch to one state that covers all of their shards.
type ledgerAudit struct {
	network *protocol.Network
	report  *Report
	// logs holds the logs that have neither ended nor failed a check.
	logs []ledgerLog
	// state is nil if a log is pruned.
	state     *state.State
	validator *state.Validator
	// verified is the last certificate whose signatures were checked.
	verified protocol.ResultCertificate
	// previousDigest is zero before the first batch of pruned logs.
	previousDigest protocol.Hash
}

type ledgerLog struct {
	node     node.ID
	readNext func() (*ledgerrpc.Entry, error, bool)
	stopScan func()
	// hostedShards are those of its shards that the node has kept in every later placement. Each record must have them.
	hostedShards []int
}

func newLedgerAudit(genesis *protocol.Genesis, network *protocol.Network, sources []Source, report *Report) *ledgerAudit {
	audit := &ledgerAudit{network: network, report: report}
	for _, source := range sources {
		for _, assignment := range ledgerrpc.ListAssignments(network, source.Node.Index) {
			directory, err := ledger.OpenGroupDirectory(source.FS, assignment)
			if err == nil {
				var firstBatch uint64
				firstBatch, err = history.ReadFirstBatch(directory)
				report.PrunedBatch = max(report.PrunedBatch, firstBatch-1)
			}
			if err != nil {
				report.addFailure(source.Node, err)
				continue
			}
			readNext, stopScan := iter.Pull2(history.ScanEntries(directory))
			audit.logs = append(audit.logs, ledgerLog{source.Node, readNext, stopScan, listKeptShards(network, source.Node.Index, assignment)})
			report.Shards = append(report.Shards, assignment.Shards...)
		}
	}
	slices.Sort(report.Shards)
	report.Shards = slices.Compact(report.Shards)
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

func (a *ledgerAudit) hasEveryShard() bool { return len(a.report.Shards) == a.report.ShardCount }

// checkNextBatch returns the next batch, or io.EOF once no log has it for some shard.
func (a *ledgerAudit) checkNextBatch() (*ledgerrpc.Entry, error) {
	merged := &ledgerrpc.Entry{}
	var endedNodes []node.ID
	a.logs = slices.DeleteFunc(a.logs, func(log ledgerLog) bool {
		entry, err, hasNext := log.readNext()
		for hasNext && err == nil && entry.Batch() <= a.report.PrunedBatch {
			entry, err, hasNext = log.readNext()
		}
		if hasNext && err == nil {
			if err = a.mergeEntry(merged, entry, log.hostedShards); err == nil {
				return false
			}
		}
		if log.stopScan(); err != nil {
			a.report.addFailure(log.node, err)
		} else if len(log.hostedShards) > 0 {
			endedNodes = append(endedNodes, log.node)
		}
		return true
	})
	slices.SortFunc(merged.Slices, func(a, b ledgerrpc.Slice) int { return a.Shard - b.Shard })
	merged.Slices = slices.CompactFunc(merged.Slices, func(a, b ledgerrpc.Slice) bool { return a.Shard == b.Shard })
	if len(a.logs) == 0 {
		return nil, io.EOF
	}
	if len(merged.Slices) < len(a.report.Shards) {
		a.report.addUnchecked("the batches after %d, which the ledger nodes have for only %d of their %d shards", a.report.LastBatch, len(merged.Slices), len(a.report.Shards))
		return nil, io.EOF
	}
	for _, id := range slices.Compact(endedNodes) {
		a.report.addUnchecked("%s has no batch after %d, so other replicas supplied the later ones", id, merged.Batch()-1)
	}
	a.previousDigest = merged.Certificate.Header.Digest(a.network)
	var err error
	if a.state != nil {
		_, err = a.validator.Validate(merged)
		err = cmp.Or(err, a.state.Apply(merged))
	}
	if a.hasEveryShard() {
		err = cmp.Or(err, checkZeroSum(merged))
	}
	return merged, err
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

// sumAssets adds up the final balances.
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
