package recovery

import (
	"cmp"
	"errors"
	"fmt"

	"kiwara.example/kiwara/internal/ledger/commit"
	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/ledger/state"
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
	step.position = m.readPosition(current.Batch())
	step.position.Validator = current.NewValidator()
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
	// An entry lacks the shards that the node had released when it stored it.
	var shards []int
	for _, slice := range entry.Slices {
		shards = append(shards, slice.Shard)
	}
	m.config.State.KeepShards(shards)
	return cmp.Or(m.config.StateConfig.CheckStoredShards(shards), m.config.State.Apply(entry))
}

// readPosition returns the position after batch, without its validator.
func (m *Machine) readPosition(batch uint64) commit.Position {
	if batch == 0 {
		return commit.Position{Digest: m.config.Network.ID}
	}
	entry, err := m.config.History.Read(batch)
	if err != nil {
		return commit.Position{Record: commit.Record{Batch: batch, IsUnreadable: true}}
	}
	return commit.Position{Record: commit.DescribeRecord(entry), Digest: entry.Certificate.Header.Digest(m.config.Network)}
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
