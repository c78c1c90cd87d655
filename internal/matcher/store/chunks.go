package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

const (
	chunkRecordVersion = 1
	chunkSegmentBytes  = 64 << 20
	// summaryBytes covers the prefix of a chunk or key record, and a check that lists few signatures. A longer check is recomputed.
	summaryBytes = 128
	// flushBytes of buffered records start a sync, so that little is left to
	// write when a vote needs them to be durable.
	flushBytes = 256 << 10
	// maxYieldedBytes replaces flushBytes during a vote.
	maxYieldedBytes = 4 << 20
	// maxBufferedBytes bounds the chunks that wait for a slow disk.
	maxBufferedBytes = 128 << 20
)

// checkRecordPrefix starts a record that holds a chunk's digest and its check. The
// second byte of a chunk's own record is its kind, which is never 0.
var checkRecordPrefix = []byte{chunkRecordVersion, 0}

// Chunks is the log of chunks.
type Chunks struct {
	environment node.Environment
	writer      *writer
	index       map[protocol.Hash]*chunkEntry
	isYielding  bool
}

type chunkEntry struct {
	reference sequencer.Reference
	// position is zero until the chunk is durable.
	position storage.Position
	// encoded is the chunk until it is durable.
	encoded []byte
	// syncNumber is the writer's startedSyncCount once the chunk's sync has started.
	syncNumber uint64
	// check is the argument of PutCheck, or nil.
	check []byte
}

func (e *chunkEntry) isDurable() bool { return e.position.Segment != 0 }

func (e *chunkEntry) markDurable(position storage.Position) { e.position, e.encoded = position, nil }

func openChunks(environment node.Environment, root storage.FS, verifier Verifier, segmentBytes int64, policy CachePolicy) (chunks *Chunks, err error) {
	chunks = &Chunks{environment: environment, index: map[protocol.Hash]*chunkEntry{}}
	// A chunk that follows a damaged record may be the last copy of a finalized input.
	options := storage.LogOptions{
		SegmentBytes: segmentBytes, SkipDamage: true, ReuseRecords: true, SummaryBytes: summaryBytes,
		BypassCache: policy == BypassCache, AcceptCorrection: verifier.isValidChunkRecord,
	}
	chunks.writer, err = openWriter(environment, root, chunkDirectory, options, chunks.indexRecord)
	return chunks, err
}

func (c *Chunks) indexRecord(position storage.Position, record []byte) error {
	if !bytes.HasPrefix(record, checkRecordPrefix) {
		reference, _, err := decodeChunkRecord(record)
		c.index[reference.Digest] = &chunkEntry{reference: reference, position: position}
		return err
	}
	decoder := codec.NewDecoder(record[len(checkRecordPrefix):])
	if entry := c.index[decoder.Hash()]; entry != nil {
		entry.check = slices.Clone(decoder.Raw(decoder.Remaining()))
	}
	return decoder.Err()
}

// encodeChunkPrefix returns what precedes a chunk in its record. It lets Open
// rebuild the index without decoding or hashing the chunks.
func encodeChunkPrefix(reference sequencer.Reference) []byte {
	prefix := binary.BigEndian.AppendUint16(append(make([]byte, 0, 128), chunkRecordVersion, byte(reference.Kind)), reference.Gateway)
	for _, value := range []uint64{reference.Incarnation, reference.Sequence, reference.Batch} {
		prefix = binary.AppendUvarint(prefix, value)
	}
	prefix = codec.AppendCount(append(prefix, reference.Previous[:]...), reference.Size)
	return append(prefix, reference.Digest[:]...)
}

func decodeChunkRecord(record []byte) (reference sequencer.Reference, encoded []byte, err error) {
	decoder := codec.NewDecoder(record)
	decoder.Version(chunkRecordVersion)
	reference.ChunkHeader = protocol.ChunkHeader{
		Kind: protocol.ChunkKind(decoder.Uint8()), Gateway: decoder.Uint16(),
		Incarnation: decoder.Uvarint(), Sequence: decoder.Uvarint(), Batch: decoder.Uvarint(), Previous: decoder.Hash(),
	}
	reference.Size, reference.Digest = decoder.Int(protocol.MaxChunkBytes), decoder.Hash()
	if err := decoder.Err(); err != nil {
		return reference, nil, fmt.Errorf("decode chunk record: %w", err)
	}
	return reference, record[decoder.Offset():], nil
}

// List returns the stored chunks in digest order.
func (c *Chunks) List() []sequencer.Reference {
	references := make([]sequencer.Reference, 0, len(c.index))
	for _, entry := range c.index {
		references = append(references, entry.reference)
	}
	slices.SortFunc(references, func(a, b sequencer.Reference) int { return a.Digest.Compare(b.Digest) })
	return references
}

// ListReadable is List for the chunks that satisfy isNeeded. It reads each, because Open has not, and blocks.
// A damaged one is forgotten, so that this matcher neither lists it nor votes for it.
func (c *Chunks) ListReadable(isNeeded func(sequencer.Reference) bool) (references []sequencer.Reference) {
	for _, reference := range c.List() {
		if !isNeeded(reference) {
			continue
		}
		if _, err := c.Locate(reference.Digest)(); err != nil {
			c.handleReadError(reference.Digest, err)
		}
		if c.HasDigest(reference.Digest) {
			references = append(references, reference)
		}
	}
	return references
}

// handleReadError forgets the chunk unless a later read can succeed. Prune does not retain a forgotten chunk.
func (c *Chunks) handleReadError(digest protocol.Hash, err error) {
	c.environment.Logger().Warn("stored chunk is unreadable", "digest", digest, "error", err)
	if !storage.IsUnavailable(err) {
		delete(c.index, digest)
	}
}

// Contains reports whether the chunk was stored, durably or not.
func (c *Chunks) Contains(reference sequencer.Reference) bool {
	entry := c.index[reference.Digest]
	return entry != nil && entry.reference == reference
}

// IsDurable reports whether the chunk would survive a power loss.
func (c *Chunks) IsDurable(reference sequencer.Reference) bool {
	return c.Contains(reference) && c.index[reference.Digest].isDurable()
}

// HasCapacity reports whether the disk keeps up, so that Put may be called.
func (c *Chunks) HasCapacity() bool { return c.writer.next.byteCount < maxBufferedBytes }

// Put stores a new chunk. It becomes durable no later than after Flush.
func (c *Chunks) Put(reference sequencer.Reference, encoded []byte) {
	entry := &chunkEntry{reference: reference, encoded: encoded, syncNumber: c.writer.startedSyncCount + 1}
	c.index[reference.Digest] = entry
	c.writer.appendRecord(entry.markDurable, encodeChunkPrefix(reference), encoded)
	c.flushIfLarge()
}

// YieldToVotes must be true from a proposal until its finalization. The chunks that it does not select then start no sync
// up to maxYieldedBytes, because a disk makes the sync of a vote wait for a running one.
func (c *Chunks) YieldToVotes(isYielding bool) {
	if c.isYielding != isYielding {
		c.isYielding = isYielding
		c.flushIfLarge()
	}
}

func (c *Chunks) flushIfLarge() {
	if byteCount := c.writer.next.byteCount; byteCount >= maxYieldedBytes || byteCount >= flushBytes && !c.isYielding {
		c.Flush()
	}
}

// PutCheck stores the outcome of verifying a stored chunk, so that a restart need
// not verify it again. It starts no sync, because a lost check is recomputed.
func (c *Chunks) PutCheck(digest protocol.Hash, check []byte) {
	if entry := c.index[digest]; entry != nil && entry.check == nil {
		entry.check = check
		c.writer.appendRecord(nil, checkRecordPrefix, digest[:], check)
	}
}

// GetCheck returns what PutCheck stored, or nil.
func (c *Chunks) GetCheck(digest protocol.Hash) []byte {
	if entry := c.index[digest]; entry != nil {
		return entry.check
	}
	return nil
}

// Flush starts to make the stored chunks durable.
func (c *Chunks) Flush() { c.writer.flush(nil) }

// FlushChunk is Flush, unless the sync of the stored chunk has started.
func (c *Chunks) FlushChunk(reference sequencer.Reference) {
	if c.index[reference.Digest].syncNumber > c.writer.startedSyncCount {
		c.Flush()
	}
}

// RollOver starts the log's next segment if it is due soon. That takes a sync, which a vote would otherwise wait for.
func (c *Chunks) RollOver() { c.writer.rollOver() }

// Read passes the chunk with digest to process, off the event loop, and then
// calls done. It skips process if the chunk is absent or unreadable; a
// damaged chunk is forgotten, so that it can be stored again.
func (c *Chunks) Read(digest protocol.Hash, process func(encoded []byte), done func()) {
	entry := c.index[digest]
	if entry == nil {
		done()
		return
	}
	var err error
	read := c.Locate(digest)
	c.environment.Run(func() {
		var encoded []byte
		if encoded, err = read(); err == nil {
			process(encoded)
		}
	}, func() {
		if err != nil && c.index[digest] == entry {
			c.handleReadError(digest, err)
		}
		done()
	})
}

func readChunk(log *storage.Log, position storage.Position) ([]byte, error) {
	record, err := log.Read(position)
	if err != nil {
		return nil, err
	}
	_, encoded, err := decodeChunkRecord(record)
	return encoded, err
}

// Prune discards the chunks that are obsolete at base. A chunk that is as old
// but still pending at finalized, such as one after a gap in a dead gateway's
// chain, is copied to the end of the log so that the next call frees its segment.
func (c *Chunks) Prune(base, finalized sequencer.State) {
	var lastPrunedSegment uint64
	for digest, entry := range c.index {
		if base.IsObsolete(&entry.reference.ChunkHeader) {
			lastPrunedSegment = max(lastPrunedSegment, entry.position.Segment)
			delete(c.index, digest)
		}
	}
	// A chunk that is not yet durable lands in lastPrunedSegment or after it.
	firstRetainedSegment := lastPrunedSegment
	var stale []*chunkEntry
	for _, entry := range c.index {
		if !entry.isDurable() || entry.position.Segment >= lastPrunedSegment {
			continue
		}
		firstRetainedSegment = min(firstRetainedSegment, entry.position.Segment)
		if !finalized.IsObsolete(&entry.reference.ChunkHeader) {
			stale = append(stale, entry)
		}
	}
	slices.SortFunc(stale, func(a, b *chunkEntry) int { return a.reference.Digest.Compare(b.reference.Digest) })
	for _, entry := range stale {
		c.rewrite(entry)
	}
	c.writer.prune(storage.Position{Segment: firstRetainedSegment})
}

func (c *Chunks) rewrite(entry *chunkEntry) {
	var encoded []byte
	c.Read(entry.reference.Digest, func(stored []byte) { encoded = stored }, func() {
		if encoded != nil {
			c.writer.appendRecord(entry.markDurable, encodeChunkPrefix(entry.reference), encoded)
			c.Flush()
		}
	})
}
