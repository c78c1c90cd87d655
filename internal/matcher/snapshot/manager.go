package snapshot

import (
	"slices"
	"time"

	"kiwara.example/kiwara/internal/matcher/certify"
	"kiwara.example/kiwara/internal/matcher/ordering"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/bulk"
)

const (
	// OfferInterval separates the announcements of the stable snapshot,
	// and the repetitions of a signature on a new one.
	OfferInterval = 500 * time.Millisecond
	// snapshotSpreadDivisor divides the snapshot interval to give the time over
	// which the matchers' writes are spread.
	snapshotSpreadDivisor = 3
)

// Manager writes, certifies and serves snapshots.
//
// A snapshot becomes stable once it is certified and its batch is settled. Only
// a stable snapshot is restored, so a restarted matcher recomputes every result
// that the ledger may still need. The logs are pruned below the previous stable
// snapshot, which leaves a peer that has just downloaded it time to replay.
type Manager struct {
	environment node.Environment
	network     *protocol.Network
	peers       *peers.Group
	files       *store.Snapshots
	// fileQueue serializes the writes to files.
	fileQueue   node.Queue
	certifier   *certify.Certifier
	shardStates *ShardStateSigner
	// pruneLogs discards what a restart from base does not need.
	pruneLogs func(base ordering.Position)

	// stable and previous are zero, which means the genesis, until there is a snapshot.
	stable, previous certifiedSnapshot
	// unsettled holds the certified snapshots that wait for the watermark.
	unsettled []certifiedSnapshot
	// scheduled is the state that waits to be written, or nil.
	scheduled *Capture
	isWriting bool
	// readCounts holds each matcher's part requests that wait for the disk.
	readCounts []int
}

// NewManager returns a Manager that continues from the stable snapshot of stored.
func NewManager(environment node.Environment, network *protocol.Network, group *peers.Group, files *store.Snapshots, fileQueue node.Queue,
	certifier *certify.Certifier, shardStates *ShardStateSigner, stored *StoredState, pruneLogs func(base ordering.Position),
) *Manager {
	environment.PeerLimits().RecordSnapshot(stored.stable.byteCount)
	return &Manager{
		environment: environment, network: network, peers: group, files: files, fileQueue: fileQueue, certifier: certifier, shardStates: shardStates,
		pruneLogs: pruneLogs, stable: stored.stable, readCounts: make([]int, len(network.Matchers)),
	}
}

// StablePosition returns the position of the newest stable snapshot, or that of the genesis.
func (s *Manager) StablePosition() ordering.Position { return s.stable.Position }

// IsWriting reports whether a snapshot is being encoded and stored.
func (s *Manager) IsWriting() bool { return s.isWriting }

// ScheduleSnapshot writes state after a delay that differs between the matchers,
// so that a quorum of them is never slowed down at the same time.
func (s *Manager) ScheduleSnapshot(state *Capture) {
	if s.scheduled == nil {
		parameters := s.network.ParametersAt(state.Position.State.CutBatch)
		spread := time.Duration(parameters.SnapshotIntervalBatches) * parameters.BatchInterval() / snapshotSpreadDivisor
		s.environment.After(spread*time.Duration(s.peers.Index())/time.Duration(len(s.network.Matchers)), func() {
			s.writeSnapshot(s.scheduled)
			s.scheduled = nil
		})
	} else {
		s.scheduled.Release()
	}
	s.scheduled = state
}

// writeSnapshot stores and signs state. It skips a snapshot that it cannot
// store, which only postpones pruning.
func (s *Manager) writeSnapshot(state *Capture) {
	position, batch := state.Position, state.getBatch()
	if s.isWriting || batch <= s.stable.batch {
		state.Release()
		return
	}
	s.isWriting = true
	stable, startedAt := s.stable, s.environment.Now()
	s.removeFiles(func(other uint64) bool { return other > stable.batch && other+2*s.certifier.WindowBatches() < batch })
	written := manifest{batch: batch}
	var err error
	s.fileQueue.Run(func() {
		err = s.files.WriteContent(batch, storage.Pace(written.addParts(state.encodeParts())))
	}, func() {
		if s.isWriting = false; err != nil {
			s.environment.Logger().Warn("storing a snapshot failed", "batch", batch, "error", err)
			state.Release()
			return
		}
		node.ObserveSince(s.environment, "write_snapshot", startedAt)
		s.shardStates.SignRoots(state, written.encode())
		s.certifier.SignHeader(written.encode(), func(certificate *certify.Attestation) {
			s.unsettled = append(s.unsettled, certifiedSnapshot{written, certificate.Append(nil), position})
		})
	})
}

// StabilizeSettled makes the certified snapshots up to settledBatch stable.
func (s *Manager) StabilizeSettled(settledBatch uint64) {
	for len(s.unsettled) > 0 && s.unsettled[0].batch <= settledBatch {
		snapshot := s.unsettled[0]
		s.unsettled = slices.Delete(s.unsettled, 0, 1)
		var err error
		s.fileQueue.Run(func() { err = s.files.WriteCertificate(snapshot.batch, snapshot.certificate) }, func() {
			if err != nil {
				s.environment.Logger().Warn("storing a snapshot certificate failed", "batch", snapshot.batch, "error", err)
				return
			}
			s.setStable(snapshot, s.stable)
		})
	}
}

// setStable adopts a stored snapshot and discards everything before previous.
func (s *Manager) setStable(snapshot, previous certifiedSnapshot) {
	if snapshot.batch <= s.stable.batch {
		return
	}
	s.stable, s.previous = snapshot, previous
	s.environment.PeerLimits().RecordSnapshot(snapshot.byteCount)
	s.pruneLogs(previous.Position)
	s.removeFiles(func(batch uint64) bool { return batch < snapshot.batch && batch != previous.batch })
	s.environment.Metrics().SetGauge("snapshot_bytes", float64(snapshot.byteCount))
}

func (s *Manager) removeFiles(isObsolete func(batch uint64) bool) {
	s.fileQueue.Run(func() {
		if err := s.files.RemoveIf(isObsolete); err != nil {
			s.environment.Logger().Warn("removing old snapshots failed", "error", err)
		}
	}, nil)
}

// AnnounceSnapshots must be called after every OfferInterval.
func (s *Manager) AnnounceSnapshots() {
	s.certifier.RetransmitSignatures()
	s.shardStates.Certifier.RetransmitSignatures()
	if s.stable.certificate != nil {
		s.peers.Broadcast(peers.KindSnapshotOffer, s.stable.certificate)
	}
}

// HandleRequest sends a peer one part of a stable snapshot.
func (s *Manager) HandleRequest(from int, payload []byte) error {
	part, err := bulk.DecodePart(payload)
	snapshot := s.stable
	if part.ContentID == s.previous.batch {
		snapshot = s.previous
	}
	if err != nil || part.ContentID != snapshot.batch || part.Index >= len(snapshot.partHashes) || s.readCounts[from] >= 2*bulk.MaxRequestsPerSource {
		return err
	}
	s.readCounts[from]++
	var response []byte
	s.environment.Run(func() {
		offset := part.Index * snapshotPartBytes
		part.Data = make([]byte, min(snapshotPartBytes, snapshot.byteCount-offset))
		if s.files.ReadRange(part.ContentID, offset, part.Data) == nil {
			response = part.Encode()
		}
	}, func() {
		if s.readCounts[from]--; response != nil {
			s.peers.Send(from, peers.KindSnapshotPart, response)
		}
	})
	return nil
}

// importSnapshot restores and stores a downloaded snapshot, calls done, and then makes it stable.
func (s *Manager) importSnapshot(genesis *protocol.Genesis, snapshot certifiedSnapshot, content []byte, done func(*State, error)) {
	var state *State
	var err error
	hashSeed := node.DrawUint64(s.environment)
	s.fileQueue.Run(func() {
		if state, err = Restore(genesis, s.network, content, hashSeed); err == nil {
			err = s.files.WriteContent(snapshot.batch, slices.Chunk(content, snapshotPartBytes))
		}
		if err == nil {
			err = s.files.WriteCertificate(snapshot.batch, snapshot.certificate)
		}
	}, func() {
		if done(state, err); err == nil {
			snapshot.Position = state.Position
			s.setStable(snapshot, snapshot)
		}
	})
}
