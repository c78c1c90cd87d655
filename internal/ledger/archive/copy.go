package archive

import (
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// The estimated CPU times of a request to a store, of decoding one byte of a slice, and of verifying a certificate and each byte of a slice.
const (
	requestCost      = 300 * time.Microsecond
	decodedByteCost  = 8 * time.Nanosecond
	verificationCost = 200 * time.Microsecond
	verifiedByteCost = 3 * time.Nanosecond
)

const (
	// maxJoinedReadBytes is the length up to which one request for a block's proofs and partitions is faster than two.
	maxJoinedReadBytes = 512 << 10
	// expansionFactor estimates the length of decoded slices from that of their partitions.
	expansionFactor = 5
)

// readCost sums the estimated CPU time of the concurrent reads of one page, and saves them from repeating a verification.
type readCost struct {
	total atomic.Int64
	// verifications maps an encoded certificate to the func() error that verifies it once.
	verifications sync.Map
}

func (c *readCost) addTime(cost time.Duration) { c.total.Add(int64(cost)) }

// verifyCertificate verifies equal certificates once, because the segment of every shard has one of each batch.
func (c *readCost) verifyCertificate(network *protocol.Network, certificate *protocol.ResultCertificate) error {
	verify, _ := c.verifications.LoadOrStore(string(certificate.Append(nil)), sync.OnceValue(func() error {
		c.addTime(verificationCost)
		return certificate.Verify(network)
	}))
	return verify.(func() error)()
}

// copyID names a segment in one store. The copies of a segment may differ in their signatures, and so in their offsets.
type copyID struct {
	store      int
	firstBatch uint64
}

type cachedBlock struct {
	// mutex guards block.decoded.
	mutex sync.Mutex
	*block
}

// segmentCopy reads one store's copy of a segment, through the caches of its Reader.
type segmentCopy struct {
	*Reader
	id     segmentID
	store  objectstore.Store
	header *segmentHeader
	cost   *readCost
}

// readAnyCopy returns the first successful result of read.
func readAnyCopy[T any](r *Reader, id segmentID, cost *readCost, read func(*segmentCopy) (T, error)) (T, error) {
	headers := &r.shards[id.shard].headers
	return objectstore.ReadFirst(r.stores, id.formatName(), objectstore.RangeHedgeDelay, func(store int) (result T, err error) {
		opened, key := &segmentCopy{Reader: r, id: id, store: r.stores.Stores[store], cost: cost}, copyID{store, id.firstBatch}
		if opened.header, err = headers.getOrLoad(key, opened.loadHeader); err != nil {
			return result, err
		}
		if result, err = read(opened); err != nil && !errors.Is(err, errUnsealed) {
			// The object may have been replaced since its header was read.
			headers.removeKey(key)
		}
		return result, err
	})
}

func (c *segmentCopy) loadHeader() (*segmentHeader, int, error) {
	const minPrefixBytes = 16 << 10
	prefixBytes := minPrefixBytes + c.lastHeaderBytes.Load()*3/2
	header, err := readHeader(c.network, c.store, c.id, prefixBytes)
	if c.cost.addTime(requestCost); err != nil {
		return nil, 0, err
	}
	c.lastHeaderBytes.Store(header.blocks[0].proofs.offset)
	c.lastIndexBytes.Store(int64(len(header.index)))
	c.cost.addTime(time.Duration(len(header.index)))
	return header, len(header.index), nil
}

func (c *segmentCopy) readRange(start, end int64) ([]byte, error) {
	c.cost.addTime(requestCost)
	return c.store.GetRange(c.id.formatName(), start, max(end-start, 1))
}

// selectPartitions returns the partitions to read. Without a seal, their key ranges could hide a section, so it is all or none.
func (h *segmentHeader) selectPartitions(descriptor *blockDescriptor, isSelected func(keyRange) bool) []int {
	if !h.isSealed && isSelected(keyRange{0, math.MaxUint64}) {
		isSelected = selectAll
	}
	return descriptor.selectPartitions(isSelected)
}

// loadBlock returns a block in which at least the partitions at indexes are decoded.
func (c *segmentCopy) loadBlock(descriptor *blockDescriptor, indexes []int) (*cachedBlock, error) {
	b, err := c.shards[c.id.shard].blocks.getOrLoad(descriptor, func() (*cachedBlock, int, error) {
		start, end, joined := descriptor.proofs.offset, descriptor.proofs.getEnd(), []int(nil)
		if len(indexes) > 0 && descriptor.partitions[indexes[len(indexes)-1]].getEnd()-start <= maxJoinedReadBytes {
			end, joined = descriptor.partitions[indexes[len(indexes)-1]].getEnd(), indexes
		}
		content, err := c.readRange(start, end)
		if err != nil {
			return nil, 0, err
		}
		decoded, err := decodeBlock(c.id.shard, descriptor, content, start)
		if err == nil {
			err = c.decodePartitions(decoded, joined, content, start)
		}
		return &cachedBlock{block: decoded}, descriptor.estimateBytes(descriptor.selectPartitions(selectAll)), err
	})
	if err != nil {
		return nil, err
	}
	b.mutex.Lock()
	missing := slices.DeleteFunc(slices.Clone(indexes), func(index int) bool { return b.decoded[index] != nil })
	b.mutex.Unlock()
	if len(missing) == 0 {
		return b, nil
	}
	start := b.partitions[missing[0]].offset
	content, err := c.readRange(start, b.partitions[missing[len(missing)-1]].getEnd())
	if err != nil {
		return nil, err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	missing = slices.DeleteFunc(missing, func(index int) bool { return b.decoded[index] != nil })
	return b, c.decodePartitions(b.block, missing, content, start)
}

func (c *segmentCopy) decodePartitions(b *block, indexes []int, content []byte, contentOffset int64) error {
	byteCount, err := b.decodePartitions(indexes, content, contentOffset)
	c.cost.addTime(time.Duration(byteCount) * decodedByteCost)
	return err
}

// estimateBytes estimates the memory of a block whose partitions at indexes are decoded.
func (d *blockDescriptor) estimateBytes(indexes []int) int {
	byteCount := 2 * d.proofs.byteCount
	for _, index := range indexes {
		byteCount += expansionFactor * d.partitions[index].byteCount
	}
	return int(byteCount)
}

// readSlices returns, for each of batches, a slice with at least the selected partitions. If it has all or none of
// them, the entry is verified against the matchers' signatures, and otherwise against the seal.
func (c *segmentCopy) readSlices(batches []uint64, isSelected func(keyRange) bool) (entries []*ledgerrpc.Entry, err error) {
	var b *cachedBlock
	var indexes []int
	for _, batch := range batches {
		if b == nil || batch-b.firstBatch >= b.batchCount {
			descriptor := c.header.findBlock(batch)
			indexes = c.header.selectPartitions(descriptor, isSelected)
			if b, err = c.loadBlock(descriptor, indexes); err != nil {
				return nil, err
			}
		}
		entry := b.assembleEntry(batch, indexes)
		if err := c.verifyAssembled(entry, len(indexes), len(b.partitions)); err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

func (c *segmentCopy) verifyAssembled(entry *ledgerrpc.Entry, readCount, partitionCount int) error {
	if readCount > 0 && readCount < partitionCount {
		return nil
	}
	c.cost.addTime(time.Duration(entry.DataBytes()) * verifiedByteCost)
	err := c.cost.verifyCertificate(c.network, &entry.Certificate)
	if readCount == partitionCount {
		return errors.Join(err, entry.Slices[0].Verify(c.network, &entry.Certificate.Header))
	}
	return err
}
