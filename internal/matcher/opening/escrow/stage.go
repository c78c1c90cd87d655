package escrow

import (
	"fmt"
	"slices"
	"time"

	crypto "kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/matcher/opening"
	"kiwara.example/kiwara/internal/matcher/ordering"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// maxMaskedBlocks bounds the blocks whose masks follow one event. A view without a finalization adds a block to the next.
const maxMaskedBlocks = 3

// KeyLog stores the accepted keys of each batch.
type KeyLog interface {
	// Put must precede the opening of the batch, whose result is signed only once keys is durable.
	Put(keys *store.BatchKeys)
	// Read calls done with the durable keys of batch, or with nil. It may do so before it returns.
	Read(batch uint64, done func(keys *store.BatchKeys))
}

// Config holds the dependencies of a Stage.
type Config struct {
	Network *protocol.Network
	Peers   *peers.Group
	KeyLog  KeyLog
	// GetKeyring returns this matcher's master keys of epoch, or nil while it lacks them.
	GetKeyring func(epoch uint32) *crypto.Keyring
}

// listKeyrings returns the keyrings that this matcher holds for epochs.
func (c *Config) listKeyrings(epochs []uint32) (keyrings []*crypto.Keyring) {
	for _, epoch := range epochs {
		if keyring := c.GetKeyring(epoch); keyring != nil {
			keyrings = append(keyrings, keyring)
		}
	}
	return keyrings
}

// Stage implements opening.Stage.
type Stage struct {
	environment  node.Environment
	config       Config
	finalized    sequencer.State
	clearedBatch uint64

	// prepared is the cut that is not finalized yet, or nil.
	prepared *batchOpener
	// batches holds the finalized cuts in order, including the cleared ones that may be unsettled.
	batches []*batchOpener
	// active holds those of batches that Advance has yet to open, or whose shares it may have to send.
	active       []*batchOpener
	early        earlyParts
	requestTimer node.DeadlineTimer
	// readCounts holds each matcher's requests that wait for the disk.
	readCounts []uint64
	masks      *maskExchange
	// releasedBlocks holds the blocks whose masks are sent after the current event.
	releasedBlocks []*ordering.Block
}

// NewStage returns a Stage before the first batch.
func NewStage(environment node.Environment, config Config) *Stage {
	matcherCount := len(config.Network.Matchers)
	return &Stage{
		environment: environment, config: config, early: earlyParts{usedBytes: make([]int, matcherCount)},
		readCounts: make([]uint64, matcherCount), masks: newMaskExchange(environment, config.Peers, matcherCount),
	}
}

func (s *Stage) isSettled(batch uint64) bool {
	return batch <= s.config.Network.ComputeProvenSettledBatch(s.finalized.CutBatch)
}

// findBatch starts at the newest batch, because most callers seek that one.
func (s *Stage) findBatch(number uint64) *batchOpener {
	for _, batch := range slices.Backward(s.batches) {
		if batch.number == number {
			return batch
		} else if batch.number < number {
			break
		}
	}
	return nil
}

// NewChunkPreparer returns a function that computes a new chunk's shares ahead of the cut, off the event loop.
// The shares of an epoch that the last cut does not admit, and of a chunk that it does not get, are computed with the cut.
func (s *Stage) NewChunkPreparer() func(chunk *verdict.CheckedChunk) {
	var epochs []uint32
	for _, epoch := range s.finalized.Epochs.Epochs {
		if s.finalized.Epochs.Admits(epoch.Number) && !s.isSettled(s.clearedBatch+1) {
			epochs = append(epochs, epoch.Number)
		}
	}
	keyrings := s.config.listKeyrings(epochs)
	return func(chunk *verdict.CheckedChunk) {
		if len(keyrings) > 0 {
			ensureChunkShares(chunk).computeShares(s.config.Network, keyrings)
		}
	}
}

// HandleChunk implements opening.Stage.
func (*Stage) HandleChunk(*verdict.CheckedChunk) {}

// HandleFinalized implements opening.Stage. The peers send their shares of a cut when it is
// finalized, however long ago its chunks arrived, and whether or not this matcher has them.
func (s *Stage) HandleFinalized(state sequencer.State, decisions []sequencer.Decision) {
	s.finalized = state
	for _, decision := range decisions {
		if decision.Phase != sequencer.PhaseCut || len(state.Epochs.Epochs) == 0 {
			continue
		}
		envelopeCount := 0
		for _, chunk := range decision.Chunks {
			envelopeCount += chunk.Size
		}
		for matcher := range s.config.Network.Matchers {
			if matcher != s.config.Peers.Index() {
				expectVector(s.environment, matcher, peers.KindShares, envelopeCount)
			}
		}
	}
}

// PrepareBatch implements opening.Stage.
func (s *Stage) PrepareBatch(cut *verdict.Cut, position ordering.Position) {
	s.prepared = newBatchOpener(s.environment, &s.config, s.masks, cut, position)
}

// ReleaseMasks takes each block that is finalized, and each for which this matcher has sent a finalize vote.
func (s *Stage) ReleaseMasks(block *ordering.Block) {
	hasChunks := func(decision sequencer.Decision) bool {
		return decision.Phase == sequencer.PhaseCut && len(decision.Chunks) > 0
	}
	if block.State.Epochs.GetCurrent() != 0 && slices.ContainsFunc(block.Decisions, hasChunks) {
		s.releasedBlocks = append(s.releasedBlocks, block)
	}
}

// sendMasks omits the older blocks of a matcher that catches up, whose peers have opened them.
func (s *Stage) sendMasks() {
	for _, block := range s.releasedBlocks[max(0, len(s.releasedBlocks)-maxMaskedBlocks):] {
		if block.State.CutBatch > s.clearedBatch {
			s.masks.sendMasks(block.State.CutBatch, block.BlockID.Digest)
			s.unwrapKeys(block.State.CutBatch)
		}
	}
	s.releasedBlocks = nil
}

// HandleMasks takes a peer's encoded Masks.
func (s *Stage) HandleMasks(from int, payload []byte) error {
	masks, err := DecodeMasks(payload)
	if err != nil {
		return err
	}
	if matcherCount := len(s.config.Network.Matchers); len(masks.ByMatcher) != matcherCount {
		return fmt.Errorf("got %d masks, expected %d", len(masks.ByMatcher), matcherCount)
	}
	s.masks.peerSeeds[from] = &masks.Seed
	if s.isBuffered(masks.Batch) {
		s.masks.addMasks(from, masks)
		s.unwrapKeys(masks.Batch)
	}
	return nil
}

func (s *Stage) unwrapKeys(number uint64) {
	if batch := s.findBatch(number); batch != nil {
		batch.unwrapKeys()
	}
}

// isBuffered reports whether the messages of batch are kept until it is opened.
func (s *Stage) isBuffered(batch uint64) bool {
	return batch > s.clearedBatch && batch <= s.clearedBatch+2*s.config.Network.Parameters.MaxUnsettledBatches
}

// OpenBatch implements opening.Stage.
func (s *Stage) OpenBatch(cut *verdict.Cut) {
	if s.prepared.cut != cut {
		panic(fmt.Sprintf("the finalized cut of batch %d is not the prepared one", cut.Header.Batch))
	}
	s.batches, s.active, s.prepared = append(s.batches, s.prepared), append(s.active, s.prepared), nil
}

// HandleAcknowledged implements opening.Stage.
func (*Stage) HandleAcknowledged(*protocol.CutHeader) {}

// Advance implements opening.Stage.
func (s *Stage) Advance() {
	s.sendMasks()
	if s.prepared != nil && !s.isSettled(s.prepared.number) {
		s.prepared.startOwnShares(s.prepared.number <= s.finalized.CutBatch)
		s.prepared.sendOwnShares()
	}
	for _, batch := range s.active {
		s.advanceBatch(batch)
	}
	s.active = slices.DeleteFunc(s.active, (*batchOpener).isFinished)
}

func (s *Stage) advanceBatch(batch *batchOpener) {
	if batch.phase == phaseSealed && batch.number <= s.finalized.ClosedBatch {
		s.releaseBatch(batch)
	}
	// The peers have the keys of a settled batch, unless every copy is damaged.
	if !s.isSettled(batch.number) || batch.requestCount > 1 {
		batch.startOwnShares(true)
	}
	batch.sendOwnShares()
	if batch.startTrial(); batch.phase == phaseCollecting {
		batch.requestOverdue()
		s.requestTimer.Schedule(s.environment, batch.requestAt)
	}
}

func (s *Stage) releaseBatch(batch *batchOpener) {
	var requestDelay time.Duration
	if batch.number == s.finalized.CutBatch {
		// The peers are about to broadcast their shares of the newest cut.
		requestDelay = s.config.Peers.ComputeRetryDelay(s.config.Network, 0)
	}
	batch.release(requestDelay)
	batch.addParts(s.early.takeParts(batch.number))
}

// HandleVector takes a message of kind peers.KindShares, peers.KindShareDigest or peers.KindEnvelopeKeys.
func (s *Stage) HandleVector(from int, message node.Message) error {
	decoded, err := DecodeVectorPart(message.Payload)
	if err != nil {
		return err
	}
	part := receivedPart{VectorPart: decoded, sender: from, kind: message.Kind}
	if batch := s.findBatch(part.Batch); batch != nil && batch.phase > phaseSealed {
		return batch.addPart(part)
	}
	if s.isBuffered(part.Batch) {
		s.early.addPart(part)
	}
	return nil
}

// HandleRequest sends a peer the shares that were already broadcast, and the logged keys.
func (s *Stage) HandleRequest(from int, payload []byte) error {
	request, err := decodeVectorRequest(payload)
	if err != nil {
		return err
	}
	if batch := s.findBatch(request.batch); request.needsShares && batch != nil && batch.hasReleasedShares {
		s.sendParts(from, peers.KindShares, batch.own.parts)
	}
	if request.needsKeys && s.readCounts[from] < s.config.Network.Parameters.MaxUnsettledBatches {
		s.readCounts[from]++
		s.config.KeyLog.Read(request.batch, func(logged *store.BatchKeys) {
			if s.readCounts[from]--; logged != nil {
				s.sendParts(from, peers.KindEnvelopeKeys, splitVector(logged.Batch, logged.Cut, logged.Keys))
			}
		})
	}
	return nil
}

func (s *Stage) sendParts(matcher int, kind node.Kind, parts []VectorPart) {
	for _, part := range parts {
		s.config.Peers.Send(matcher, kind, part.Encode())
	}
}

// HandleConnection must follow each change of the link to matcher. It asks a connected one for the vectors that it may have sent before.
func (s *Stage) HandleConnection(matcher int) {
	s.masks.resetPeer(matcher)
	for _, batch := range s.batches {
		batch.requestVectors(matcher)
	}
}

// FindAwaitedBatch returns the oldest batch that waits for vectors, or 0.
func (s *Stage) FindAwaitedBatch() uint64 {
	for _, batch := range s.batches {
		if batch.phase == phaseCollecting {
			return batch.number
		}
	}
	return 0
}

// TakeInput implements opening.Stage.
func (s *Stage) TakeInput(number uint64) *opening.Input {
	batch := s.findBatch(number)
	if batch == nil || batch.phase != phaseOpened {
		return nil
	}
	input := &batch.cut.Input
	return &opening.Input{Finality: opening.Final, Build: func() *protocol.BatchInput { return input }}
}

// SetCleared implements opening.Stage. A cleared batch keeps its chunks only while its shares may still be computed.
func (s *Stage) SetCleared(clearedBatch uint64) {
	s.clearedBatch = clearedBatch
	if batch := s.findBatch(clearedBatch); batch != nil && (!batch.needsOwnShares || s.isSettled(clearedBatch)) {
		batch.cut, batch.admitted, batch.needsOwnShares = nil, nil, false
	}
	settledBatch := s.config.Network.ComputeProvenSettledBatch(clearedBatch)
	isSettled := func(batch *batchOpener) bool { return batch.number <= settledBatch }
	s.batches, s.active = slices.DeleteFunc(s.batches, isSettled), slices.DeleteFunc(s.active, isSettled)
	s.early.takeParts(clearedBatch)
	s.masks.removeBatches(clearedBatch)
}

// Reset implements opening.Stage.
func (s *Stage) Reset(clearedBatch uint64) {
	s.prepared, s.batches, s.active = nil, nil, nil
	s.SetCleared(clearedBatch)
}
