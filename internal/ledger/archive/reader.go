package archive

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// The estimated CPU times of a request to a store, of decoding one byte of a slice, and of verifying an entry and each of its bytes.
const (
	requestCost      = 300 * time.Microsecond
	decodedByteCost  = 8 * time.Nanosecond
	verificationCost = 200 * time.Microsecond
	verifiedByteCost = 3 * time.Nanosecond
)

// The capacities of each shard's caches.
const cachedIndexCount, cachedBlockCount = 4, 2

// Reader reads verified results from the first store that has an intact copy. It implements
// history.Archive, and is fastest for batches that are close to the previous ones.
type Reader struct {
	network *protocol.Network
	stores  []objectstore.Store
	onFault func(error)
	// preferredStore is the store that answered last.
	preferredStore atomic.Int32
	shards         []shardCaches
}

type shardCaches struct {
	headers cache[copyID, *segmentHeader]
	blocks  cache[*blockDescriptor, *cachedBlock]
	// summaries holds nil for one that is not readable.
	summaries cache[string, history.Index]
}

type cachedBlock struct {
	// mutex guards block.decoded.
	mutex sync.Mutex
	*block
}

// copyID names a segment in one store. The copies of a segment may differ in their signatures, and so in their offsets.
type copyID struct {
	store      int
	firstBatch uint64
}

// NewReader returns a Reader that passes the error of each unusable copy to onFault, if another store has a good one.
func NewReader(network *protocol.Network, stores []objectstore.Store, onFault func(error)) *Reader {
	shards := make([]shardCaches, network.Parameters.ShardCount)
	for i := range shards {
		shards[i].headers.capacity, shards[i].blocks.capacity, shards[i].summaries.capacity = cachedIndexCount, cachedBlockCount, cachedIndexCount
	}
	return &Reader{network: network, stores: stores, onFault: onFault, shards: shards}
}

// FindLastBatch returns the batch up to which every shard is archived in some store that answers.
func (r *Reader) FindLastBatch() (uint64, error) {
	lastBatch := uint64(math.MaxUint64)
	for shard := range r.shards {
		batches, failures := make([]uint64, len(r.stores)), make([]error, len(r.stores))
		for i, store := range r.stores {
			batches[i], failures[i] = readProgress(store, shard)
		}
		if !slices.Contains(failures, nil) {
			return 0, errors.Join(failures...)
		}
		lastBatch = min(lastBatch, slices.Max(batches))
	}
	return lastBatch, nil
}

// tryStores calls read for one store after another, until it succeeds.
func (r *Reader) tryStores(id segmentID, read func(store int) error) error {
	var failures error
	firstStore := int(r.preferredStore.Load())
	for attempt := range r.stores {
		store := (firstStore + attempt) % len(r.stores)
		err := read(store)
		if err == nil {
			if r.preferredStore.Store(int32(store)); failures != nil {
				r.onFault(failures)
			}
			return nil
		}
		r.shards[id.shard].headers.removeAll()
		r.shards[id.shard].blocks.removeAll()
		failures = errors.Join(failures, fmt.Errorf("%s in %s: %w", id.formatName(), r.stores[store], err))
	}
	return failures
}

func (r *Reader) getHeader(store int, id segmentID, cost *history.ReadCost) (*segmentHeader, error) {
	return r.shards[id.shard].headers.getOrLoad(copyID{store, id.firstBatch}, func() (*segmentHeader, error) {
		addRequest(cost)
		return readHeader(r.network, r.stores[store], id)
	})
}

func addRequest(cost *history.ReadCost) {
	cost.Time, cost.RequestCount = cost.Time+requestCost, cost.RequestCount+1
}

func (r *Reader) getBlock(store int, id segmentID, descriptor *blockDescriptor, cost *history.ReadCost) (*cachedBlock, error) {
	return r.shards[id.shard].blocks.getOrLoad(descriptor, func() (*cachedBlock, error) {
		addRequest(cost)
		content, err := r.stores[store].GetRange(id.formatName(), descriptor.proofs.offset, descriptor.proofs.byteCount)
		if err != nil {
			return nil, err
		}
		decoded, err := decodeBlock(id.shard, descriptor, content, descriptor.proofs.offset)
		return &cachedBlock{block: decoded}, err
	})
}

// loadPartitions decodes those of indexes that b lacks, with one request.
func (r *Reader) loadPartitions(store int, id segmentID, b *cachedBlock, indexes []int, cost *history.ReadCost) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	missing := slices.DeleteFunc(slices.Clone(indexes), func(index int) bool { return b.decoded[index] != nil })
	if len(missing) == 0 {
		return nil
	}
	addRequest(cost)
	offset := b.partitions[missing[0]].offset
	content, err := r.stores[store].GetRange(id.formatName(), offset, b.partitions[missing[len(missing)-1]].getEnd()-offset)
	if err != nil {
		return err
	}
	byteCount, err := b.decodePartitions(missing, content, offset)
	cost.Time += time.Duration(byteCount) * decodedByteCost
	return err
}

// readSlice returns a slice with at least the selected partitions. If it has all or none of them, the entry is verified
// against the matchers' signatures, and otherwise against the seal.
func (r *Reader) readSlice(batch uint64, shard int, isSelected func(keyRange) bool, cost *history.ReadCost) (entry *ledgerrpc.Entry, err error) {
	if err := protocol.CheckRange("shard", shard, 0, len(r.shards)-1); err != nil {
		return nil, err
	}
	// A segment that was uploaded before a recovery may hold void results.
	if placeholder := ledgerrpc.FindPlaceholder(r.network, batch); placeholder != nil {
		return placeholder.SelectShards([]int{shard}), nil
	}
	id := findSegment(r.network, shard, batch)
	err = r.tryStores(id, func(store int) (err error) {
		entry, err = r.readCopy(store, id, batch, isSelected, cost)
		return err
	})
	return entry, err
}

func (r *Reader) readCopy(store int, id segmentID, batch uint64, isSelected func(keyRange) bool, cost *history.ReadCost) (*ledgerrpc.Entry, error) {
	header, err := r.getHeader(store, id, cost)
	if err != nil {
		return nil, err
	}
	b, err := r.getBlock(store, id, header.findBlock(batch), cost)
	if err != nil {
		return nil, err
	}
	indexes := b.selectPartitions(isSelected)
	if len(indexes) > 0 && !header.isSealed {
		indexes = b.selectPartitions(selectAll)
	}
	if err := r.loadPartitions(store, id, b, indexes, cost); err != nil {
		return nil, err
	}
	entry := b.assembleEntry(batch, indexes)
	switch len(indexes) {
	case len(b.partitions):
		err = verifyEntry(r.network, entry)
	case 0:
		err = entry.Certificate.Verify(r.network)
	default:
		return entry, nil
	}
	cost.Time += verificationCost + time.Duration(entry.DataBytes())*verifiedByteCost
	return entry, err
}

// ReadEntry implements history.Archive. Without shards, it returns the certificate alone.
func (r *Reader) ReadEntry(batch uint64, shards []int, cost *history.ReadCost) (*ledgerrpc.Entry, error) {
	if len(shards) > 0 {
		return r.readShards(batch, shards, selectAll, cost)
	}
	entry, err := r.readSlice(batch, 0, selectNone, cost)
	if err != nil {
		return nil, err
	}
	return entry.SelectShards(nil), nil
}

// ReadSections implements history.Archive.
func (r *Reader) ReadSections(batch uint64, shards []int, query *ledgerrpc.Query, cost *history.ReadCost) (*ledgerrpc.Entry, error) {
	return r.readShards(batch, shards, func(keys keyRange) bool { return keys.overlapsQuery(query) }, cost)
}

func (r *Reader) readShards(batch uint64, shards []int, isSelected func(keyRange) bool, cost *history.ReadCost) (*ledgerrpc.Entry, error) {
	parts, failures := make([]*ledgerrpc.Entry, len(shards)), make([]error, len(shards))
	for i, shard := range slices.Sorted(slices.Values(shards)) {
		parts[i], failures[i] = r.readSlice(batch, shard, isSelected, cost)
	}
	return mergeParts(parts, failures)
}

// ReadBatch returns the verified certificate of batch and the slices of all shards, which it reads in parallel.
func (r *Reader) ReadBatch(batch uint64) (*ledgerrpc.Entry, error) {
	parts, failures := make([]*ledgerrpc.Entry, len(r.shards)), make([]error, len(r.shards))
	parallel.Run(len(r.shards), len(r.shards), func(shard int) {
		parts[shard], failures[shard] = r.readSlice(batch, shard, selectAll, &history.ReadCost{})
	})
	return mergeParts(parts, failures)
}

// ReadHeader returns the verified header of batch, from any shard that has it.
func (r *Reader) ReadHeader(batch uint64) (header protocol.ResultHeader, firstErr error) {
	for shard := range r.shards {
		entry, err := r.readSlice(batch, shard, selectNone, &history.ReadCost{})
		if err == nil {
			return entry.Certificate.Header, nil
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return header, firstErr
}

func mergeParts(parts []*ledgerrpc.Entry, failures []error) (*ledgerrpc.Entry, error) {
	if err := errors.Join(failures...); err != nil {
		return nil, err
	}
	merged := &ledgerrpc.Entry{Certificate: parts[0].Certificate}
	for _, part := range parts {
		if part.Certificate.Header != merged.Certificate.Header {
			return nil, fmt.Errorf("batch %d has two certified headers: %+v and %+v", part.Batch(), merged.Certificate.Header, part.Certificate.Header)
		}
		merged.Slices = append(merged.Slices, part.Slices...)
	}
	return merged, nil
}

// FindCandidates implements history.Archive. Its range is one segment.
func (r *Reader) FindCandidates(batch uint64, query *ledgerrpc.Query, cost *history.ReadCost) (history.Candidates, error) {
	id := findSegment(r.network, query.Shard, batch)
	candidates := history.Candidates{FirstBatch: id.firstBatch, BatchCount: id.batchCount}
	for _, id.shard = range append([]int{query.Shard}, query.ExtraShards...) {
		if summary := r.getSummary(id, cost); summary != nil && !candidates.SearchSummary(summary, id.getSummaryOffset(), query) {
			continue
		}
		if err := r.tryStores(id, func(store int) error {
			header, err := r.getHeader(store, id, cost)
			if err == nil {
				candidates.AddMatches(header.index, query)
			}
			return err
		}); err != nil {
			return candidates, err
		}
	}
	return candidates, nil
}

// getSummary returns nil if there is no intact summary, which only makes the search slower.
func (r *Reader) getSummary(id segmentID, cost *history.ReadCost) history.Index {
	summary, _ := r.shards[id.shard].summaries.getOrLoad(id.formatSummaryName(), func() (history.Index, error) {
		addRequest(cost)
		summary, _ := readSummary(r.stores[r.preferredStore.Load()], id)
		return summary, nil
	})
	return summary
}
