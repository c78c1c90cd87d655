package snapshot

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"kiwara.example/kiwara/internal/ledger/peers"
	"kiwara.example/kiwara/internal/ledger/state"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/fragment"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/shardstate"
)

const (
	// retainedCount is the number of settled, certified snapshots that are kept, so that a
	// sibling finds one batch on all of its sources. As many may wait for their certificate.
	retainedCount = 2
	// maxPendingCertificates bounds the certificates that wait for their snapshot.
	maxPendingCertificates = 8
)

// Manager takes, checks, prunes and serves snapshots. Call its methods on the event loop.
type Manager struct {
	environment *fragment.Fragmenter
	peers       *peers.Set
	files       Files
	// fileQueue serializes the writes to the directory.
	fileQueue node.Queue
	// writer is used only in fileQueue.
	writer patchWriter

	// stored is in batch order.
	stored []fileInfo
	// pendingCertificates holds verified certificates whose snapshot has not been checked.
	pendingCertificates map[uint64]*shardstate.Certificate
	// scheduled is the snapshot that waits to be written. isBusy is set from then until it is.
	scheduled *state.Capture
	turns     turnSchedule
	isBusy    bool
	// servedPeers holds the siblings whose request waits for the disk.
	servedPeers map[node.ID]bool
}

// NewManager lists the stored snapshots.
func NewManager(environment *fragment.Fragmenter, peerSet *peers.Set, files Files, fileQueue node.Queue) (*Manager, error) {
	stored, err := files.list()
	return &Manager{
		environment: environment, peers: peerSet, files: files, fileQueue: fileQueue, writer: patchWriter{files: files}, stored: stored,
		pendingCertificates: map[uint64]*shardstate.Certificate{}, servedPeers: map[node.ID]bool{},
	}, err
}

// LatestBatches returns the batch of the newest snapshot and of the newest certified one, or 0.
func (m *Manager) LatestBatches() (storedBatch, certifiedBatch uint64) {
	for _, file := range m.stored {
		if storedBatch = file.batch; file.isCertified {
			certifiedBatch = file.batch
		}
	}
	return storedBatch, certifiedBatch
}

// OldestBatch returns the batch of the oldest certified snapshot, after which a restart may have to replay, or 0.
func (m *Manager) OldestBatch() uint64 {
	if index := slices.IndexFunc(m.stored, func(file fileInfo) bool { return file.isCertified }); index >= 0 {
		return m.stored[index].batch
	}
	return 0
}

// CaptureIfDue must directly follow the work in stateQueue that applies batch to current.
func (m *Manager) CaptureIfDue(batch uint64, current *state.State, stateQueue node.Queue) {
	if batch%m.files.Network.Parameters.SnapshotIntervalBatches != 0 {
		return
	}
	var capture *state.Capture
	stateQueue.Run(func() { capture = current.StartCapture() }, func() { m.ScheduleWrite(capture, stateQueue) })
}

// ScheduleWrite takes a capture of a snapshot batch, which it encodes and writes in this node's turn.
func (m *Manager) ScheduleWrite(capture *state.Capture, stateQueue node.Queue) {
	m.scheduled = capture
	if !m.isBusy {
		m.isBusy, m.turns = true, newTurnSchedule(m.files.Network, m.peers.Index(), m.peers.BatchInterval(), m.environment.Now())
		m.environment.After(m.turns.computeDelay(m.environment.Now()), func() { m.encodeScheduled(stateQueue) })
	}
}

// encodeScheduled queues one step at a time, so that reads and batches wait for no more than that.
func (m *Manager) encodeScheduled(stateQueue node.Queue) {
	capture := m.scheduled
	m.scheduled, m.isBusy = nil, capture != nil
	if !m.isBusy {
		return
	}
	var encoded *state.Encoding
	var queueStep func()
	queueStep = func() {
		if encoded != nil {
			m.writeSnapshot(encoded, func() { m.encodeScheduled(stateQueue) })
			return
		}
		stateQueue.Run(func() { encoded = capture.EncodeRows() }, queueStep)
	}
	queueStep()
}

func (m *Manager) writeSnapshot(written *state.Encoding, done func()) {
	var err error
	m.fileQueue.Run(func() { err = m.writer.writeSnapshot(written) }, func() {
		if err != nil {
			m.environment.Logger().Warn("skipped a snapshot", "batch", written.Batch, "error", err)
		} else {
			m.recordFile(fileInfo{batch: written.Batch})
			m.checkSnapshot(written.Batch)
		}
		done()
	})
}

func (m *Manager) findFile(batch uint64) (index int, found bool) {
	return slices.BinarySearchFunc(m.stored, batch, func(file fileInfo, batch uint64) int { return cmp.Compare(file.batch, batch) })
}

// recordFile adds or updates file, and removes the snapshots that this makes obsolete.
func (m *Manager) recordFile(file fileInfo) {
	if index, found := m.findFile(file.batch); found {
		m.stored[index].isCertified = file.isCertified
	} else {
		m.stored = slices.Insert(m.stored, index, file)
	}
	m.removeFiles(listObsolete(m.stored, m.peers.SettledBatch()), nil)
}

func listObsolete(files []fileInfo, settledBatch uint64) (obsolete []fileInfo) {
	settledCount, uncertifiedCount := 0, 0
	for _, file := range slices.Backward(files) {
		switch {
		case settledCount == retainedCount || (!file.isCertified && uncertifiedCount == retainedCount):
			obsolete = append(obsolete, file)
		case !file.isCertified:
			uncertifiedCount++
		case file.batch <= settledBatch:
			settledCount++
		}
	}
	return obsolete
}

func (m *Manager) removeFiles(files []fileInfo, done func()) {
	m.stored = slices.DeleteFunc(m.stored, func(file fileInfo) bool { return slices.Contains(files, file) })
	m.fileQueue.Run(func() {
		if len(files) == 0 {
			return
		}
		if err := m.files.remove(files); err != nil {
			m.environment.Logger().Warn("cannot remove a snapshot", "error", err)
		}
	}, done)
}

// HandleCertificate takes a matcher's certificate. An error means that it is invalid.
func (m *Manager) HandleCertificate(certificate *shardstate.Certificate) error {
	batch := certificate.Header.Batch
	if _, certifiedBatch := m.LatestBatches(); batch <= certifiedBatch || m.pendingCertificates[batch] != nil {
		return nil
	}
	if err := certificate.Verify(m.files.Network); err != nil {
		return fmt.Errorf("state certificate of batch %d: %w", batch, err)
	}
	if m.pendingCertificates[batch] = certificate; len(m.pendingCertificates) > maxPendingCertificates {
		delete(m.pendingCertificates, slices.Min(slices.Collect(maps.Keys(m.pendingCertificates))))
	}
	if _, isStored := m.findFile(batch); isStored {
		m.environment.After(m.turns.computeDelay(m.environment.Now()), func() { m.checkSnapshot(batch) })
	}
	return nil
}

// checkSnapshot compares the snapshot of batch with its certificate, once both are present.
func (m *Manager) checkSnapshot(batch uint64) {
	certified := Certified{Certificate: m.pendingCertificates[batch]}
	if _, found := m.findFile(batch); !found || certified.Certificate == nil {
		return
	}
	var err error
	m.fileQueue.Run(func() {
		if certified.Snapshot, err = m.files.read(formatName(batch, snapshotSuffix), nil); err == nil {
			err = certified.Verify(m.files.Network)
		} else {
			m.writer.discardBase(batch)
		}
		if err == nil {
			err = m.files.writeCertificate(certified.Certificate)
		}
	}, func() {
		delete(m.pendingCertificates, batch)
		if _, found := m.findFile(batch); err == nil && found {
			m.recordFile(fileInfo{batch, true})
		} else if errors.Is(err, shardstate.ErrMismatch) {
			m.failOnMismatch(err)
		} else if err != nil {
			m.environment.Logger().Warn("cannot check a snapshot against its certificate", "batch", batch, "error", err)
		}
	})
}

// failOnMismatch stops the node. Its next start rebuilds the state from certified data alone.
func (m *Manager) failOnMismatch(err error) {
	m.environment.Metrics().AddCounter("ledger_wrong_states", 1)
	uncertified := slices.DeleteFunc(slices.Clone(m.stored), func(file fileInfo) bool { return file.isCertified })
	m.removeFiles(uncertified, func() { m.environment.Fail(fmt.Errorf("%w; a restart rebuilds it", err)) })
}

// Import stores a snapshot that consists of verified shards, after prepare has succeeded in the file queue.
func (m *Manager) Import(certificate *shardstate.Certificate, prepare func() (state.Snapshot, error), done func(error)) {
	var err error
	m.fileQueue.Run(func() {
		var snapshot state.Snapshot
		if snapshot, err = prepare(); err == nil {
			err = m.files.Write(snapshot)
		}
		if err == nil {
			err = m.files.writeCertificate(certificate)
		}
	}, func() {
		if err == nil {
			m.recordFile(fileInfo{certificate.Header.Batch, true})
		}
		done(err)
	})
}

// HandleRequest answers a sibling's request for a hosted shard.
func (m *Manager) HandleRequest(from node.ID, request ledgerrpc.SnapshotRequest) {
	offer := ledgerrpc.SnapshotOffer{Shard: request.Shard}
	for _, file := range m.stored {
		if file.isCertified {
			offer.Batches = append(offer.Batches, file.batch)
		}
	}
	if !slices.Contains(offer.Batches, request.Batch) {
		m.environment.Send(from, offer.Message())
	} else if !m.servedPeers[from] && !m.environment.IsSendingTo(from) {
		m.sendSnapshot(from, request.Batch)
	}
}

func (m *Manager) sendSnapshot(to node.ID, batch uint64) {
	m.servedPeers[to] = true
	var certified Certified
	var err error
	m.environment.Run(func() { certified, err = m.files.ReadCertified(batch) }, func() {
		if delete(m.servedPeers, to); err == nil {
			m.environment.SendParts(to, ledgerrpc.KindSnapshot, certified.encodeParts()...)
		} else if m.environment.Logger().Error("cannot read a snapshot", "batch", batch, "error", err); errors.Is(err, storage.ErrCorrupt) && !storage.IsUnreadable(err) {
			m.removeFiles([]fileInfo{{batch, true}}, nil)
		}
	})
}
