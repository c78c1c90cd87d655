package matcher

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"kiwara.example/kiwara/internal/clearing/exchange"
	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/matcher/admission"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/matcher/store"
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
	Evidence []Evidence
	// DivergedResult is the last result on which the matcher was outvoted, or nil.
	DivergedResult *ledgerrpc.Bundle

	network *protocol.Network
	archive *store.Archive
	state   *restoredState
	// batches holds the finalized cuts that are not yet replayed.
	batches []sequencedBatch
}

// OpenReplay starts at the oldest stable snapshot in root, or else at the genesis.
func OpenReplay(genesis *protocol.Genesis, network *protocol.Network, root storage.FS) (*Replay, error) {
	archive, err := store.OpenArchive(root, newStoreVerifier(network))
	if err != nil {
		return nil, err
	}
	replay := &Replay{network: network, archive: archive}
	if replay.Evidence, err = readEvidence(network, archive.Snapshots); err != nil {
		return nil, err
	}
	if replay.DivergedResult, err = readDivergedResult(archive.Snapshots); err != nil {
		return nil, err
	}
	if replay.state, err = replay.restoreOldest(genesis); err != nil {
		return nil, err
	}
	replay.Start = replay.state.exchange.Header()
	return replay, replay.sequenceBatches()
}

func readDivergedResult(files *store.Snapshots) (*ledgerrpc.Bundle, error) {
	content, err := files.ReadDivergedResult()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return ledgerrpc.DecodeBundle(content)
}

func (r *Replay) restoreOldest(genesis *protocol.Genesis) (*restoredState, error) {
	batches, err := r.archive.Snapshots.ListStable()
	if err != nil {
		return nil, err
	}
	if len(batches) == 0 {
		return newGenesisState(genesis, r.network), nil
	}
	snapshot, content, err := readStableSnapshot(r.network, r.archive.Snapshots, slices.Min(batches))
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(snapshot.encode(), newManifest(snapshot.batch, content).encode()) {
		return nil, fmt.Errorf("the snapshot of batch %d does not match its certificate", snapshot.batch)
	}
	return restoreContent(genesis, r.network, content)
}

// sequenceBatches applies the markers of the finalized blocks after the snapshot.
func (r *Replay) sequenceBatches() error {
	config := newConsensusConfig(r.network, NewConsensusSigner(r.network, nil))
	blocks, err := consensus.ReadFinalizedBlocks(config, r.state.position.block, r.archive.VoteRecords)
	if err != nil {
		return err
	}
	state := r.state.position.state
	for _, block := range blocks {
		evaluated := evaluateBlock(r.network, state, block)
		if err := errors.Join(evaluated.err, sequencer.NewReportSet(r.network).VerifyMarkers(evaluated.markers)); err != nil {
			return fmt.Errorf("block %s: %w", block.BlockID, err)
		}
		state = evaluated.state
		for _, decision := range evaluated.decisions {
			if decision.Phase == sequencer.PhaseCut {
				r.batches = append(r.batches, sequencedBatch{position: evaluated.chainPosition, commits: decision.Chunks})
			} else if decision.Batch > r.Start.Batch {
				batch := &r.batches[decision.Batch-r.Start.Batch-1]
				batch.reveals, batch.isClosed = decision.Chunks, true
			}
		}
	}
	return nil
}

// ClearNextBatch recomputes one result. It returns io.EOF after the last closed
// batch, and an error that wraps fs.ErrNotExist if a chunk is not stored, as on
// a matcher that was catching up or that has pruned it since OpenReplay.
func (r *Replay) ClearNextBatch() (*exchange.Result, error) {
	if len(r.batches) == 0 || !r.batches[0].isClosed {
		return nil, io.EOF
	}
	batch := &r.batches[0]
	chunks, err := r.readChunks(slices.Concat(batch.commits, batch.reveals))
	if err != nil {
		return nil, fmt.Errorf("batch %d: %w", batch.getNumber(), err)
	}
	cut := batch.decideCut(r.network, r.state.admission, chunks[:len(batch.commits)])
	r.state.admission.Commit()
	result, err := r.state.exchange.ApplyBatch(cut.BuildInput(chunks[len(batch.commits):]))
	if err != nil {
		return nil, err
	}
	r.state.admission.RecordResult(result.Header.Batch, result.AdmissionUpdates)
	r.batches = r.batches[1:]
	return result, nil
}

func (r *Replay) readChunks(references []sequencer.Reference) ([]*admission.CheckedChunk, error) {
	chunks := make([]*admission.CheckedChunk, len(references))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, reference := range references {
		group.Go(func() (err error) {
			chunks[i], err = r.readChunk(reference)
			return err
		})
	}
	return chunks, group.Wait()
}

func (r *Replay) readChunk(reference sequencer.Reference) (*admission.CheckedChunk, error) {
	encoded, err := r.archive.ReadChunk(reference.Digest)
	if err != nil {
		return nil, err
	}
	chunk, err := verifyStoredChunk(r.network, reference, encoded)
	if err != nil {
		return nil, err
	}
	return admission.CheckChunk(r.network, chunk), nil
}
