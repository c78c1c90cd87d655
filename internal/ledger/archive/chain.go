package archive

import (
	"cmp"
	"fmt"

	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

// Nodes that all start from empty or old disks, while no store answers, settle a second hash chain with the same batch numbers.
// Each segment is one node's log, so two chains can meet only where segments do.

// checkPredecessor returns an error if store has a segment before id whose last result does not precede this node's first of id.
// If no shard of store is readable at that batch, another store's copy decides. Without one it returns nil: the upload may be
// the only copy of later batches, and CheckChain finds a second chain once the predecessor is readable.
func (c *Config) checkPredecessor(store objectstore.Store, id segmentID) error {
	if id.firstBatch == 1 {
		return nil
	}
	own, err := c.History.Read(id.firstBatch)
	if err != nil {
		return nil //nolint:nilerr // The upload copies a segment that the history lacks from another store, or reports this error.
	}
	stored, err := newStoreReader(c.Network, store).readChainHeader(id.firstBatch-1, id.shard)
	for index := 0; index < len(c.Stores) && storage.IsUnavailable(err); index++ {
		if substitute, readErr := newStoreReader(c.Network, c.Stores[index]).readChainHeader(id.firstBatch-1, id.shard); readErr == nil {
			stored, err = substitute, nil
		}
	}
	if err == nil && stored.Digest(c.Network) != own.Certificate.Header.Previous {
		return fmt.Errorf("%w: the store has result %s for batch %d, and this node has %s; "+
			"if the nodes were started with empty or old disks, stop them and use 'kiwara recover'",
			objectstore.ErrConflict, stored.Digest(c.Network), id.firstBatch-1, own.Certificate.Header.Previous)
	}
	return nil
}

// readChainHeader returns the header of batch from shard or, if that segment is unreadable, from another shard.
func (r *Reader) readChainHeader(batch uint64, shard int) (protocol.ResultHeader, error) {
	entry, err := r.readSlice(batch, shard, selectNone)
	if storage.IsUnavailable(err) {
		return r.readSubstituteHeader(batch, err)
	} else if err != nil {
		return protocol.ResultHeader{}, err
	}
	return entry.Certificate.Header, nil
}

// readSubstituteHeader returns the header of batch from the first readable shard, or readErr if there is none.
func (r *Reader) readSubstituteHeader(batch uint64, readErr error) (protocol.ResultHeader, error) {
	for shard := range r.shards {
		if entry, err := r.readSlice(batch, shard, selectNone); err == nil {
			return entry.Certificate.Header, nil
		}
	}
	return protocol.ResultHeader{}, readErr
}

func newStoreReader(network *protocol.Network, store objectstore.Store) *Reader {
	return NewReader(network, &objectstore.Group{Stores: []objectstore.Store{store}, RequiresEveryStore: true, IsSequential: true})
}

// CheckChain returns an error, which names the first such batch, if the results up to lastBatch belong to
// two hash chains. It reads the ends of one shard's segments in each store, and accepts missing and damaged ones,
// and unreadable ones of which another store has a copy.
func CheckChain(network *protocol.Network, stores *objectstore.Group, lastBatch uint64) error {
	segmentBatches := CountSegmentBatches(network)
	failures := make([]error, lastBatch/segmentBatches)
	var readers []*Reader
	for _, store := range stores.Stores {
		readers = append(readers, newStoreReader(network, store))
	}
	stores.RunRequests(len(failures), func(index int) {
		failures[index] = checkBoundary(readers, uint64(index+1)*segmentBatches, lastBatch)
	})
	return cmp.Or(failures...)
}

// checkBoundary returns an error unless the headers of batch in readers, and those of its successor up to lastBatch, give it one digest.
func checkBoundary(readers []*Reader, batch, lastBatch uint64) error {
	var expected protocol.Hash
	for readBatch := batch; readBatch <= min(batch+1, lastBatch); readBatch++ {
		var readErr error
		hasHeader := false
		for _, reader := range readers {
			header, err := reader.ReadHeader(readBatch)
			if storage.IsUnavailable(err) {
				header, err = reader.readSubstituteHeader(readBatch, err)
			}
			if storage.IsUnavailable(err) {
				readErr = cmp.Or(readErr, err)
			}
			if err != nil {
				continue
			}
			hasHeader = true
			digest := header.Previous
			if readBatch == batch {
				digest = header.Digest(reader.network)
			}
			if expected = cmp.Or(expected, digest); digest != expected {
				return fmt.Errorf("batch %d in %s gives batch %d the result %s, but the archive also has %s",
					readBatch, reader.stores.Stores[0], batch, digest, expected)
			}
		}
		if readErr != nil && !hasHeader {
			return readErr
		}
	}
	return nil
}
