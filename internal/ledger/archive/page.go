package archive

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// A page ends at the first of these bounds, after at least one batch.
const (
	maxPageSegments = 256
	maxPageSlices   = 1024
	// maxPageDecodedBytes bounds the estimated length of the partitions that a page decodes.
	maxPageDecodedBytes = 16 << 20
	// maxPageIndexBytes bounds the indexes of each shard, so that they are still cached when their blocks are read.
	maxPageIndexBytes = maxCachedBytes / 2
)

// segmentRead is one shard's part of a page in one segment.
type segmentRead struct {
	id         segmentID
	header     *segmentHeader
	candidates history.Candidates
	// batches is in scan order, and entries holds their slices.
	batches []uint64
	entries []*ledgerrpc.Entry
}

// pageRead reads summaries, then headers, then blocks. The requests of each step are concurrent, so
// a page takes three or four round trips however many segments it covers.
type pageRead struct {
	*Reader
	history.ArchivedPage
	query  *ledgerrpc.Query
	shards []int
	cost   readCost
	// segments is in scan order.
	segments []*segmentRead
}

// ReadPage implements history.Archive.
func (r *Reader) ReadPage(query *ledgerrpc.Query, maxBatchCount, prunedBatch uint64) (history.ArchivedPage, error) {
	p := &pageRead{Reader: r, query: query, shards: append([]int{query.Shard}, query.ExtraShards...)}
	p.ScannedCount = maxBatchCount
	if !history.UsesIndex(query) {
		p.ScannedCount = min(maxBatchCount, uint64(max(1, maxPageSlices/len(p.shards))))
	}
	p.selectSegments(prunedBatch)
	err := p.visitSegments(p.searchIndex)
	if err == nil {
		p.selectBatches()
		err = p.visitSegments(p.readBatches)
	}
	if err == nil {
		err = p.mergeEntries()
	}
	p.Cost = time.Duration(p.cost.total.Load())
	return p.ArchivedPage, err
}

func (p *pageRead) visitSegments(visit func(*segmentRead) error) error {
	failures := make([]error, len(p.segments))
	p.stores.RunRequests(len(p.segments), func(i int) { failures[i] = visit(p.segments[i]) })
	return cmp.Or(failures...)
}

// iterateSegments yields each segment of the page on shard 0, with the number of batches that the scan has before it.
func (p *pageRead) iterateSegments(yield func(segmentID, uint64) bool) {
	for offset := uint64(0); offset < p.ScannedCount; {
		batch := p.query.GetScanBatch(offset)
		id := findSegment(p.network, 0, batch)
		if !yield(id, offset) {
			return
		}
		if p.query.NewestFirst {
			offset += batch + 1 - id.firstBatch
		} else {
			offset += id.getLastBatch() + 1 - batch
		}
	}
}

// selectSegments keeps the segments that no summary rules out. Until it knows the length of an index, it keeps one of each shard.
func (p *pageRead) selectSegments(prunedBatch uint64) {
	summaries, maxCount := p.loadSummaries(prunedBatch), len(p.shards)
	if indexBytes := int(p.lastIndexBytes.Load()); indexBytes > 0 {
		maxCount = min(maxPageSegments, len(p.shards)*maxPageIndexBytes/indexBytes)
	}
	for id, offset := range p.iterateSegments {
		if len(p.segments) >= max(maxCount, 1) {
			p.ScannedCount = offset
			return
		}
		for _, id.shard = range p.shards {
			candidates := history.Candidates{FirstBatch: id.firstBatch, BatchCount: id.batchCount}
			if summary := summaries[id.getSummarySegment(0)]; summary == nil || candidates.SearchSummary(summary, id.getSummaryOffset(), p.query) {
				p.segments = append(p.segments, &segmentRead{id: id, candidates: candidates})
			}
			p.HasParts = p.HasParts || candidates.HasParts()
		}
	}
}

// loadSummaries returns the page's summaries by their first segments, or nil for those that are unusable.
func (p *pageRead) loadSummaries(prunedBatch uint64) map[segmentID]history.Index {
	if !history.UsesIndex(p.query) {
		return nil
	}
	var ids []segmentID
	for id := range p.iterateSegments {
		for _, id.shard = range p.shards {
			if first := id.getSummarySegment(0); !slices.Contains(ids, first) {
				ids = append(ids, first)
			}
		}
	}
	loaded, summaries := make([]history.Index, len(ids)), map[segmentID]history.Index{}
	p.stores.RunRequests(len(ids), func(i int) { loaded[i] = p.getSummary(ids[i], prunedBatch, &p.cost) })
	for i, id := range ids {
		summaries[id] = loaded[i]
	}
	return summaries
}

// searchIndex trusts only a sealed index, because a store could remove a trader from it.
func (p *pageRead) searchIndex(segment *segmentRead) (err error) {
	readHeader := func(acceptsUnsealed bool) (*segmentHeader, error) {
		return readAnyCopy(p.Reader, segment.id, &p.cost, func(opened *segmentCopy) (*segmentHeader, error) {
			if !opened.header.isSealed && !acceptsUnsealed {
				return nil, errUnsealed
			}
			return opened.header, nil
		})
	}
	if segment.header, err = readHeader(false); errors.Is(err, errUnsealed) {
		segment.header, err = readHeader(true)
	}
	switch {
	case err != nil:
	case segment.header.isSealed && history.UsesIndex(p.query):
		segment.candidates.AddMatches(segment.header.index, p.query)
	default:
		segment.candidates.AddEveryBatch()
	}
	return err
}

func (p *pageRead) isSelected(keys keyRange) bool {
	return p.query.Kind == ledgerrpc.QueryProvenHistory || keys.overlapsQuery(p.query)
}

// selectBatches assigns the candidates to their segments, and ends the page once it is full.
func (p *pageRead) selectBatches() {
	sliceCount, decodedBytes, countedBlocks := 0, 0, map[*blockDescriptor]bool{}
	for offset, rest := uint64(0), p.segments; offset < p.ScannedCount && len(rest) > 0; offset++ {
		batch := p.query.GetScanBatch(offset)
		if sliceCount >= maxPageSlices || decodedBytes >= maxPageDecodedBytes {
			p.ScannedCount = offset
			break
		}
		count := 0
		for ; count < len(rest) && batch-rest[count].id.firstBatch < rest[count].id.batchCount; count++ {
			segment := rest[count]
			p.HasParts = p.HasParts || segment.candidates.HasParts()
			if !segment.candidates.Contains(batch) {
				continue
			}
			segment.batches = append(segment.batches, batch)
			sliceCount++
			if block := segment.header.findBlock(batch); !countedBlocks[block] {
				countedBlocks[block] = true
				decodedBytes += block.estimateBytes(segment.header.selectPartitions(block, p.isSelected))
			}
		}
		if count > 0 && p.query.GetScanBatch(offset+1)-rest[0].id.firstBatch >= rest[0].id.batchCount {
			rest = rest[count:]
		}
	}
	p.segments = slices.DeleteFunc(p.segments, func(segment *segmentRead) bool { return len(segment.batches) == 0 })
	p.splitAtBlocks()
}

// splitAtBlocks gives each block a read of its own, so that the blocks of one segment are requested concurrently too.
func (p *pageRead) splitAtBlocks() {
	var split []*segmentRead
	for _, segment := range p.segments {
		for i, batch := range segment.batches {
			if i == 0 || segment.header.findBlock(batch) != segment.header.findBlock(segment.batches[i-1]) {
				split = append(split, &segmentRead{id: segment.id})
			}
			split[len(split)-1].batches = append(split[len(split)-1].batches, batch)
		}
	}
	p.segments = split
}

func (p *pageRead) readBatches(segment *segmentRead) (err error) {
	var stored []uint64
	for _, batch := range segment.batches {
		// A segment that was uploaded before a recovery may hold void results.
		if placeholder := ledgerrpc.FindPlaceholder(p.network, batch); placeholder != nil {
			segment.entries = append(segment.entries, placeholder.SelectShards([]int{segment.id.shard}))
		} else {
			stored = append(stored, batch)
		}
	}
	entries, err := readAnyCopy(p.Reader, segment.id, &p.cost, func(opened *segmentCopy) ([]*ledgerrpc.Entry, error) {
		return opened.readSlices(stored, p.isSelected)
	})
	segment.entries = append(segment.entries, entries...)
	return err
}

func (p *pageRead) mergeEntries() error {
	parts := map[uint64][]*ledgerrpc.Entry{}
	for _, segment := range p.segments {
		for _, entry := range segment.entries {
			parts[entry.Batch()] = append(parts[entry.Batch()], entry)
		}
	}
	for _, batch := range slices.Sorted(maps.Keys(parts)) {
		merged, err := mergeParts(parts[batch])
		if err != nil {
			return err
		}
		p.Entries = append(p.Entries, merged)
	}
	if p.query.NewestFirst {
		slices.Reverse(p.Entries)
	}
	return nil
}
