// Package replay runs a matcher's pipeline offline, on the inputs in its data directory or in the archive.
package replay

import (
	"errors"
	"fmt"
	"io"

	"kiwara.example/kiwara/internal/clearing/exchange"
	crypto "kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/matcher/opening"
	"kiwara.example/kiwara/internal/matcher/opening/escrow"
	"kiwara.example/kiwara/internal/matcher/opening/reveal"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/matcher/pipeline"
	"kiwara.example/kiwara/internal/matcher/snapshot"
	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/protocol"
)

// lookaheadBatches gives each stage of the pipeline a batch to work on in every round.
const lookaheadBatches = 5

// Replay recomputes consecutive batches. It modifies no file and trusts none: it verifies the
// snapshot's certificate and hashes, each chunk's digest, and every report and envelope signature.
type Replay struct {
	// Start is the result that the replay continues from. It is zero at the genesis.
	Start protocol.ResultHeader
	// OnInput, if not nil, receives the input of each batch before its result, and must not retain it.
	OnInput func(*protocol.BatchInput)

	environment offlineEnvironment
	escrow      *escrow.Stage
	inputs      *pipelineInputs
	pipeline    *pipeline.Pipeline
	// results holds the results that ClearNextBatch has not returned.
	results []*exchange.Result
	// closedBatch is the last batch that the blocks so far have closed.
	closedBatch uint64
	// blockErr has ended the blocks.
	blockErr error
}

func newReplay(network *protocol.Network, state *snapshot.State, inputs source) *Replay {
	replay := &Replay{Start: state.Exchange.Header(), inputs: &pipelineInputs{source: inputs}}
	replay.pipeline = pipeline.New(&replay.environment, pipeline.Config{
		Network: network, Chunks: replay.inputs, Opening: replay.newOpeningStage(network), Checkpoints: noCheckpoints{},
		OnAdmitted: func(*verdict.Cut) {}, OnCaptured: func(*snapshot.Capture) {},
		OnCleared: func(result *exchange.Result) { replay.results = append(replay.results, result) },
	}, state)
	return replay
}

// newOpeningStage returns a matcher's opening stage, without peers or master keys.
func (r *Replay) newOpeningStage(network *protocol.Network) opening.Stage {
	r.escrow = escrow.NewStage(&r.environment, escrow.Config{
		Network: network, Peers: peers.NewGroup(&r.environment, 0, len(network.Matchers)), KeyLog: r.inputs,
		GetKeyring: func(uint32) *crypto.Keyring { return nil },
	})
	reporter := reveal.CloseReporter{ListsAllReveals: func(uint64) bool { return false }}
	return observedStage{opening.Switch{Trader: reveal.NewStage(&r.environment, network, r.inputs, reporter), Escrow: r.escrow}, r}
}

// observedStage drops provisional inputs, on which a replay need not speculate, and reports the final ones.
type observedStage struct {
	opening.Stage
	replay *Replay
}

func (s observedStage) TakeInput(batch uint64) *opening.Input {
	input := s.Stage.TakeInput(batch)
	if input == nil || input.Finality != opening.Final {
		return nil
	}
	return &opening.Input{Finality: opening.Final, Build: func() *protocol.BatchInput {
		built := input.Build()
		if s.replay.OnInput != nil {
			s.replay.OnInput(built)
		}
		return built
	}}
}

// ClearNextBatch recomputes one result. It returns io.EOF after the last closed
// batch, and an error that wraps fs.ErrNotExist if an input is not stored, as on
// a matcher that was catching up or that has pruned it since Open.
func (r *Replay) ClearNextBatch() (*exchange.Result, error) {
	for len(r.results) == 0 {
		switch {
		case r.environment.failure != nil:
			return nil, r.environment.failure
		case r.blockErr == nil && r.closedBatch < r.pipeline.ClearedBatch()+lookaheadBatches:
			r.addNextBlock()
		case r.environment.runRound():
		case r.closedBatch > r.pipeline.ClearedBatch():
			return nil, r.explainStall()
		default:
			return nil, r.blockErr
		}
		r.pipeline.Advance(nil)
	}
	result := r.results[0]
	r.results = r.results[1:]
	return result, nil
}

func (r *Replay) addNextBlock() {
	block, err := r.inputs.readNextBlock(r.pipeline.ClearedBatch())
	if r.blockErr = err; err == nil {
		r.pipeline.AddBlock(block)
		r.closedBatch = block.State.ClosedBatch
	}
}

// explainStall returns the reason that a closed batch is not cleared.
func (r *Replay) explainStall() error {
	batch := r.pipeline.ClearedBatch() + 1
	switch {
	case errors.Is(r.inputs.err, io.EOF):
		return fmt.Errorf("an input of batch %d is missing or altered", batch)
	case r.inputs.err != nil:
		return fmt.Errorf("after batch %d: %w", batch-1, r.inputs.err)
	default:
		return fmt.Errorf("the stored envelope keys of batch %d are not for its cut", r.escrow.FindAwaitedBatch())
	}
}

type noCheckpoints struct{}

func (noCheckpoints) IsScheduled(uint64) bool                   { return false }
func (noCheckpoints) DecideCapture(*exchange.Result, bool) bool { return false }
