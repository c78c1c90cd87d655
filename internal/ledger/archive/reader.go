package archive

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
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
	blocks  cache[copyID, []*ledgerrpc.Entry]
	extents cache[*byteRange, []byte]
	// summaries holds nil for one that is not readable.
	summaries cache[string, history.Index]
}

// copyID names a segment or a block in one store. The copies of a segment may differ in their signatures, and so in their offsets.
type copyID struct {
	store      int
	firstBatch uint64
}

// NewReader returns a Reader that passes the error of each unusable copy to onFault, if another store has a good one.
func NewReader(network *protocol.Network, stores []objectstore.Store, onFault func(error)) *Reader {
	return &Reader{network: network, stores: stores, onFault: onFault, shards: make([]shardCaches, network.Parameters.ShardCount)}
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
		return readHeader(r.stores[store], id)
	})
}

func addRequest(cost *history.ReadCost) {
	cost.Time, cost.RequestCount = cost.Time+requestCost, cost.RequestCount+1
}

// readFrames returns a compressed block, or less if the object is truncated.
func (r *Reader) readFrames(store int, id segmentID, location blockLocation, cost *history.ReadCost) ([]byte, error) {
	extent := location.extent
	content, err := r.shards[id.shard].extents.getOrLoad(extent, func() ([]byte, error) {
		addRequest(cost)
		return r.stores[store].GetRange(id.formatName(), extent.offset, extent.byteCount)
	})
	return byteRange{location.offset - extent.offset, location.byteCount}.selectBytes(content), err
}

func (r *Reader) getBlock(store int, id segmentID, location blockLocation, cost *history.ReadCost) ([]*ledgerrpc.Entry, error) {
	return r.shards[id.shard].blocks.getOrLoad(copyID{store, location.firstBatch}, func() ([]*ledgerrpc.Entry, error) {
		frames, err := r.readFrames(store, id, location, cost)
		if err != nil {
			return nil, err
		}
		entries, err := decodeBlock(id.shard, location, frames)
		for _, entry := range entries {
			cost.Time += time.Duration(entry.DataBytes()) * decodedByteCost
		}
		return entries, err
	})
}

func (r *Reader) readSlice(batch uint64, shard int, cost *history.ReadCost) (entry *ledgerrpc.Entry, err error) {
	if err := protocol.CheckRange("shard", shard, 0, len(r.shards)-1); err != nil {
		return nil, err
	}
	// A segment that was uploaded before a recovery may hold void results.
	if placeholder := ledgerrpc.FindPlaceholder(r.network, batch); placeholder != nil {
		return placeholder.SelectShards([]int{shard}), nil
	}
	id := findSegment(r.network, shard, batch)
	err = r.tryStores(id, func(store int) error {
		header, err := r.getHeader(store, id, cost)
		if err != nil {
			return err
		}
		location := header.findBlock(batch)
		entries, err := r.getBlock(store, id, location, cost)
		if err != nil {
			return err
		}
		entry = entries[batch-location.firstBatch]
		cost.Time += verificationCost + time.Duration(entry.DataBytes())*verifiedByteCost
		return verifyEntry(r.network, entry)
	})
	return entry, err
}

// ReadEntry implements history.Archive. Without shards, it returns the certificate alone.
func (r *Reader) ReadEntry(batch uint64, shards []int, cost *history.ReadCost) (*ledgerrpc.Entry, error) {
	if len(shards) == 0 {
		entry, err := r.readSlice(batch, 0, cost)
		if err != nil {
			return nil, err
		}
		return entry.SelectShards(nil), nil
	}
	parts, failures := make([]*ledgerrpc.Entry, len(shards)), make([]error, len(shards))
	for i, shard := range slices.Sorted(slices.Values(shards)) {
		parts[i], failures[i] = r.readSlice(batch, shard, cost)
	}
	return mergeParts(parts, failures)
}

// ReadBatch returns the verified certificate of batch and the slices of all shards, which it reads in parallel.
func (r *Reader) ReadBatch(batch uint64) (*ledgerrpc.Entry, error) {
	parts, failures := make([]*ledgerrpc.Entry, len(r.shards)), make([]error, len(r.shards))
	parallel.Run(len(r.shards), len(r.shards), func(shard int) {
		parts[shard], failures[shard] = r.readSlice(batch, shard, &history.ReadCost{})
	})
	return mergeParts(parts, failures)
}

// ReadHeader returns the verified header of batch, from any shard that has it.
func (r *Reader) ReadHeader(batch uint64) (header protocol.ResultHeader, firstErr error) {
	for shard := range r.shards {
		entry, err := r.readSlice(batch, shard, &history.ReadCost{})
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
