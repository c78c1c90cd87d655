package ledger

import (
	"bytes"
	"errors"
	"fmt"

	"kiwara.example/kiwara/internal/ledger/state"
	"kiwara.example/kiwara/internal/node"
)

const (
	// unverifiedName is an empty file that exists while the snapshot may derive from
	// a downloaded state that has not been verified.
	unverifiedName = "unverified"
	// verificationStepBatches is the number of batches replayed per tick.
	verificationStepBatches = 8
)

// verification checks a downloaded state, which has no certificate of its own. It
// replays the certified history from the genesis, behind the backfill, until it
// reaches the live state, and replaces that state if the two differ.
type verification struct {
	// replayed belongs to the running step. The first step creates it.
	replayed            *store
	isRunning, isPassed bool
}

// isStateVerified reports whether the state derives from the genesis and certified batches alone.
func (n *Node) isStateVerified() bool { return n.verification == nil || n.verification.isPassed }

// advanceVerification runs at each tick.
func (n *Node) advanceVerification() {
	current, appliedBatch := n.verification, n.appliedBatch
	if n.isStateVerified() || current.isRunning {
		return
	}
	n.runVerificationStep(n.environment, current, func() (readErr, fatalErr error) {
		if current.replayed == nil {
			current.replayed = newStore(n.store.history, state.New(n.config.Genesis, n.shards))
		}
		return current.replayed.replayLog(n.network.ID, min(current.replayed.state.Batch()+verificationStepBatches, appliedBatch))
	}, func() {
		if current.replayed.state.Batch() == appliedBatch {
			n.compareStates(current)
		}
	})
}

// runVerificationStep runs replay in queue, and then done unless a later tick must retry.
func (n *Node) runVerificationStep(queue node.Queue, current *verification, replay func() (readErr, fatalErr error), done func()) {
	current.isRunning = true
	var readErr, fatalErr error
	queue.Run(func() { readErr, fatalErr = replay() }, func() {
		switch current.isRunning = false; {
		case fatalErr != nil:
			n.environment.Fail(fmt.Errorf("replay the ledger's history: %w", fatalErr))
		case readErr != nil:
			n.handleReadError(readErr)
		case current == n.verification:
			done()
		}
	})
}

func (n *Node) compareStates(current *verification) {
	isWrong := false
	n.runVerificationStep(n.stateQueue, current, func() (readErr, fatalErr error) {
		readErr, fatalErr = current.replayed.replayLog(n.network.ID, n.store.state.Batch())
		expected := current.replayed.state
		if readErr == nil && fatalErr == nil && !bytes.Equal(expected.AppendSnapshot(nil), n.store.state.AppendSnapshot(nil)) {
			n.store.state, isWrong = expected, true
		}
		return readErr, fatalErr
	}, func() {
		n.environment.Logger().Info("verified the state against the certified history", "batch", n.appliedBatch)
		if current.replayed, current.isPassed = nil, true; isWrong {
			n.environment.Metrics().AddCounter("ledger_wrong_states", 1)
			n.environment.Logger().Error("replaced a downloaded state that contradicted the certified history")
		}
	})
}

// failOnContradiction stops the node. It discards an unverified state, which is the
// likely cause, so that the next start rebuilds it.
func (n *Node) failOnContradiction(err error) {
	n.environment.Fail(errors.Join(err, n.discardUnverifiedSnapshot()))
}

func (n *Node) discardUnverifiedSnapshot() error {
	if n.verification == nil {
		return nil
	}
	return removeFile(n.config.FS, snapshotName)
}
