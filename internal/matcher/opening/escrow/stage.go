package escrow

import (
	"fmt"
	"slices"
	"time"

	crypto "kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/matcher/opening"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// wholeVectorBatches is the number of batches for which a peer that has requested shares gets them unrequested.
// So the matchers that withhold or corrupt theirs can delay only one batch in that many.
const wholeVectorBatches = 256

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
	batches      []*batchOpener
	early        earlyParts
	requestTimer node.DeadlineTimer
	// readCounts holds each matcher's requests that wait for the disk.
	readCounts []uint64
	// wholeVectorEnds holds, for each matcher, the first batch for which a digest suffices again.
	wholeVectorEnds []uint64
}

// NewStage returns a Stage before the first batch.
func NewStage(environment node.Environment, config Config) *Stage {
	matcherCount := len(config.Network.Matchers)
	return &Stage{
		environment: environment, config: config, early: earlyParts{usedBytes: make([]int, matcherCount)},
		readCounts: make([]uint64, matcherCount), wholeVectorEnds: make([]uint64, matcherCount),
	}
}

func (s *Stage) isSettled(batch uint64) bool {
	return batch <= s.config.Network.ComputeProvenSettledBatch(s.finalized.CutBatch)
}

func (s *Stage) findBatch(number uint64) *batchOpener {
	if index := slices.IndexFunc(s.batches, func(batch *batchOpener) bool { return batch.number == number }); index >= 0 {
		return s.batches[index]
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
func (s *Stage) PrepareBatch(cut *verdict.Cut) {
	s.prepared = newBatchOpener(s.environment, &s.config, cut)
}

// OpenBatch implements opening.Stage.
func (s *Stage) OpenBatch(cut *verdict.Cut) {
	if s.prepared.cut != cut {
		panic(fmt.Sprintf("the finalized cut of batch %d is not the prepared one", cut.Header.Batch))
	}
	s.batches, s.prepared = append(s.batches, s.prepared), nil
}

// HandleAcknowledged implements opening.Stage.
func (*Stage) HandleAcknowledged(*protocol.CutHeader) {}

// Advance implements opening.Stage.
func (s *Stage) Advance() {
	if s.prepared != nil && !s.isSettled(s.prepared.number) {
		s.prepared.startOwnShares()
	}
	for _, batch := range s.batches {
		s.advanceBatch(batch)
	}
}

func (s *Stage) advanceBatch(batch *batchOpener) {
	if batch.phase == phaseSealed && batch.number <= s.finalized.ClosedBatch {
		s.releaseBatch(batch)
	}
	// The peers have the keys of a settled batch, unless every copy is damaged.
	if !s.isSettled(batch.number) || batch.requestCount > 1 {
		batch.startOwnShares()
	}
	batch.sendOwnShares(s.wholeVectorEnds)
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
	for _, part := range s.early.takeParts(batch.number) {
		if err := batch.addPart(part); err != nil {
			node.RejectMessage(s.environment, node.Matcher(part.sender), err)
		}
	}
}

// HandleVector takes a message of kind peers.KindShares, peers.KindShareDigest or peers.KindEnvelopeKeys.
func (s *Stage) HandleVector(from int, message node.Message) error {
	decoded, err := DecodeVectorPart(message.Payload)
	if err != nil {
		return err
	}
	part := receivedPart{decoded, from, message.Kind}
	if batch := s.findBatch(part.Batch); batch != nil && batch.phase > phaseSealed {
		return batch.addPart(part)
	}
	if part.Batch > s.clearedBatch && part.Batch <= s.clearedBatch+2*s.config.Network.Parameters.MaxUnsettledBatches {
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
	if request.needsShares {
		s.wholeVectorEnds[from] = max(s.wholeVectorEnds[from], min(request.batch, s.finalized.CutBatch)+wholeVectorBatches)
	}
	if batch := s.findBatch(request.batch); request.needsShares && batch != nil && batch.hasSentShares {
		s.sendParts(from, peers.KindShares, batch.ownShares)
	}
	if request.needsKeys && s.readCounts[from] < s.config.Network.Parameters.MaxUnsettledBatches {
		s.readCounts[from]++
		s.config.KeyLog.Read(request.batch, func(logged *store.BatchKeys) {
			if s.readCounts[from]--; logged != nil {
				s.sendParts(from, peers.KindEnvelopeKeys, encodeVector(logged.Batch, logged.Cut, logged.Keys))
			}
		})
	}
	return nil
}

func (s *Stage) sendParts(matcher int, kind node.Kind, messages [][]byte) {
	for _, message := range messages {
		s.config.Peers.Send(matcher, kind, message)
	}
}

// HandleConnected asks a peer whose link came up for the vectors that it may have sent before.
func (s *Stage) HandleConnected(matcher int) {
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
	s.batches = slices.DeleteFunc(s.batches, func(batch *batchOpener) bool { return batch.number <= settledBatch })
	s.early.takeParts(clearedBatch)
}

// Reset implements opening.Stage.
func (s *Stage) Reset(clearedBatch uint64) {
	s.prepared, s.batches = nil, nil
	s.SetCleared(clearedBatch)
}
