package reveal

import (
	"time"

	"kiwara.example/kiwara/internal/matcher/chunks"
	"kiwara.example/kiwara/internal/matcher/opening"
	"kiwara.example/kiwara/internal/matcher/ordering"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// ChunkSource supplies reveal chunks.
type ChunkSource interface {
	AcquireChunks(references []sequencer.Reference) []*chunks.Handle
	// LoadReveals returns the pending reveal chunks of batch that are in memory. The others reach HandleChunk later.
	LoadReveals(batch uint64) []*verdict.CheckedChunk
}

// CloseReporter reports the close of a batch to the peers.
type CloseReporter struct {
	// ScheduleReport makes a marker due no later than dueAt.
	ScheduleReport func(id sequencer.MarkerID, dueAt time.Duration)
	// ListsAllReveals reports whether a report would list every reveal chunk of batch.
	ListsAllReveals func(batch uint64) bool
}

// Stage implements opening.Stage.
type Stage struct {
	environment node.Environment
	network     *protocol.Network
	chunks      ChunkSource
	reporter    CloseReporter

	windows          revealWindows
	speculationTimer node.DeadlineTimer
	// finalizedTimeMS is the time of the newest finalized cut.
	finalizedTimeMS int64
	clearedBatch    uint64
	// batches and closes hold only batches after clearedBatch.
	batches       map[uint64]*openBatch
	closes        map[uint64]*finalizedClose
	excusedCounts MissCounts
	predictor     excusePredictor
	earlyResults  earlyResultBudget
}

type openBatch struct {
	openings batchOpenings
	queue    node.Queue
	// observerCount is the number of queued observations, which the final input must not overlap.
	observerCount  int
	speculation    speculationSchedule
	excuses        excusePrediction
	excusesKnownAt time.Duration
	// excusedCounts is set with the final input.
	excusedCounts MissCounts
}

type finalizedClose struct {
	references  []sequencer.Reference
	finalizedAt time.Duration
	// handles is nil until the chunks are acquired.
	handles []*chunks.Handle
}

// NewStage returns a Stage before the first batch.
func NewStage(environment node.Environment, network *protocol.Network, source ChunkSource, reporter CloseReporter) *Stage {
	return &Stage{
		environment: environment, network: network, chunks: source, reporter: reporter,
		windows: revealWindows{network: network, startedAt: environment.Now()},
		batches: map[uint64]*openBatch{}, closes: map[uint64]*finalizedClose{}, excusedCounts: MissCounts{},
	}
}

// HandleChunk implements opening.Stage.
func (s *Stage) HandleChunk(chunk *verdict.CheckedChunk) {
	if chunk.Kind == protocol.ChunkReveal {
		s.observeReveals(chunk.Batch, chunk)
	}
}

// HandleFinalized implements opening.Stage.
func (s *Stage) HandleFinalized(state sequencer.State, decisions []sequencer.Decision) {
	s.finalizedTimeMS = state.TimeMS
	for _, decision := range decisions {
		if decision.Phase == sequencer.PhaseClose && decision.Batch > s.clearedBatch {
			s.closes[decision.Batch] = &finalizedClose{references: decision.Chunks, finalizedAt: s.environment.Now()}
		}
	}
	s.acquireChunks()
}

// acquireChunks keeps the reveals of the next MaxUnsettledBatches in memory.
func (s *Stage) acquireChunks() {
	for offset := range s.network.Parameters.MaxUnsettledBatches {
		if closed := s.closes[s.clearedBatch+1+offset]; closed != nil && closed.handles == nil {
			closed.handles = s.chunks.AcquireChunks(closed.references)
		}
	}
}

// PrepareBatch implements opening.Stage.
func (*Stage) PrepareBatch(*verdict.Cut, ordering.Position) {}

// OpenBatch implements opening.Stage.
func (s *Stage) OpenBatch(cut *verdict.Cut) {
	number := cut.Header.Batch
	now, window := s.environment.Now(), s.network.ParametersAt(number).RevealWindow()
	batch := &openBatch{
		openings: batchOpenings{cut: cut}, queue: s.environment.NewQueue(),
		speculation: newSpeculationSchedule(now, window, s.earlyResults >= 0),
		excuses:     s.predictor.predictExcuses(cut), excusesKnownAt: never,
	}
	if s.network.RulesAt(number) >= protocol.Rules2 {
		batch.excusesKnownAt = now + window
	}
	if s.batches[number] = batch; batch.excuses.isUnreliable {
		batch.speculation.reachedAt[opening.Paused], batch.speculation.reachedAt[opening.Probable] = never, never
	}
	s.observeReveals(number, s.chunks.LoadReveals(number)...)
}

// HandleAcknowledged implements opening.Stage. It starts the reveal window. An escrow cut has none, but shows that there is no outage.
func (s *Stage) HandleAcknowledged(header *protocol.CutHeader) {
	if endsAt := s.windows.openWindow(header, s.finalizedTimeMS, s.environment.Now()); header.Epoch == 0 {
		s.reporter.ScheduleReport(sequencer.CloseOf(header.Batch), endsAt)
	}
}

// observeReveals matches reveals with an open batch, and closes it early if they complete it.
func (s *Stage) observeReveals(number uint64, reveals ...*verdict.CheckedChunk) {
	batch := s.batches[number]
	if batch == nil || s.closes[number] != nil {
		return
	}
	var isFullyRevealed bool
	batch.observerCount++
	batch.queue.Run(func() {
		for _, chunk := range reveals {
			batch.openings.observeReveals(chunk)
		}
		isFullyRevealed = batch.openings.isFullyRevealed()
	}, func() {
		for _, chunk := range reveals {
			batch.recordChunk(s.environment.Now(), chunk, isFullyRevealed)
		}
		if batch.observerCount--; isFullyRevealed && s.reporter.ListsAllReveals(number) {
			s.reporter.ScheduleReport(sequencer.CloseOf(number), s.environment.Now())
		}
	})
}

// recordChunk only steers speculation, so it may assume that a chunk's attestations follow its other reveals.
func (b *openBatch) recordChunk(now time.Duration, chunk *verdict.CheckedChunk, isFullyRevealed bool) {
	if len(chunk.Reveals) == 0 {
		return
	}
	if len(chunk.Reveals[0].Body) > 0 {
		b.speculation.recordReveals(now, isFullyRevealed)
	}
	if len(chunk.Reveals[len(chunk.Reveals)-1].Body) == 0 {
		if b.excuses.unattested[chunk.Gateway] = false; b.excuses.unattested == (gatewaySet{}) {
			b.excusesKnownAt = min(b.excusesKnownAt, now)
		}
	}
}

// Advance implements opening.Stage.
func (*Stage) Advance() {}

// TakeInput implements opening.Stage. The input is provisional until the batch is closed.
func (s *Stage) TakeInput(number uint64) *opening.Input {
	batch, closed := s.batches[number], s.closes[number]
	if batch == nil {
		return nil
	}
	if closed == nil {
		return s.takeProvisionalInput(batch)
	}
	reveals, isComplete := chunks.CollectChecked(closed.handles)
	if !isComplete || batch.observerCount > 0 {
		return nil
	}
	node.ObserveSince(s.environment, "wait_for_clear", closed.finalizedAt)
	return &opening.Input{Finality: opening.Final, Build: func() *protocol.BatchInput {
		input := batch.openings.buildInput(reveals)
		if s.network.RulesAt(number) >= protocol.Rules2 {
			batch.excusedCounts = batch.openings.excuseMisses(reveals)
		}
		return input
	}}
}

// takeProvisionalInput starts or schedules a round of speculation.
func (s *Stage) takeProvisionalInput(batch *openBatch) *opening.Input {
	if batch.speculation.reachedAt[opening.Corrected] = never; batch.excuses.isUnreliable || batch.excuses.unattested != batch.excuses.predicted {
		batch.speculation.reachedAt[opening.Corrected] = batch.excusesKnownAt
	}
	dueAt, exists := batch.speculation.getNextRound()
	if !exists {
		return nil
	}
	if s.environment.Now() < dueAt {
		s.speculationTimer.Schedule(s.environment, dueAt)
		return nil
	}
	finality, excusedGateways := batch.speculation.startRound(s.environment.Now()), batch.excuses.predicted
	if finality == opening.Corrected {
		excusedGateways = batch.excuses.unattested
	}
	return &opening.Input{Finality: finality, Build: func() *protocol.BatchInput {
		input := batch.openings.buildProvisionalInput()
		batch.openings.excuseProvisionally(excusedGateways)
		return input
	}}
}

// SetCleared implements opening.Stage.
func (s *Stage) SetCleared(clearedBatch uint64) {
	s.clearedBatch = clearedBatch
	if batch := s.batches[clearedBatch]; batch != nil {
		s.recordExcused(batch.excusedCounts)
		s.earlyResults.recordBatch(batch.speculation.hasWastedResult)
	}
	delete(s.batches, clearedBatch)
	delete(s.closes, clearedBatch)
	s.acquireChunks()
}

// Reset implements opening.Stage.
func (s *Stage) Reset(clearedBatch uint64) {
	clear(s.batches)
	for number, closed := range s.closes {
		if closed.handles, closed.finalizedAt = nil, s.environment.Now(); number <= clearedBatch {
			delete(s.closes, number)
		}
	}
	s.SetCleared(clearedBatch)
}
