package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

const (
	keyRecordVersion = 1
	keySegmentBytes  = 8 << 20
)

// BatchKeys is the accepted keys of the envelopes that an escrowed batch admitted.
type BatchKeys struct {
	Batch uint64
	// Cut is the digest of the batch's cut header.
	Cut  protocol.Hash
	Keys []byte
}

// encodePrefix returns what precedes Keys in a record. Its checksum has another polynomial than
// the log's, so it can confirm the correction of a flipped bit.
func (k *BatchKeys) encodePrefix() []byte {
	prefix := append(binary.BigEndian.AppendUint64([]byte{keyRecordVersion}, k.Batch), k.Cut[:]...)
	return binary.BigEndian.AppendUint32(prefix, crc32.Update(crc32.ChecksumIEEE(prefix), crc32.IEEETable, k.Keys))
}

func decodeKeyRecord(record []byte) (*BatchKeys, error) {
	decoder := codec.NewDecoder(record)
	decoder.Version(keyRecordVersion)
	keys := &BatchKeys{Batch: decoder.Uint64(), Cut: decoder.Hash()}
	decoder.Uint32()
	keys.Keys = decoder.Raw(decoder.Remaining())
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("decode key record: %w", err)
	}
	return keys, nil
}

func isValidKeyRecord(record []byte) bool {
	keys, err := decodeKeyRecord(record)
	return err == nil && bytes.HasPrefix(record, keys.encodePrefix())
}

// keyIndex locates the durable record of each batch.
type keyIndex map[uint64]storage.Position

func (i keyIndex) addRecord(position storage.Position, record []byte) error {
	keys, err := decodeKeyRecord(record)
	if err == nil {
		i[keys.Batch] = position
	}
	return err
}

func readKeys(log *storage.Log, position storage.Position) (*BatchKeys, error) {
	record, err := log.Read(position)
	if err != nil {
		return nil, err
	}
	return decodeKeyRecord(record)
}

// Keys is the log of envelope keys. It holds no master key and no share.
type Keys struct {
	environment node.Environment
	writer      *writer
	index       keyIndex
	// unsyncedBatches holds the batch of each Put that is not durable yet, in order.
	unsyncedBatches []uint64
}

func openKeys(environment node.Environment, root storage.FS, policy CachePolicy) (keys *Keys, err error) {
	keys = &Keys{environment: environment, index: keyIndex{}}
	options := storage.LogOptions{SegmentBytes: keySegmentBytes, SkipDamage: true, SummaryBytes: summaryBytes, BypassCache: policy == BypassCache, AcceptCorrection: isValidKeyRecord}
	keys.writer, err = openWriter(environment, root, keyDirectory, options, keys.index.addRecord)
	return keys, err
}

// Put retains and syncs keys.
func (k *Keys) Put(keys *BatchKeys) {
	k.unsyncedBatches = append(k.unsyncedBatches, keys.Batch)
	k.writer.appendRecord(func(position storage.Position) {
		k.index[keys.Batch], k.unsyncedBatches = position, k.unsyncedBatches[1:]
	}, keys.encodePrefix(), keys.Keys)
	k.writer.flush(k.writer.rollOver)
}

// IsSyncing reports whether keys of batch have been put and are not durable yet.
func (k *Keys) IsSyncing(batch uint64) bool { return slices.Contains(k.unsyncedBatches, batch) }

// Read calls done with the durable keys of batch, or with nil if they are absent or unreadable.
func (k *Keys) Read(batch uint64, done func(keys *BatchKeys)) {
	position, exists := k.index[batch]
	if !exists {
		done(nil)
		return
	}
	var keys *BatchKeys
	var err error
	k.environment.Run(func() { keys, err = readKeys(k.writer.log, position) }, func() {
		if err != nil && k.index[batch] == position {
			k.environment.Logger().Warn("stored envelope keys are unreadable", "batch", batch, "error", err)
			if !storage.IsUnavailable(err) {
				delete(k.index, batch)
			}
		}
		done(keys)
	})
}

// Prune discards the keys up to baseBatch.
func (k *Keys) Prune(baseBatch uint64) {
	var firstRetainedSegment uint64
	for batch, position := range k.index {
		if batch <= baseBatch {
			firstRetainedSegment = max(firstRetainedSegment, position.Segment)
			delete(k.index, batch)
		}
	}
	for _, position := range k.index {
		firstRetainedSegment = min(firstRetainedSegment, position.Segment)
	}
	k.writer.prune(storage.Position{Segment: firstRetainedSegment})
}
