package history

import (
	"cmp"
	"time"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/proof"
)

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
	// These end a page of pruned batches, whose reads take far longer.
	maxArchivedPageTime     = 200 * time.Millisecond
	maxArchivedPageRequests = 12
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
	reply                           ledgerrpc.Reply
	readCount, readBytes, pageBytes int
	candidates                      Candidates
	// isArchived says on which side of the store's first batch the whole page lies.
	isArchived  bool
	archiveCost ReadCost
}

// ScanHistory answers a query for which IsHistory holds, over synced batches.
// It scans at least one batch unless the range is empty.
func (s *Store) ScanHistory(query *ledgerrpc.Query) (ledgerrpc.Reply, error) {
	scan := pageScan{store: s, query: query, reply: ledgerrpc.Reply{Cost: pageCost}, isArchived: s.IsPruned(query.GetScanBatch(0))}
	for reply := &scan.reply; reply.ScannedCount < min(query.BatchCount(), maxPageBatches); reply.ScannedCount++ {
		if query.Kind == ledgerrpc.QueryOrderEnd && len(reply.Entries) > 0 {
			break
		}
		batch := query.GetScanBatch(reply.ScannedCount)
		if reply.ScannedCount > 0 && scan.isAtArchiveBound(batch) {
			break
		}
		isCandidate, err := scan.isCandidate(batch)
		if isCandidate {
			if scan.isFull() {
				break
			}
			err = scan.readBatch(batch)
		}
		if err != nil {
			return ledgerrpc.Reply{Status: ledgerrpc.StatusUnavailable, Cost: reply.Cost}, err
		}
	}
	scan.reply.Cost += scan.archiveCost.Time
	return scan.reply, nil
}

// isAtArchiveBound ends a page that has read a pruned record at a batch that is the same on every
// shard, because a gateway discards what one shard has scanned beyond another.
func (p *pageScan) isAtArchiveBound(batch uint64) bool {
	if isPruned := p.store.IsPruned(batch); !isPruned || !p.isArchived {
		return isPruned != p.isArchived
	}
	startsBlock := min(batch, p.query.GetScanBatch(p.reply.ScannedCount-1))%blockBatches == 0
	return (startsBlock && p.readCount > 0) || p.archiveCost.Time >= maxArchivedPageTime || p.archiveCost.RequestCount >= maxArchivedPageRequests
}

func (p *pageScan) readEntry(batch uint64, shards []int) (*ledgerrpc.Entry, error) {
	switch {
	case !p.isArchived:
		return p.store.Read(batch)
	case p.query.Kind == ledgerrpc.QueryProvenHistory:
		return p.store.options.Archive.ReadEntry(batch, shards, &p.archiveCost)
	default:
		return p.store.options.Archive.ReadSections(batch, shards, p.query, &p.archiveCost)
	}
}

func (p *pageScan) isFull() bool {
	return p.readCount == maxPageReads || p.readBytes >= maxPageReadBytes || p.pageBytes >= min(maxPageBytes, cmp.Or(p.query.MaxBytes, maxPageBytes)) ||
		(p.query.NewestFirst && p.pageBytes > 0 && p.readBytes >= maxNewestReadBytes)
}

func (p *pageScan) readBatch(batch uint64) error {
	shards := append([]int{p.query.Shard}, p.query.ExtraShards...)
	entry, err := p.readEntry(batch, shards)
	if err != nil {
		return err
	}
	p.readCount, p.readBytes = p.readCount+1, p.readBytes+entry.DataBytes()
	p.reply.Cost += recordCost + time.Duration(entry.DataBytes())*byteCost
	if p.query.Kind == ledgerrpc.QueryBatchTime {
		p.reply.TimeMS = entry.Certificate.Header.TimeMS
	}
	selected := ledgerrpc.Entry{Certificate: entry.Certificate}
	for _, slice := range entry.SelectShards(shards).Slices {
		if data := p.selectRecords(&slice); data != nil {
			selected.Slices = append(selected.Slices, ledgerrpc.Slice{Shard: slice.Shard, Data: data})
		}
	}
	if len(selected.Slices) > 0 {
		p.reply.Entries, p.pageBytes = append(p.reply.Entries, selected), p.pageBytes+selected.DataBytes()
	}
	return nil
}

// isCandidate reports whether batch may have a section of the query. Instruments
// are not indexed, because an active one has a section in most batches.
func (p *pageScan) isCandidate(batch uint64) (bool, error) {
	isScanCheaper := uint64(len(p.query.Traders)/lookupsPerRecord) >= p.query.BatchCount()
	if len(p.query.Instruments) > 0 || p.query.AllInstruments || p.query.Kind == ledgerrpc.QueryBatchTime || isScanCheaper {
		return true, nil
	}
	var err error
	switch volume := p.store.findVolume(batch); {
	case !p.isArchived && !volume.hasBatch(batch):
		return true, nil
	case batch-p.candidates.FirstBatch < p.candidates.BatchCount && (p.isArchived || p.candidates.FirstBatch >= volume.firstBatch):
	case p.isArchived:
		p.candidates, err = p.store.options.Archive.FindCandidates(batch, p.query, &p.archiveCost)
	default:
		block, _ := volume.index.splitBatch(batch)
		p.candidates, p.reply.Cost = volume.index.findBatches(block, p.query), p.reply.Cost+blockCost
	}
	p.reply.HasParts = p.reply.HasParts || p.candidates.hasParts
	return err == nil && p.candidates.offsets.contains(int(batch-p.candidates.FirstBatch)), err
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
	case p.query.Kind == ledgerrpc.QueryHistory:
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
