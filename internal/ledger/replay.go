package ledger

import (
	"errors"
	"fmt"

	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// startReplayBatches covers the log after a recent snapshot. Start replays that
	// many itself, and any more are replayed in steps while the node serves its peers.
	startReplayBatches = 512
	replayStepBatches  = 32
)

// replayLog applies the stored batches up to lastBatch. It stops with readErr at
// one that must first be repaired or backfilled.
func (s *store) replayLog(networkID protocol.Hash, lastBatch uint64) (readErr, fatalErr error) {
	for s.state.Batch() < min(lastBatch, s.history.LastBatch()) {
		entry, err := s.history.Read(s.state.Batch() + 1)
		if _, isDamage := errors.AsType[*history.DamageError](err); isDamage || errors.Is(err, history.ErrMissing) {
			return err, nil
		} else if err != nil {
			return nil, err
		}
		if header := &entry.Certificate.Header; header.Batch == 1 && header.Previous != networkID {
			return nil, fmt.Errorf("log is of network %s, expected %s", header.Previous, networkID)
		}
		if _, err := s.validator.Validate(entry); err != nil {
			return nil, err
		}
		if err := s.state.Apply(entry); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// needsReplay reports whether the state is behind the log that the node started
// with. Until it has caught up, the node serves its stored batches and accepts no new one.
func (n *Node) needsReplay() bool { return n.appliedBatch < n.recoveredBatch }

func (n *Node) advanceReplay() {
	if !n.needsReplay() || n.replaying || n.download.isComplete() {
		return
	}
	n.replaying = true
	var batch uint64
	var readErr, fatalErr error
	n.stateQueue.Run(func() {
		readErr, fatalErr = n.store.replayLog(n.network.ID, n.store.state.Batch()+replayStepBatches)
		batch = n.store.state.Batch()
	}, func() {
		if fatalErr != nil {
			n.failOnContradiction(fmt.Errorf("replay the ledger's log: %w", fatalErr))
			return
		}
		if n.replaying, n.appliedBatch, n.durableBatch = false, batch, batch; readErr != nil {
			n.handleReadError(readErr) // The next tick continues.
			return
		}
		n.advanceReplay()
		n.advancePipeline()
	})
}
