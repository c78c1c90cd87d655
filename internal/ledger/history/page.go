package history

import (
	"cmp"
	"time"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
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
)

// The estimated times of a page, of each index block and record that it reads, and of each byte of those records.
const (
	pageCost   = 5 * time.Microsecond
	blockCost  = 50 * time.Microsecond
	recordCost = 10 * time.Microsecond
	byteCost   = time.Nanosecond
)

// pageScan is one history query in progress.
type pageScan struct {
	store                           *Store
	query                           *ledgerrpc.Query
	reply                           ledgerrpc.Reply
	readCount, readBytes, pageBytes int
	// candidates belongs to the block that starts at blockFirstBatch.
	candidates      batchSet
	blockFirstBatch uint64
}

// ScanHistory answers a query for which IsHistory holds, over synced batches.
// It scans at least one batch unless the range is empty.
func (s *Store) ScanHistory(query *ledgerrpc.Query) (ledgerrpc.Reply, error) {
	scan := pageScan{store: s, query: query, reply: ledgerrpc.Reply{Cost: pageCost}}
	for reply := &scan.reply; reply.ScannedCount < min(query.BatchCount(), maxPageBatches); reply.ScannedCount++ {
		if query.Kind == ledgerrpc.QueryOrderEnd && len(reply.Entries) > 0 {
			break
		}
		batch := query.GetScanBatch(reply.ScannedCount)
		if !scan.isCandidate(batch) {
			continue
		}
		if scan.isFull() {
			break
		}
		if err := scan.readBatch(batch); err != nil {
			return ledgerrpc.Reply{Status: ledgerrpc.StatusUnavailable, Cost: reply.Cost}, err
		}
	}
	return scan.reply, nil
}

func (p *pageScan) isFull() bool {
	return p.readCount == maxPageReads || p.readBytes >= maxPageReadBytes || p.pageBytes >= min(maxPageBytes, cmp.Or(p.query.MaxBytes, maxPageBytes)) ||
		(p.query.NewestFirst && p.pageBytes > 0 && p.readBytes >= maxNewestReadBytes)
}

func (p *pageScan) readBatch(batch uint64) error {
	entry, err := p.store.Read(batch)
	if err != nil {
		return err
	}
	p.readCount, p.readBytes = p.readCount+1, p.readBytes+entry.DataBytes()
	p.reply.Cost += recordCost + time.Duration(entry.DataBytes())*byteCost
	selected := ledgerrpc.Entry{Certificate: entry.Certificate}
	for _, slice := range entry.SelectShards(append([]int{p.query.Shard}, p.query.ExtraShards...)).Slices {
		if data := p.selectRecords(slice.Data); data != nil {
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
func (p *pageScan) isCandidate(batch uint64) bool {
	volume := p.store.findVolume(batch)
	if len(p.query.Instruments) > 0 || p.query.AllInstruments || batch > volume.syncedBatch.Load() {
		return true
	}
	block, offset := volume.index.splitBatch(batch)
	if firstBatch := batch - uint64(offset); firstBatch != p.blockFirstBatch {
		candidates, hasParts := volume.index.findBatches(block, p.query)
		p.candidates, p.blockFirstBatch = candidates, firstBatch
		p.reply.HasParts, p.reply.Cost = p.reply.HasParts || hasParts, p.reply.Cost+blockCost
	}
	return p.candidates.contains(offset)
}

// selectRecords returns nil if slice has nothing that the query asks for.
func (p *pageScan) selectRecords(slice []byte) []byte {
	selected, sectionCount := ledgerrpc.SelectSections(slice, func(section *protocol.Section) bool {
		isSelected := p.query.SelectsSection(section)
		p.reply.HasParts = p.reply.HasParts || (isSelected && section.Kind == protocol.SectionTraderPart)
		return isSelected
	})
	switch {
	case sectionCount == 0:
		return nil
	case p.query.Kind == ledgerrpc.QueryHistory:
		return selected
	default:
		return selectOrderEvents(selected, p.query)
	}
}
