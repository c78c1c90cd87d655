package history

import (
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

// ScanHistory answers a ledgerrpc.QueryHistory or ledgerrpc.QueryOrderEnd over synced batches.
// It scans at least one batch unless the range is empty.
func (s *Store) ScanHistory(query *ledgerrpc.Query) (ledgerrpc.Reply, error) {
	var reply ledgerrpc.Reply
	var readCount, readBytes, pageBytes int
	candidatesByBlock := map[uint64]batchSet{}
	for batchCount := min(query.BatchCount(), maxPageBatches); reply.ScannedCount < batchCount; reply.ScannedCount++ {
		if query.Kind == ledgerrpc.QueryOrderEnd && len(reply.Entries) > 0 {
			break
		}
		batch := query.GetScanBatch(reply.ScannedCount)
		if !s.isCandidate(query, batch, candidatesByBlock) {
			continue
		}
		if readCount == maxPageReads || readBytes >= maxPageReadBytes || pageBytes >= maxPageBytes ||
			(query.NewestFirst && pageBytes > 0 && readBytes >= maxNewestReadBytes) {
			break
		}
		entry, err := s.Read(batch)
		if err != nil {
			return ledgerrpc.Reply{}, err
		}
		readCount, readBytes = readCount+1, readBytes+entry.DataBytes()
		if selected := selectSections(entry, query); len(selected.Slices) > 0 {
			reply.Entries = append(reply.Entries, selected)
			pageBytes += selected.DataBytes()
		}
	}
	return reply, nil
}

// isCandidate reports whether batch may have a section of query. Instruments
// are not indexed, because an active one has a section in most batches.
// candidatesByBlock is a cache, keyed by the first batch of the block.
func (s *Store) isCandidate(query *ledgerrpc.Query, batch uint64, candidatesByBlock map[uint64]batchSet) bool {
	volume := s.findVolume(batch)
	if len(query.Instruments) > 0 || query.AllInstruments || batch > volume.syncedBatch.Load() {
		return true
	}
	block, offset := volume.index.splitBatch(batch)
	candidates, found := candidatesByBlock[batch-uint64(offset)]
	if !found {
		candidates = volume.index.findBatches(block, query)
		candidatesByBlock[batch-uint64(offset)] = candidates
	}
	return candidates.contains(offset)
}

func selectSections(entry *ledgerrpc.Entry, query *ledgerrpc.Query) ledgerrpc.Entry {
	selected := ledgerrpc.Entry{Certificate: entry.Certificate}
	for _, slice := range entry.SelectShards(append([]int{query.Shard}, query.ExtraShards...)).Slices {
		if data := selectRecords(slice.Data, query); data != nil {
			selected.Slices = append(selected.Slices, ledgerrpc.Slice{Shard: slice.Shard, Data: data})
		}
	}
	return selected
}

// selectRecords returns nil if slice has nothing that query asks for.
func selectRecords(slice []byte, query *ledgerrpc.Query) []byte {
	if query.Kind == ledgerrpc.QueryOrderEnd {
		return selectOrderEnd(slice, query)
	}
	if selected, sectionCount := ledgerrpc.SelectSections(slice, query.SelectsSection); sectionCount > 0 {
		return selected
	}
	return nil
}
