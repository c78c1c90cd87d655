// Package recovery brings a ledger node's state and history up to date from any disk. The Machine
// replays the log, or installs a certified snapshot if the node is far behind. The Backfiller fetches
// the batches that an installation skipped, and the Repairer replaces damaged ones.
//
// A state is always the genesis or a certified snapshot, followed by certified batches.
package recovery

import (
	"slices"

	"kiwara.example/kiwara/internal/ledger/assembly"
	"kiwara.example/kiwara/internal/ledger/commit"
	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/ledger/snapshot"
	"kiwara.example/kiwara/internal/ledger/state"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// StartReplayBatches covers the log after a recent snapshot. Start replays that
	// many itself, and any more are replayed in steps while the node serves its peers.
	StartReplayBatches = 512
	replayStepBatches  = 32
)

// Phase says who owns the state.
//
//	Replaying -> Following     the state has reached the end of the log
//	Replaying -> Draining      a download is complete
//	Following -> Draining      a download is complete
//	Draining -> Installing     no batch or replay step is in progress
//	Draining -> (resume)       the state has overtaken the download
//	Installing -> Draining     a write has failed
//	Installing -> (resume)     the snapshot is stored and is the state
//
// The machine resumes in Replaying if the log is ahead of the state, and otherwise in Following.
type Phase string

// The phases.
const (
	// Replaying applies stored batches. The node serves its log and accepts no new batch.
	Replaying Phase = "replaying"
	// Following leaves the state to the commit pipeline.
	Following Phase = "following"
	// Draining accepts no new batch, and waits for those in progress.
	Draining Phase = "draining"
	// Installing stores a downloaded snapshot and replaces the state.
	Installing Phase = "installing"
)

// Config holds the components that a Machine coordinates.
type Config struct {
	Network *protocol.Network
	History *history.Store
	// State is used only in StateQueue.
	State      *state.State
	StateQueue node.Queue
	// StateConfig has every shard that the directory may hold.
	StateConfig state.Config
	Assembler   *assembly.Assembler
	Pipeline    *commit.Pipeline
	Snapshots   *snapshot.Manager
	Downloader  *Downloader
	OnReadError func(error)
	// OnProgress is called when the position of Pipeline or the phase has changed.
	OnProgress func()
}

// Machine is the recovery state machine of one set of shards. Call its methods on the event loop.
type Machine struct {
	environment node.Environment
	config      Config
	phase       Phase
	// shards is what State holds once the work in StateQueue is done.
	shards []int
	// isStepRunning is set while a replay step is in StateQueue.
	isStepRunning bool
	diskErr       error
}

// NewMachine returns a Machine that needs Start.
func NewMachine(environment node.Environment, config Config) *Machine {
	return &Machine{environment: environment, config: config, phase: Replaying}
}

// Phase returns the current phase.
func (m *Machine) Phase() Phase { return m.phase }

// DiskErr returns the error of the installation that is being retried, or nil.
func (m *Machine) DiskErr() error { return m.diskErr }

// Start replays up to StartReplayBatches before it returns. StateQueue must be empty.
func (m *Machine) Start() error {
	m.config.State.PrepareReplay(m.config.History.LastBatch())
	step := m.replayLog(StartReplayBatches)
	m.adoptStep(step)
	m.resume(step.position)
	return step.fatalErr
}

// Shards returns the hosted shards, which are read-only.
func (m *Machine) Shards() []int { return m.shards }

func (m *Machine) setShards(shards []int) {
	m.shards = shards
	m.config.Assembler.SetShards(shards)
}

// RemoveShard stops hosting shard. The phase must be Following.
func (m *Machine) RemoveShard(shard int) {
	shards := slices.DeleteFunc(slices.Clone(m.shards), func(other int) bool { return other == shard })
	m.setShards(shards)
	m.config.StateQueue.Run(func() { m.config.State.KeepShards(shards) }, m.config.OnProgress)
}

func (m *Machine) resume(position commit.Position) {
	m.config.Pipeline.SetPosition(position)
	m.selectPhase()
}

func (m *Machine) selectPhase() {
	if m.phase, m.diskErr = Following, nil; m.config.Pipeline.AppliedBatch() < m.config.History.LastBatch() {
		m.phase = Replaying
	}
}

// Advance takes the next step. It must be called once per batch interval, and when a download completes.
func (m *Machine) Advance() {
	downloaded := m.config.Downloader.GetComplete()
	if downloaded != nil && m.phase != Installing {
		m.phase = Draining
	}
	switch {
	case m.isStepRunning:
	case m.phase == Replaying:
		m.startReplayStep()
	case m.phase != Draining || !m.config.Pipeline.IsIdle():
	case downloaded[0].Batch() > m.config.Pipeline.AppliedBatch():
		m.install(downloaded)
	default:
		m.config.Downloader.Reset()
		m.selectPhase()
		m.config.OnProgress()
	}
}

// install stores the snapshot, which commits the installation, and then replaces the state.
func (m *Machine) install(downloaded []snapshot.Certified) {
	m.phase = Installing
	certificate, stateConfig := downloaded[0].Certificate, m.config.StateConfig
	stateConfig.Shards = m.shards
	position := commit.Position{Record: commit.Record{Batch: certificate.Header.Batch, IsUnreadable: true}, Digest: certificate.Header.ResultDigest}
	var parts []state.Snapshot
	for _, certified := range downloaded {
		parts = append(parts, certified.Snapshot)
	}
	var installed *state.State
	m.config.Snapshots.Import(certificate, func() (combined state.Snapshot, err error) {
		if installed, err = state.Restore(stateConfig, parts...); err != nil {
			return combined, err
		}
		position.Validator = installed.NewValidator()
		return installed.TakeSnapshot(nil), m.config.History.StartVolume(position.Batch + 1)
	}, func(err error) {
		if err != nil {
			m.phase, m.diskErr = Draining, err
			return
		}
		m.config.StateQueue.Run(func() { m.config.State.Replace(installed) }, func() { m.finishInstall(position) })
	})
}

func (m *Machine) finishInstall(position commit.Position) {
	m.environment.Logger().Info("installed a certified snapshot", "batch", position.Batch, "skipped_batches", position.Batch-m.config.Pipeline.AppliedBatch())
	m.environment.Metrics().AddCounter("ledger_installed_states", 1)
	m.config.Downloader.Reset()
	m.config.Assembler.SkipTo(position.Batch)
	m.resume(position)
	m.config.OnProgress()
}
