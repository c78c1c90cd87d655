package recovery

import (
	"cmp"
	"errors"
	"fmt"

	"kiwara.example/kiwara/internal/ledger/commit"
	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/ledger/state"
	"kiwara.example/kiwara/internal/protocol"
)

// replayStep is the outcome of replayLog.
type replayStep struct {
	position commit.Position
	shards   []int
	// capture is nil unless the step has passed the newest stored snapshot batch.
	capture *state.Capture
	// readErr is set if the next batch must first be repaired or backfilled.
	readErr, fatalErr error
}

// replayLog applies up to batchCount stored batches. It runs in StateQueue.
func (m *Machine) replayLog(batchCount uint64) (step replayStep) {
	current := m.config.State
	for lastBatch := min(current.Batch()+batchCount, m.config.History.LastBatch()); current.Batch() < lastBatch; {
		err := m.replayNext()
		if _, isDamage := errors.AsType[*history.DamageError](err); isDamage || errors.Is(err, history.ErrMissing) {
			step.readErr = err
			break
		} else if err != nil {
			return replayStep{fatalErr: err}
		}
		// The node may have stopped before it wrote the newest snapshot.
		if interval := m.config.Network.Parameters.SnapshotIntervalBatches; current.Batch()%interval == 0 && current.Batch()+interval > m.config.History.LastBatch() {
			step.capture = current.StartCapture()
		}
	}
	step.shards = current.Shards()
	step.position = commit.Position{Batch: current.Batch(), Digest: m.readDigest(current.Batch()), Validator: current.NewValidator()}
	return step
}

func (m *Machine) replayNext() error {
	entry, err := m.config.History.Read(m.config.State.Batch() + 1)
	if err != nil {
		return err
	}
	if header := &entry.Certificate.Header; header.Batch == 1 && header.Previous != m.config.Network.ID {
		return fmt.Errorf("log is of network %s, expected %s", header.Previous, m.config.Network.ID)
	}
	// An entry lacks the shards that the node had handed over when it stored it.
	var shards []int
	for _, slice := range entry.Slices {
		shards = append(shards, slice.Shard)
	}
	m.config.State.KeepShards(shards)
	return cmp.Or(m.config.StateConfig.CheckStoredShards(shards), m.config.State.Apply(entry))
}

// readDigest returns the digest that the batch after batch must name, or zero if batch is unreadable.
func (m *Machine) readDigest(batch uint64) (digest protocol.Hash) {
	if batch == 0 {
		return m.config.Network.ID
	}
	if entry, err := m.config.History.Read(batch); err == nil {
		digest = entry.Certificate.Header.Digest(m.config.Network)
	}
	return digest
}

func (m *Machine) adoptStep(step replayStep) {
	m.setShards(step.shards)
	if step.capture != nil {
		m.config.Snapshots.ScheduleWrite(step.capture, m.config.StateQueue)
	}
}

func (m *Machine) startReplayStep() {
	m.isStepRunning = true
	var step replayStep
	m.config.StateQueue.Run(func() { step = m.replayLog(replayStepBatches) }, func() {
		if step.fatalErr != nil {
			m.environment.Fail(fmt.Errorf("replay the ledger's log: %w", step.fatalErr))
			return
		}
		m.isStepRunning = false
		m.adoptStep(step)
		if m.resume(step.position); step.readErr != nil {
			m.config.OnReadError(step.readErr) // The next Advance continues.
		} else {
			m.Advance()
		}
		m.config.OnProgress()
	})
}
