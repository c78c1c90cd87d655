// Package opening defines the stage that takes a finalized cut and returns the input of
// clearing. Its subpackages implement one reveal mode each. Nothing before or after the
// stage depends on the mode.
package opening

import (
	"kiwara.example/kiwara/internal/matcher/ordering"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/protocol"
)

// Finality says what may be computed from an Input.
type Finality uint8

// The levels of Finality. One result is worth speculating at each level between Partial and Final.
const (
	// Partial lacks bodies that are still expected.
	Partial Finality = iota
	// Paused has had no new bodies for a while.
	Paused
	// Probable is unlikely to get further bodies.
	Probable
	// Corrected has the observed excuses in place of the predicted ones.
	Corrected
	// Final is the same on every correct matcher.
	Final
)

// Input is the input of clearing, or a provisional version of it.
type Input struct {
	Finality Finality
	// Build is called once, off the event loop. The returned input is not modified until the next TakeInput.
	Build func() *protocol.BatchInput
}

// Stage opens the commitments of finalized cuts. Its methods run on the event loop.
type Stage interface {
	// HandleChunk takes each chunk once it is verified, before or after a marker selects it.
	HandleChunk(chunk *verdict.CheckedChunk)
	// HandleFinalized takes the decisions of each finalized block and the state after them.
	HandleFinalized(state sequencer.State, decisions []sequencer.Decision)
	// PrepareBatch takes a cut that may never be finalized, so nothing that opens it may be readable or
	// stored. position is that of its block. It replaces the last prepared cut.
	PrepareBatch(cut *verdict.Cut, position ordering.Position)
	// OpenBatch takes each finalized cut, in batch order. It is the last prepared one.
	OpenBatch(cut *verdict.Cut)
	// HandleAcknowledged is called when the certificate of a cut has been sent to the gateways.
	HandleAcknowledged(header *protocol.CutHeader)
	// Advance takes the actions that have become possible. It is called after every event.
	Advance()
	// TakeInput returns what the next batch to clear is ready for, or nil. Whenever the
	// answer changes, the stage causes an event.
	TakeInput(batch uint64) *Input
	// SetCleared is called for each cleared batch, in order, and discards it.
	SetCleared(clearedBatch uint64)
	// Reset continues from a restored state. The acquired chunks have been
	// evicted, and the later cuts are passed to OpenBatch again.
	Reset(clearedBatch uint64)
}
