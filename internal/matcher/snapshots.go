package matcher

import (
	"slices"
	"time"

	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/node"
)

const (
	// snapshotOfferInterval separates the announcements of the stable snapshot,
	// and the repetitions of a signature on a new one.
	snapshotOfferInterval = 500 * time.Millisecond
	// snapshotSpreadDivisor divides the snapshot interval to give the time over
	// which the matchers' writes are spread.
	snapshotSpreadDivisor = 3
)

// snapshotter writes, certifies and serves snapshots.
//
// A snapshot becomes stable once it is certified and its batch is settled. Only
// a stable snapshot is restored, so a restarted matcher recomputes every result
// that the ledger may still need. The logs are pruned below the previous stable
// snapshot, which leaves a peer that has just downloaded it time to replay.
type snapshotter struct {
	*host
	files *store.Snapshots
	// fileQueue serializes the writes to files.
	fileQueue node.Queue
	certifier *certifier
	// pruneLogs discards what a restart from base does not need.
	pruneLogs func(base chainPosition)

	// stable and previous are zero, which means the genesis, until there is a snapshot.
	stable, previous certifiedSnapshot
	// unsettled holds the certified snapshots that wait for the watermark.
	unsettled []certifiedSnapshot
	// scheduled is the state that waits to be written, or nil.
	scheduled *capturedState
	isWriting bool
	// readCounts holds each matcher's part requests that wait for the disk.
	readCounts []int
}

// scheduleSnapshot writes state after a delay that differs between the matchers,
// so that a quorum of them is never slowed down at the same time.
func (s *snapshotter) scheduleSnapshot(state *capturedState) {
	if s.scheduled == nil {
		parameters := &s.network.Parameters
		spread := time.Duration(parameters.SnapshotIntervalBatches) * parameters.BatchInterval() / snapshotSpreadDivisor
		s.After(spread*time.Duration(s.index)/time.Duration(len(s.network.Matchers)), func() {
			s.writeSnapshot(s.scheduled)
			s.scheduled = nil
		})
	}
	s.scheduled = state
}

// writeSnapshot stores and signs state. It skips a snapshot that it cannot
// store, which only postpones pruning.
func (s *snapshotter) writeSnapshot(state *capturedState) {
	position, batch := state.position, state.getBatch()
	if s.isWriting || batch <= s.stable.batch {
		return
	}
	s.isWriting = true
	stable, startedAt := s.stable, s.Now()
	s.removeFiles(func(other uint64) bool { return other > stable.batch && other+2*s.certifier.windowBatches < batch })
	written := manifest{batch: batch}
	var err error
	s.fileQueue.Run(func() {
		err = s.files.WriteContent(batch, func(yield func([]byte) bool) {
			for part := range state.encodeParts() {
				if written.addPart(part); !yield(part) {
					return
				}
			}
		})
	}, func() {
		if s.isWriting = false; err != nil {
			s.Logger().Warn("storing a snapshot failed", "batch", batch, "error", err)
			return
		}
		s.observeStage("write_snapshot", startedAt)
		s.certifier.signHeader(written.encode(), func(certificate *Attestation) {
			s.unsettled = append(s.unsettled, certifiedSnapshot{written, certificate.Append(nil), position})
		})
	})
}

// stabilizeSettled makes the certified snapshots up to settledBatch stable.
func (s *snapshotter) stabilizeSettled(settledBatch uint64) {
	for len(s.unsettled) > 0 && s.unsettled[0].batch <= settledBatch {
		snapshot := s.unsettled[0]
		s.unsettled = slices.Delete(s.unsettled, 0, 1)
		var err error
		s.fileQueue.Run(func() { err = s.files.WriteCertificate(snapshot.batch, snapshot.certificate) }, func() {
			if err != nil {
				s.Logger().Warn("storing a snapshot certificate failed", "batch", snapshot.batch, "error", err)
				return
			}
			s.setStable(snapshot, s.stable)
		})
	}
}

// setStable adopts a stored snapshot and discards everything before previous.
func (s *snapshotter) setStable(snapshot, previous certifiedSnapshot) {
	if snapshot.batch <= s.stable.batch {
		return
	}
	s.stable, s.previous = snapshot, previous
	s.pruneLogs(previous.position)
	s.removeFiles(func(batch uint64) bool { return batch < snapshot.batch && batch != previous.batch })
	s.Metrics().SetGauge("snapshot_bytes", float64(snapshot.byteCount))
}

func (s *snapshotter) removeFiles(isObsolete func(batch uint64) bool) {
	s.fileQueue.Run(func() {
		if err := s.files.RemoveIf(isObsolete); err != nil {
			s.Logger().Warn("removing old snapshots failed", "error", err)
		}
	}, nil)
}

func (s *snapshotter) announceSnapshots() {
	s.certifier.retransmitShares()
	if s.stable.certificate != nil {
		s.broadcast(KindSnapshotOffer, s.stable.certificate)
	}
}

func (s *snapshotter) handleRequest(from int, payload []byte) error {
	part, err := decodeSnapshotPart(payload)
	snapshot := s.stable
	if part.batch == s.previous.batch {
		snapshot = s.previous
	}
	if err != nil || part.batch != snapshot.batch || part.index >= len(snapshot.partHashes) || s.readCounts[from] >= 2*maxPartsPerPeer {
		return err
	}
	s.readCounts[from]++
	var response []byte
	s.Run(func() {
		offset := part.index * snapshotPartBytes
		part.data = make([]byte, min(snapshotPartBytes, snapshot.byteCount-offset))
		if s.files.ReadRange(part.batch, offset, part.data) == nil {
			response = part.encode()
		}
	}, func() {
		if s.readCounts[from]--; response != nil {
			s.sendToMatcher(from, KindSnapshotPart, response)
		}
	})
	return nil
}
