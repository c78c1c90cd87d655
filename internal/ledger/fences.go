package ledger

import (
	"errors"
	"io/fs"
	"slices"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// The fences have their own directory, because a directory allows one storage.WriteFile at a time.
const (
	fenceDirectoryName = "fences"
	fenceFileName      = "placement-indexes"
	fenceFormatVersion = 1
)

// fenceStore keeps ledgerrpc.Progress.Fences across restarts.
type fenceStore struct {
	environment node.Environment
	root        storage.FS
	// indexes is the durable content. It is replaced and never modified.
	indexes   []int
	isWriting bool
}

// loadFile treats an unreadable file like a lost disk: the node fences again once it has heard the new hosts.
func (s *fenceStore) loadFile() {
	indexes, err := s.readFile()
	if err == nil {
		s.indexes = indexes
	} else if !errors.Is(err, fs.ErrNotExist) {
		s.environment.Logger().Warn("cannot read the fences", "directory", fenceDirectoryName, "error", err)
	}
}

func (s *fenceStore) readFile() ([]int, error) {
	directory, err := s.root.OpenSub(fenceDirectoryName)
	if err != nil {
		return nil, err
	}
	content, err := storage.ReadFile(directory, fenceFileName)
	if err != nil {
		return nil, err
	}
	decoder := codec.NewDecoder(content)
	decoder.Version(fenceFormatVersion)
	indexes := ledgerrpc.ReadPlacementIndexes(decoder)
	return indexes, decoder.Finish()
}

// storeIndexes adopts indexes once they are durable. The caller repeats it until then.
func (s *fenceStore) storeIndexes(indexes []int) {
	if s.isWriting {
		return
	}
	s.isWriting = true
	var err error
	s.environment.Run(func() {
		var directory storage.FS
		if directory, err = s.root.Sub(fenceDirectoryName); err == nil {
			err = storage.WriteFile(directory, fenceFileName, ledgerrpc.AppendPlacementIndexes([]byte{fenceFormatVersion}, indexes))
		}
	}, func() {
		if s.isWriting = false; err != nil {
			s.environment.Logger().Warn("cannot write the fences", "directory", fenceDirectoryName, "error", err)
			return
		}
		s.indexes = indexes
	})
}

// advanceFences performs step 2 of ledgerrpc.Takeover, and returns the hosts whose answers it awaits.
// Only a witness fences, because the added hosts take its certified batch for a bound of those that it has helped to settle.
func (r *replicaSet) advanceFences(isWitness bool) (awaitedHosts []int) {
	var indexes []int
	for _, g := range r.groups {
		for _, shard := range g.getShards() {
			moveIndex := ledgerrpc.FindMoveIndex(r.placements, shard, r.peers.CertifiedBatch())
			if ledgerrpc.GetPlacementIndex(r.fences.indexes, shard) >= moveIndex || !r.isEarlierHost(shard, moveIndex) {
				continue
			}
			if awaitedHosts = append(awaitedHosts, r.placements[moveIndex].Hosts[shard]...); isWitness && r.hasReadyMajority(shard, moveIndex) {
				if indexes == nil {
					indexes = make([]int, r.network.Parameters.ShardCount)
					copy(indexes, r.fences.indexes)
				}
				indexes[shard] = moveIndex
			}
		}
	}
	if indexes != nil {
		r.fences.storeIndexes(indexes)
	}
	return awaitedHosts
}

// isEarlierHost reports whether this node hosts shard in a placement before placementIndex.
func (r *replicaSet) isEarlierHost(shard, placementIndex int) bool {
	for _, placement := range r.placements[:placementIndex] {
		if slices.Contains(placement.Hosts[shard], r.peers.Index()) {
			return true
		}
	}
	return false
}

// hasReadyMajority reports whether a majority of the hosts of shard in the placement at moveIndex, with an added one, can settle the next batch.
func (r *replicaSet) hasReadyMajority(shard, moveIndex int) bool {
	placement, readyCount, hasAddedHost := r.placements[moveIndex], 0, false
	for _, host := range placement.Hosts[shard] {
		answer := r.handovers[host]
		if answer.Takeover == nil || !r.isRecent(answer) || !slices.Contains(answer.Takeover.ReadyShards, shard) {
			continue
		}
		// A host that is cut off from the matchers can be ready by its own certificates.
		if answer.Takeover.DurableBatch >= max(placement.FirstBatch, r.peers.SettledBatch()) {
			readyCount++
			hasAddedHost = hasAddedHost || !slices.Contains(r.placements[moveIndex-1].Hosts[shard], host)
		}
	}
	return readyCount >= r.network.ReplicaQuorum() && hasAddedHost
}
