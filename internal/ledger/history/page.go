package history

import (
	"cmp"
	"sync"
	"time"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/proof"
)

// recordBuffers saves allocating megabytes for each batch of which a page takes a few records.
var recordBuffers = sync.Pool{New: func() any { return new([]byte) }}

// A page of history ends at the first of these bounds, which keeps a scan to a
// few tens of milliseconds.
const (
	maxPageBatches   = 128 * blockBatches
	maxPageReads     = 512
	maxPageReadBytes = 16 << 20
	maxPageBytes     = 1 << 20
	// maxNewestReadBytes ends a page that is read newest first and is not empty,
	// because its reader rarely needs more.
	maxNewestReadBytes = 1 << 20
)

// The estimated times of a page, of each index block and record that it reads, and of each byte of those records.
const (
	pageCost   = 5 * time.Microsecond
	blockCost  = 50 * time.Microsecond
	recordCost = 10 * time.Microsecond
	byteCost   = time.Nanosecond
	// provenByteCost is for hashing a slice and encoding its proofs.
	provenByteCost = 5 * time.Nanosecond
)

// lookupsPerRecord is the number of traders whose lookups in the index take as long as reading a record.
const lookupsPerRecord = 256

// pageScan is one history query in progress.
type pageScan struct {
	store                           *Store
	query                           *ledgerrpc.Query
	shards                          []int
	reply                           ledgerrpc.Reply
	readCount, readBytes, pageBytes int
	candidates                      Candidates
}

// ScanHistory answers a query for which IsHistory holds, over synced batches. It scans at least
// one batch unless the range is empty. A page is either all pruned or all local.
func (s *Store) ScanHistory(query *ledgerrpc.Query) (ledgerrpc.Reply, error) {
	if skippedCount := s.countSkippedBatches(query); skippedCount > 0 {
		return ledgerrpc.Reply{ScannedCount: min(skippedCount, maxPageBatches), Cost: pageCost}, nil
	}
	scan, scanBatches := pageScan{store: s, query: query, reply: ledgerrpc.Reply{Cost: pageCost}}, (*pageScan).scanLog
	scan.shards = append([]int{query.Shard}, query.ExtraShards...)
	if query.BatchCount() > 0 && s.IsPruned(query.GetScanBatch(0)) {
		scanBatches = (*pageScan).scanArchive
	}
	if err := scanBatches(&scan, min(query.BatchCount(), maxPageBatches)); err != nil {
		return ledgerrpc.Reply{Status: ledgerrpc.StatusUnavailable, Cost: scan.reply.Cost}, err
	}
	return scan.reply, nil
}

// countSkippedBatches returns how many of the first batches of query a disaster recovery has skipped. They have no records.
func (s *Store) countSkippedBatches(query *ledgerrpc.Query) uint64 {
	if s.options.FindRecovery == nil || query.BatchCount() == 0 || query.Kind == ledgerrpc.QueryBatchTime {
		return 0
	}
	batch := query.GetScanBatch(0)
	switch recovery := s.options.FindRecovery(batch); {
	case recovery == nil:
		return 0
	case query.NewestFirst:
		return min(batch-recovery.LastBatch, query.BatchCount())
	default:
		return min(recovery.ResumeBatch-batch, query.BatchCount())
	}
}

func (p *pageScan) scanLog(maxBatchCount uint64) error {
	buffer := recordBuffers.Get().(*[]byte)
	defer recordBuffers.Put(buffer)
	for reply := &p.reply; reply.ScannedCount < maxBatchCount && !p.hasOrderEnd(); reply.ScannedCount++ {
		batch := p.query.GetScanBatch(reply.ScannedCount)
		if reply.ScannedCount > 0 && p.store.IsPruned(batch) {
			break
		}
		if !p.isCandidate(batch) {
			continue
		}
		if p.isFull() {
			break
		}
		entry, err := p.store.readCached(buffer, batch)
		if err == nil {
			err = CheckSlices(entry, p.shards)
		}
		if err != nil {
			return err
		}
		p.addEntry(entry)
	}
	return nil
}

func (p *pageScan) scanArchive(maxBatchCount uint64) error {
	prunedBatch := p.store.FirstBatch() - 1
	if !p.query.NewestFirst {
		maxBatchCount = min(maxBatchCount, prunedBatch+1-p.query.FirstBatch)
	}
	page, err := p.store.options.Archive.ReadPage(p.query, maxBatchCount, prunedBatch)
	if p.reply.Cost += page.Cost; err != nil {
		return err
	}
	p.reply.ScannedCount, p.reply.HasParts = page.ScannedCount, page.HasParts
	firstBatch := p.query.GetScanBatch(0)
	for _, entry := range page.Entries {
		if p.addEntry(entry); p.hasOrderEnd() || p.isFull() {
			p.reply.ScannedCount = max(entry.Batch(), firstBatch) - min(entry.Batch(), firstBatch) + 1
			break
		}
	}
	return nil
}

func (p *pageScan) hasOrderEnd() bool {
	return p.query.Kind == ledgerrpc.QueryOrderEnd && len(p.reply.Entries) > 0
}

func (p *pageScan) isFull() bool {
	return p.readCount == maxPageReads || p.readBytes >= maxPageReadBytes || p.pageBytes >= min(maxPageBytes, cmp.Or(p.query.MaxBytes, maxPageBytes)) ||
		(p.query.NewestFirst && p.pageBytes > 0 && p.readBytes >= maxNewestReadBytes)
}

// addEntry retains none of the slices of entry.
func (p *pageScan) addEntry(entry *ledgerrpc.Entry) {
	p.readCount, p.readBytes = p.readCount+1, p.readBytes+entry.DataBytes()
	p.reply.Cost += recordCost + time.Duration(entry.DataBytes())*byteCost
	if p.query.Kind == ledgerrpc.QueryBatchTime {
		p.reply.TimeMS, p.reply.Proof = entry.Certificate.Header.TimeMS, entry.Certificate.Append(nil)
	}
	selected := ledgerrpc.Entry{Certificate: entry.Certificate}
	for _, slice := range entry.SelectShards(p.shards).Slices {
		if data := p.selectRecords(&slice); data != nil {
			selected.Slices = append(selected.Slices, ledgerrpc.Slice{Shard: slice.Shard, Data: data})
		}
	}
	if len(selected.Slices) > 0 {
		p.reply.Entries, p.pageBytes = append(p.reply.Entries, selected), p.pageBytes+selected.DataBytes()
	}
}

// UsesIndex is false if query reads every batch. Instruments are not indexed, because an active one has a section in most batches.
// An outcome list must not rely on it, because only reading a batch shows that this node has its slice of each shard.
func UsesIndex(query *ledgerrpc.Query) bool {
	if query.Kind == ledgerrpc.QueryOutcomeList {
		return false
	}
	isScanCheaper := uint64(len(query.Traders)/lookupsPerRecord) >= query.BatchCount()
	return len(query.Instruments) == 0 && !query.AllInstruments && query.Kind != ledgerrpc.QueryBatchTime && !isScanCheaper
}

// isCandidate reports whether a local batch may have a section of the query.
func (p *pageScan) isCandidate(batch uint64) bool {
	volume := p.store.findVolume(batch)
	if !UsesIndex(p.query) || !volume.hasBatch(batch) {
		return true
	}
	if batch-p.candidates.FirstBatch >= p.candidates.BatchCount || p.candidates.FirstBatch < volume.firstBatch {
		block, _ := volume.index.splitBatch(batch)
		p.candidates, p.reply.Cost = volume.index.findBatches(block, p.query), p.reply.Cost+blockCost
	}
	p.reply.HasParts = p.reply.HasParts || p.candidates.hasParts
	return p.candidates.Contains(batch)
}

// selectRecords returns nil if slice has nothing that the query asks for.
func (p *pageScan) selectRecords(slice *ledgerrpc.Slice) []byte {
	selected, sectionCount := ledgerrpc.SelectSections(slice.Data, func(section *protocol.Section) bool {
		isSelected := p.query.SelectsSection(section)
		p.reply.HasParts = p.reply.HasParts || (isSelected && section.Kind == protocol.SectionTraderPart)
		return isSelected
	})
	switch {
	case sectionCount == 0:
		return nil
	case p.query.Kind == ledgerrpc.QueryHistory, p.query.Kind == ledgerrpc.QueryOutcomeList:
		return selected
	case p.query.Kind == ledgerrpc.QueryProvenHistory:
		proven, err := proof.ProveSections(slice, p.query.SelectsSection)
		if p.reply.Cost += time.Duration(len(slice.Data)+len(proven)) * provenByteCost; err != nil {
			p.reply.Status = ledgerrpc.StatusUnprovable
		}
		return proven
	default:
		return selectOrderEvents(selected, p.query)
	}
}
