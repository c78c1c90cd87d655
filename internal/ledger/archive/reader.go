package archive

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const (
	// Each of a shard's caches holds minCachedCount values, and more within maxCachedBytes.
	minCachedCount = 2
	maxCachedBytes = 4 << 20
)

// Reader reads verified results from the first store that has an intact copy. It implements
// history.Archive, and is fastest for batches that are close to the previous ones.
type Reader struct {
	network *protocol.Network
	stores  *objectstore.Group
	shards  []shardCaches
	// These are the stored length of the last header that was read, and the decoded length of its index.
	lastHeaderBytes, lastIndexBytes atomic.Int64
}

type shardCaches struct {
	headers cache[copyID, *segmentHeader]
	blocks  cache[*blockDescriptor, *cachedBlock]
	// summaries holds nil for one that is missing or not sealed.
	summaries cache[summaryKey, history.Index]
}

// NewReader returns a Reader of stores.
func NewReader(network *protocol.Network, stores *objectstore.Group) *Reader {
	shards := make([]shardCaches, network.Parameters.ShardCount)
	for i := range shards {
		shards[i].headers.minCount, shards[i].blocks.minCount, shards[i].summaries.minCount = minCachedCount, minCachedCount, minCachedCount
		shards[i].headers.maxBytes, shards[i].blocks.maxBytes, shards[i].summaries.maxBytes = maxCachedBytes, maxCachedBytes, maxCachedBytes
	}
	return &Reader{network: network, stores: stores, shards: shards}
}

// FindLastBatch returns the last batch that every shard has reached in some store of an objectstore.Survey.
func (r *Reader) FindLastBatch() (uint64, error) {
	surveyed, err := objectstore.Survey(r.stores, func(store objectstore.Store) ([]uint64, error) {
		batches, failures := make([]uint64, len(r.shards)), make([]error, len(r.shards))
		r.stores.RunRequests(len(r.shards), func(shard int) { batches[shard], failures[shard] = findArchivedBatch(r.network, store, shard) })
		return batches, cmp.Or(failures...)
	})
	lastBatches := make([]uint64, len(r.shards))
	for _, batches := range surveyed {
		for shard, batch := range batches {
			lastBatches[shard] = max(lastBatches[shard], batch)
		}
	}
	return slices.Min(lastBatches), err
}

func (r *Reader) readSlice(batch uint64, shard int, isSelected func(keyRange) bool) (*ledgerrpc.Entry, error) {
	if err := protocol.CheckRange("shard", shard, 0, len(r.shards)-1); err != nil {
		return nil, err
	}
	// A segment that was uploaded before a recovery may hold void results.
	if placeholder := ledgerrpc.FindPlaceholder(r.network, batch); placeholder != nil {
		return placeholder.SelectShards([]int{shard}), nil
	}
	entries, err := readAnyCopy(r, findSegment(r.network, shard, batch), &readCost{}, func(opened *segmentCopy) ([]*ledgerrpc.Entry, error) {
		return opened.readSlices([]uint64{batch}, isSelected)
	})
	if err != nil {
		return nil, err
	}
	return entries[0], nil
}

// ReadEntry implements history.Archive. Without shards, it returns the certificate alone.
func (r *Reader) ReadEntry(batch uint64, shards []int) (*ledgerrpc.Entry, error) {
	if len(shards) == 0 {
		entry, err := r.readSlice(batch, 0, selectNone)
		if err != nil {
			return nil, err
		}
		return entry.SelectShards(nil), nil
	}
	parts, failures := make([]*ledgerrpc.Entry, len(shards)), make([]error, len(shards))
	r.stores.RunRequests(len(shards), func(i int) { parts[i], failures[i] = r.readSlice(batch, shards[i], selectAll) })
	if err := errors.Join(failures...); err != nil {
		return nil, err
	}
	return mergeParts(parts)
}

// ReadBatch returns the verified certificate of batch and the slices of all shards.
func (r *Reader) ReadBatch(batch uint64) (*ledgerrpc.Entry, error) {
	shards := make([]int, len(r.shards))
	for shard := range shards {
		shards[shard] = shard
	}
	return r.ReadEntry(batch, shards)
}

// ReadHeader returns the header of ReadCertificate.
func (r *Reader) ReadHeader(batch uint64) (protocol.ResultHeader, error) {
	certificate, err := r.ReadCertificate(batch)
	return certificate.Header, err
}

// ReadCertificate returns the verified certificate of batch, from any shard that has it.
func (r *Reader) ReadCertificate(batch uint64) (certificate protocol.ResultCertificate, firstErr error) {
	for shard := range r.shards {
		entry, err := r.readSlice(batch, shard, selectNone)
		if err == nil {
			return entry.Certificate, nil
		} else if storage.IsUnavailable(err) {
			return certificate, err
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return certificate, firstErr
}

// mergeParts joins entries of one batch.
func mergeParts(parts []*ledgerrpc.Entry) (*ledgerrpc.Entry, error) {
	merged := &ledgerrpc.Entry{Certificate: parts[0].Certificate}
	for _, part := range parts {
		if part.Certificate.Header != merged.Certificate.Header {
			return nil, fmt.Errorf("batch %d has two certified headers: %+v and %+v", part.Batch(), merged.Certificate.Header, part.Certificate.Header)
		}
		merged.Slices = append(merged.Slices, part.Slices...)
	}
	slices.SortFunc(merged.Slices, func(a, b ledgerrpc.Slice) int { return a.Shard - b.Shard })
	return merged, nil
}
