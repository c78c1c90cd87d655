package opening

import (
	"cmp"

	"kiwara.example/kiwara/internal/matcher/ordering"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/protocol"
)

// Switch is the Stage of a network whose reveal mode can change. It passes each cut to the
// stage of its mode, and every other event to both.
type Switch struct{ Trader, Escrow Stage }

func (s Switch) selectStage(header *protocol.CutHeader) Stage {
	if header.Epoch != 0 {
		return s.Escrow
	}
	return s.Trader
}

// HandleChunk implements Stage.
func (s Switch) HandleChunk(chunk *verdict.CheckedChunk) {
	s.Trader.HandleChunk(chunk)
	s.Escrow.HandleChunk(chunk)
}

// HandleFinalized implements Stage.
func (s Switch) HandleFinalized(state sequencer.State, decisions []sequencer.Decision) {
	s.Trader.HandleFinalized(state, decisions)
	s.Escrow.HandleFinalized(state, decisions)
}

// PrepareBatch implements Stage.
func (s Switch) PrepareBatch(cut *verdict.Cut, position ordering.Position) {
	s.selectStage(&cut.Header).PrepareBatch(cut, position)
}

// OpenBatch implements Stage.
func (s Switch) OpenBatch(cut *verdict.Cut) { s.selectStage(&cut.Header).OpenBatch(cut) }

// HandleAcknowledged implements Stage.
func (s Switch) HandleAcknowledged(header *protocol.CutHeader) {
	s.Trader.HandleAcknowledged(header)
	s.Escrow.HandleAcknowledged(header)
}

// Advance implements Stage.
func (s Switch) Advance() {
	s.Trader.Advance()
	s.Escrow.Advance()
}

// TakeInput implements Stage.
func (s Switch) TakeInput(batch uint64) *Input {
	return cmp.Or(s.Trader.TakeInput(batch), s.Escrow.TakeInput(batch))
}

// SetCleared implements Stage.
func (s Switch) SetCleared(clearedBatch uint64) {
	s.Trader.SetCleared(clearedBatch)
	s.Escrow.SetCleared(clearedBatch)
}

// Reset implements Stage.
func (s Switch) Reset(clearedBatch uint64) {
	s.Trader.Reset(clearedBatch)
	s.Escrow.Reset(clearedBatch)
}
