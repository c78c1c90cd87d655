package archive

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"sync"

	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/matcher/ordering"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// A segment has all that is needed to clear its batches, given the state before them:
//
//	segment = frame(version list(blockID payload)) frame(list(digest chunk) hasKeys [cutDigest keys])*
//
// The blocks follow the one with the previous batch's cut, and end with the last batch's close, so
// consecutive segments share some. There is one further frame per batch.
const segmentVersion = 1

// errUnreadableLog is wrapped if the matcher's own logs lack an input.
var errUnreadableLog = errors.New("the matcher's logs lack an input")

// frameBuffers holds *[]byte.
var frameBuffers = sync.Pool{New: func() any { return new([]byte) }}

// segmentSource locates a segment in a matcher's logs. Its methods may run on any goroutine.
type segmentSource struct {
	blocks  []*ordering.Block
	batches []batchSource
}

type batchSource struct {
	digests    []protocol.Hash
	readChunks []func() ([]byte, error)
	// readKeys is nil unless the batch is escrowed.
	readKeys func() (*store.BatchKeys, error)
}

// locateSegment must be called on the event loop.
func locateSegment(logs *store.Store, segment blockSegment) *segmentSource {
	source := &segmentSource{segment.blocks, make([]batchSource, segment.LastBatch-segment.FirstBatch+1)}
	for _, block := range segment.blocks {
		for _, decision := range block.Decisions {
			if !segment.Contains(decision.Batch) {
				continue
			}
			batch := &source.batches[decision.Batch-segment.FirstBatch]
			for _, chunk := range decision.Chunks {
				batch.digests, batch.readChunks = append(batch.digests, chunk.Digest), append(batch.readChunks, logs.Chunks.Locate(chunk.Digest))
			}
			if decision.Phase == sequencer.PhaseCut && block.State.Epochs.GetCurrentAt(decision.Batch) != 0 {
				batch.readKeys = logs.Keys.Locate(decision.Batch)
			}
		}
	}
	return source
}

// appendFrameContent appends the uncompressed frame at index, from 0 to len(s.batches).
func (s *segmentSource) appendFrameContent(buffer []byte, index int) ([]byte, error) {
	if index == 0 {
		return codec.AppendList(append(buffer, segmentVersion), s.blocks, func(block **ordering.Block, buffer []byte) []byte {
			return codec.AppendBytes((*block).BlockID.Append(buffer), (*block).Payload)
		}), nil
	}
	buffer, err := s.batches[index-1].appendInputs(buffer)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnreadableLog, err)
	}
	return buffer, nil
}

func (b *batchSource) appendInputs(buffer []byte) ([]byte, error) {
	buffer = codec.AppendCount(buffer, len(b.digests))
	for i, readChunk := range b.readChunks {
		encoded, err := readChunk()
		if err != nil {
			return nil, err
		}
		buffer = codec.AppendBytes(append(buffer, b.digests[i][:]...), encoded)
	}
	if buffer = codec.AppendBool(buffer, b.readKeys != nil); b.readKeys == nil {
		return buffer, nil
	}
	keys, err := b.readKeys()
	if err != nil {
		return nil, err
	}
	return codec.AppendBytes(append(buffer, keys.Cut[:]...), keys.Keys), nil
}

func (s *segmentSource) buildSegment() (frames []byte, err error) {
	content := frameBuffers.Get().(*[]byte)
	defer frameBuffers.Put(content)
	for index := range len(s.batches) + 1 {
		if *content, err = s.appendFrameContent((*content)[:0], index); err != nil {
			return nil, err
		}
		if index == 1 {
			frames = append(make([]byte, 0, len(frames)+(len(s.batches)+1)*len(*content)), frames...)
		}
		if index > 0 && s.batches[index-1].readKeys != nil {
			frames = objectstore.AppendCiphertextFrame(frames, *content)
		} else {
			frames = objectstore.AppendFrame(frames, *content)
		}
	}
	return frames, nil
}

// verifySegment compares a stored segment with the logs, because the matcher that uploaded it may be faulty.
func (s *segmentSource) verifySegment(frames []byte) (err error) {
	expected, actual := frameBuffers.Get().(*[]byte), frameBuffers.Get().(*[]byte)
	defer frameBuffers.Put(expected)
	defer frameBuffers.Put(actual)
	for index := range len(s.batches) + 1 {
		if *expected, err = s.appendFrameContent((*expected)[:0], index); err != nil {
			return err
		}
		if *actual, err = objectstore.ReadFrame(&frames, *actual); err != nil {
			return err
		}
		if !bytes.Equal(*actual, *expected) {
			return fmt.Errorf("frame %d differs from this matcher's inputs", index)
		}
	}
	return protocol.CheckRange("trailing byte count", len(frames), 0, 0)
}

// Inputs is a decoded segment. Only its checksums have been checked: a replay verifies the rest.
type Inputs struct {
	Range
	// Blocks have only their BlockID and Payload.
	Blocks []consensus.Block
	// Chunks is keyed by digest, and Keys by batch.
	Chunks map[protocol.Hash][]byte
	Keys   map[uint64]*store.BatchKeys
}

func decodeInputs(batches Range, frames []byte) (*Inputs, error) {
	inputs := &Inputs{Range: batches, Chunks: map[protocol.Hash][]byte{}, Keys: map[uint64]*store.BatchKeys{}}
	var err error
	inputs.Blocks, err = decodeBlocks(&frames)
	for batch := batches.FirstBatch; batch <= batches.LastBatch && err == nil; batch++ {
		err = decodeFrame(&frames, func(decoder *codec.Decoder) {
			for range decoder.Count(codec.HashBytes) {
				digest := decoder.Hash()
				inputs.Chunks[digest] = decoder.Bytes(protocol.MaxChunkBytes)
			}
			if decoder.Bool() {
				inputs.Keys[batch] = &store.BatchKeys{Batch: batch, Cut: decoder.Hash(), Keys: decoder.Bytes(math.MaxInt)}
			}
		})
	}
	return inputs, err
}

// decodeBlocks removes the first frame of a segment from frames.
func decodeBlocks(frames *[]byte) (blocks []consensus.Block, err error) {
	err = decodeFrame(frames, func(decoder *codec.Decoder) {
		decoder.Version(segmentVersion)
		blocks = codec.ReadList(decoder, func(decoder *codec.Decoder) consensus.Block {
			return consensus.Block{BlockID: consensus.ReadBlockID(decoder), Payload: decoder.Bytes(sequencer.MaxPayloadBytes)}
		})
	})
	return blocks, err
}

func decodeFrame(frames *[]byte, read func(*codec.Decoder)) error {
	content, err := objectstore.ReadFrame(frames, nil)
	if err != nil {
		return err
	}
	decoder := codec.NewDecoder(content)
	read(decoder)
	return decoder.Finish()
}
