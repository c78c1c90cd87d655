// Package replay runs a matcher's pipeline offline, on the inputs in its data directory.
package replay

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	crypto "kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/matcher/opening/escrow"
	"kiwara.example/kiwara/internal/matcher/peers"

	"kiwara.example/kiwara/internal/clearing/exchange"
	"kiwara.example/kiwara/internal/matcher/certify"
	"kiwara.example/kiwara/internal/matcher/opening"
	"kiwara.example/kiwara/internal/matcher/opening/reveal"
	"kiwara.example/kiwara/internal/matcher/ordering"
	"kiwara.example/kiwara/internal/matcher/pipeline"
	"kiwara.example/kiwara/internal/matcher/snapshot"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// Replay recomputes the batches that a matcher's data directory retains. It
// modifies no file and trusts none: it verifies the snapshot's certificate and
// hashes, the last finalization, and every report, chunk and envelope signature.
type Replay struct {
	// Start is the result that the replay continues from. It is zero at the genesis.
	Start protocol.ResultHeader
	// Evidence holds the verified evidence that the matcher has stored.
	Evidence []certify.Evidence
	// DivergedResult is the last result on which the matcher was outvoted, or nil.
	DivergedResult *ledgerrpc.Entry

	environment offlineEnvironment
	escrow      *escrow.Stage
	inputs      *archivedInputs
	pipeline    *pipeline.Pipeline
	// blocks holds the finalized blocks that the pipeline has not received.
	blocks []*ordering.Block
	// results holds the results that ClearNextBatch has not returned.
	results []*exchange.Result
}

// Open starts at the oldest stable snapshot in root, or else at the genesis.
func Open(genesis *protocol.Genesis, network *protocol.Network, root storage.FS) (*Replay, error) {
	archive, err := store.OpenArchive(root, ordering.NewStoreVerifier(network))
	if err != nil {
		return nil, err
	}
	replay := &Replay{inputs: &archivedInputs{network: network, archive: archive}}
	if replay.Evidence, err = certify.ReadEvidence(network, archive.Snapshots); err != nil {
		return nil, err
	}
	if replay.DivergedResult, err = readDivergedResult(archive.Snapshots); err != nil {
		return nil, err
	}
	state, err := snapshot.RestoreOldest(genesis, network, archive.Snapshots, node.DrawUint64(&offlineEnvironment{}))
	if err != nil {
		return nil, err
	}
	replay.Start = state.Exchange.Header()
	replay.pipeline = pipeline.New(&replay.environment, pipeline.Config{
		Network: network, Chunks: replay.inputs, Opening: replay.newOpeningStage(network), Checkpoints: noCheckpoints{},
		OnAdmitted: func(*verdict.Cut) {}, OnCaptured: func(*snapshot.Capture) {},
		OnCleared: func(result *exchange.Result, _ time.Duration) { replay.results = append(replay.results, result) },
	}, state)
	replay.blocks, err = ordering.ReadFinalizedBlocks(network, state.Position, archive.VoteRecords)
	return replay, err
}

// newOpeningStage returns a matcher's opening stage, without peers or master keys.
func (r *Replay) newOpeningStage(network *protocol.Network) opening.Stage {
	r.escrow = escrow.NewStage(&r.environment, escrow.Config{
		Network: network, Peers: peers.NewGroup(&r.environment, 0, len(network.Matchers)), KeyLog: r.inputs,
		GetKeyring: func(uint32) *crypto.Keyring { return nil },
	})
	reporter := reveal.CloseReporter{ListsAllReveals: func(uint64) bool { return false }}
	return opening.Switch{Trader: reveal.NewStage(&r.environment, network, r.inputs, reporter), Escrow: r.escrow}
}

// ClearNextBatch recomputes one result. It returns io.EOF after the last closed
// batch, and an error that wraps fs.ErrNotExist if an input is not stored, as on
// a matcher that was catching up or that has pruned it since Open.
func (r *Replay) ClearNextBatch() (*exchange.Result, error) {
	for len(r.results) == 0 {
		switch {
		case r.environment.failure != nil:
			return nil, r.environment.failure
		case r.environment.runNextTask():
		case r.inputs.err != nil:
			return nil, fmt.Errorf("after batch %d: %w", r.pipeline.ClearedBatch(), r.inputs.err)
		case r.escrow.FindAwaitedBatch() != 0:
			return nil, fmt.Errorf("the stored envelope keys of batch %d are not for its cut", r.escrow.FindAwaitedBatch())
		case len(r.blocks) == 0:
			return nil, io.EOF
		default:
			r.pipeline.AddBlock(r.blocks[0])
			r.blocks = r.blocks[1:]
		}
		r.pipeline.Advance(nil)
	}
	result := r.results[0]
	r.results = r.results[1:]
	return result, nil
}

type noCheckpoints struct{}

func (noCheckpoints) IsScheduled(uint64) bool                   { return false }
func (noCheckpoints) DecideCapture(*exchange.Result, bool) bool { return false }

func readDivergedResult(files *store.Snapshots) (*ledgerrpc.Entry, error) {
	content, err := files.ReadDivergedResult()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return ledgerrpc.DecodeEntry(content)
}
