package replay

import (
	"errors"
	"io/fs"
	"slices"

	"kiwara.example/kiwara/internal/matcher/ordering"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/matcher/snapshot"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// selectStart returns the state at which the replay of a directory starts, and the vote log after it. The state is nil
// if it is unreadable. A matcher deletes its older snapshots and each log's segments independently, so after a crash
// any of those files may remain.
func selectStart(genesis *protocol.Genesis, network *protocol.Network, files *store.Reader) (*snapshot.State, ordering.VoteLog, error) {
	batches, err := files.Snapshots.ListStable()
	if err != nil {
		return nil, ordering.VoteLog{}, err
	}
	if len(batches) == 0 {
		return readStart(genesis, network, files, 0)
	}
	newestBatch := batches[0]
	for _, batch := range slices.Backward(batches[1:]) {
		state, log, err := readStart(genesis, network, files, batch)
		isObsolete := errors.Is(err, fs.ErrNotExist) || err == nil && !hasInputsUpTo(files, log.Finalized, newestBatch)
		if !isObsolete {
			return state, log, err
		}
	}
	return readStart(genesis, network, files, newestBatch)
}

func readStart(genesis *protocol.Genesis, network *protocol.Network, files *store.Reader, batch uint64) (*snapshot.State, ordering.VoteLog, error) {
	state, err := snapshot.RestoreCertified(genesis, network, files.Snapshots, batch, node.DrawUint64(&offlineEnvironment{}))
	if err != nil {
		return nil, ordering.VoteLog{}, err
	}
	log, err := ordering.ReadVoteLog(network, state.Position, files.VoteCopies)
	return state, log, err
}

// hasInputsUpTo reports whether blocks close lastBatch, and files has the chunks and keys of their batches up to it.
func hasInputsUpTo(files *store.Reader, blocks []*ordering.Block, lastBatch uint64) bool {
	lacksChunk := func(chunk sequencer.Reference) bool { return !files.HasChunk(chunk.Digest) }
	for _, block := range blocks {
		for _, decision := range block.Decisions {
			needsKeys := block.State.Epochs.GetCurrentAt(decision.Batch) != 0 && len(decision.Chunks) > 0
			if decision.Batch <= lastBatch && (slices.ContainsFunc(decision.Chunks, lacksChunk) || needsKeys && !files.HasKeys(decision.Batch)) {
				return false
			}
		}
		if block.State.ClosedBatch >= lastBatch {
			return true
		}
	}
	return false
}
