package replay

import (
	"fmt"
	"io"
	"maps"
	"math"
	"runtime"
	"slices"
	"sync"

	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/matcher/archive"
	"kiwara.example/kiwara/internal/matcher/ordering"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/matcher/snapshot"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

// OpenArchive replays the archived batches after the snapshot of snapshotBatch, or after the genesis
// if that is 0, to at least lastBatch. reader.Network adopts the live amendments that the replay meets.
// The archive does not show that a block was finalized, so only a certificate authenticates a result.
func OpenArchive(genesis *protocol.Genesis, reader archive.Reader, snapshotBatch, lastBatch uint64) (*Replay, error) {
	inputs := &archiveSource{network: reader.Network}
	inputs.setCurrent(&checkedSegment{Inputs: &archive.Inputs{}, loadNext: newLoader(reader, snapshotBatch+1, lastBatch)})
	state, err := RestoreArchived(genesis, reader, snapshotBatch)
	if err != nil {
		return nil, err
	}
	inputs.position, inputs.oldest = state.Position, inputs.current
	return newReplay(reader.Network, state, inputs), nil
}

// RestoreArchived returns the state in the archived snapshot of batch, or that of the genesis if batch is 0.
func RestoreArchived(genesis *protocol.Genesis, reader archive.Reader, batch uint64) (*snapshot.State, error) {
	hashSeed := node.DrawUint64(&offlineEnvironment{})
	if batch == 0 {
		return snapshot.NewGenesisState(genesis, reader.Network, hashSeed), nil
	}
	content, _, err := reader.ReadSnapshot(batch)
	if err != nil {
		return nil, err
	}
	return snapshot.Restore(genesis, reader.Network, content, hashSeed)
}

// checkedSegment is a segment whose chunks are decoded and whose envelope signatures are checked.
type checkedSegment struct {
	*archive.Inputs
	// checked is keyed by computed digest. A quorum's reports name it, so a gateway's signature adds nothing.
	checked map[protocol.Hash]*verdict.CheckedChunk
	// loadNext returns the next segment, which it reads once, or io.EOF.
	loadNext func() (*checkedSegment, error)
}

func newLoader(reader archive.Reader, firstBatch, lastBatch uint64) func() (*checkedSegment, error) {
	return sync.OnceValues(func() (*checkedSegment, error) {
		if firstBatch > lastBatch {
			return nil, io.EOF
		}
		inputs, err := reader.ReadInputs(firstBatch)
		if err != nil {
			return nil, err
		}
		checked := checkChunks(reader.Network, slices.Collect(maps.Values(inputs.Chunks)))
		return &checkedSegment{inputs, checked, newLoader(reader, inputs.LastBatch+1, lastBatch)}, nil
	})
}

// checkChunks omits a chunk that does not decode.
func checkChunks(network *protocol.Network, encoded [][]byte) map[protocol.Hash]*verdict.CheckedChunk {
	list := make([]*verdict.CheckedChunk, len(encoded))
	parallel.Run(len(encoded), runtime.GOMAXPROCS(0), func(i int) {
		if chunk, err := protocol.DecodeChunk(network, encoded[i]); err == nil {
			list[i] = verdict.CheckChunk(network, chunk)
		}
	})
	checked := map[protocol.Hash]*verdict.CheckedChunk{}
	for _, chunk := range list {
		if chunk != nil {
			checked[chunk.Digest] = chunk
		}
	}
	return checked
}

// archiveSource reads and checks each segment while the previous one is cleared.
type archiveSource struct {
	network  *protocol.Network
	position ordering.Position
	// current loses each block that is read. Its last blocks may hold cuts of later segments.
	current *checkedSegment
	// oldest is the first segment that may have an input of an uncleared batch.
	oldest *checkedSegment
}

func (s *archiveSource) setCurrent(segment *checkedSegment) {
	s.current = segment
	go segment.loadNext() //nolint:errcheck // A later call returns the same error.
}

func (s *archiveSource) readNextBlock(clearedBatch uint64) (*ordering.Block, error) {
	for s.oldest != s.current && s.oldest.LastBatch <= clearedBatch {
		s.oldest, _ = s.oldest.loadNext() // It has succeeded before.
	}
	for len(s.current.Blocks) == 0 || s.current.Blocks[0].Height <= s.position.BlockID.Height {
		if len(s.current.Blocks) > 0 {
			s.current.Blocks = s.current.Blocks[1:]
		} else if next, err := s.current.loadNext(); err != nil {
			return nil, err
		} else {
			s.setCurrent(next)
		}
	}
	verified, err := verifyArchivedBlock(s.network, s.position, &s.current.Blocks[0])
	if err == nil {
		s.position = verified.Position
	}
	return verified, err
}

func verifyArchivedBlock(network *protocol.Network, parent ordering.Position, stored *consensus.Block) (*ordering.Block, error) {
	block := consensus.NewBlock(network.ID, stored.View, parent.BlockID, stored.Payload)
	if block.BlockID != stored.BlockID {
		return nil, fmt.Errorf("archived block %s does not follow block %s", stored.BlockID, parent.BlockID)
	}
	return ordering.VerifyBlock(network, parent.State, block)
}

// findSegment searches from oldest to the last segment whose batches may be cut before the last close of current.
// It returns io.EOF if none has the input.
func (s *archiveSource) findSegment(hasInput func(*checkedSegment) bool) (segment *checkedSegment, err error) {
	limit := s.current.LastBatch + s.network.Parameters.MaxUnsettledBatches
	for segment = s.oldest; err == nil && !hasInput(segment); segment, err = segment.loadNext() {
		if segment.LastBatch > limit {
			return nil, io.EOF
		}
	}
	return segment, err
}

func (s *archiveSource) readChunk(reference sequencer.Reference) (*verdict.CheckedChunk, error) {
	segment, err := s.findSegment(func(segment *checkedSegment) bool { return segment.checked[reference.Digest] != nil })
	if err != nil {
		return nil, fmt.Errorf("chunk %s: %w", reference.Digest, err)
	}
	return segment.checked[reference.Digest], nil
}

func (s *archiveSource) readKeys(batch uint64) (*store.BatchKeys, error) {
	segment, err := s.findSegment(func(segment *checkedSegment) bool { return segment.Keys[batch] != nil })
	if err != nil {
		return nil, fmt.Errorf("envelope keys of batch %d: %w", batch, err)
	}
	return segment.Keys[batch], nil
}

// ReadArchivedChain follows the archived blocks from position to the first missing or invalid one. It returns the last
// position that the archive proves to be finalized, and the last of all. Unlike a replay, it leaves reader.Network unchanged.
func ReadArchivedChain(reader archive.Reader, position ordering.Position) (finalized, last ordering.Position, err error) {
	reader.Network, finalized, last = reader.Network.Clone(), position, position
	for batch := position.State.CutBatch + 1; err == nil; batch = archive.FindSegment(reader.Network, batch).LastBatch + 1 {
		var inputs *archive.Inputs
		var block *ordering.Block
		inputs, err = reader.ReadInputs(batch)
		for i := 0; err == nil && i < len(inputs.Blocks); i++ {
			if inputs.Blocks[i].Height <= last.BlockID.Height {
				continue
			}
			if block, err = verifyArchivedBlock(reader.Network, last, &inputs.Blocks[i]); err == nil {
				last = block.Position
			}
		}
		if err != nil || block == nil {
			continue
		}
		// The next key of a matcher may vote before its effective batch.
		if err = last.State.AdoptAmendments(reader.Network, math.MaxUint64); err != nil {
			continue
		}
		if proofErr := reader.VerifyFinalization(inputs.Range, block); proofErr == nil {
			finalized = last
		} else if storage.IsUnavailable(proofErr) {
			err = proofErr
		}
	}
	if !storage.IsUnavailable(err) {
		err = nil
	}
	return finalized, last, err
}
