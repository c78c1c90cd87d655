package ledger

import (
	"errors"
	"io/fs"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// The fences have their own directory, because a directory allows one storage.WriteFile at a time.
const (
	fenceDirectoryName = "fences"
	fenceFileName      = "placement-indexes"
	// recoveredFenceFileName holds the record of RecordRecoveredFences.
	recoveredFenceFileName = "recovered-indexes"
	fenceFormatVersion     = 1
)

// fenceRecord holds placement indexes by shard. Its slices are replaced and never modified.
type fenceRecord struct {
	// indexes holds the first placement for which the node's announcements count.
	indexes []int
	// takenOverIndexes holds the takeovers that siblings have reported, and whose batches this node holds.
	// They outlast the added host's disk or key.
	takenOverIndexes []int
}

// fenceStore keeps a fenceRecord across restarts.
type fenceStore struct {
	environment node.Environment
	network     *protocol.Network
	root        storage.FS
	// fenceRecord is the durable content.
	fenceRecord
	// recoveredIndexes holds the fences of RecordRecoveredFences. They stop the earlier placements from settling, but
	// ledgerrpc.Takeover omits them, because the node may lack batches that it has helped to settle.
	recoveredIndexes []int
	isWriting        bool
}

// loadFile treats an unreadable file like a lost disk: the node fences again once it has heard the new hosts or the matchers.
func (s *fenceStore) loadFile() {
	s.fenceRecord, s.recoveredIndexes = s.loadRecord(fenceFileName), s.loadRecord(recoveredFenceFileName).indexes
}

func (s *fenceStore) loadRecord(name string) fenceRecord {
	record, err := s.readFile(name)
	if err == nil {
		return record
	} else if !errors.Is(err, fs.ErrNotExist) {
		s.environment.Logger().Warn("cannot read the fences", "directory", fenceDirectoryName, "file", name, "error", err)
	}
	return fenceRecord{}
}

// listAnnouncedIndexes returns ledgerrpc.Progress.Fences.
func (s *fenceStore) listAnnouncedIndexes() []int {
	indexes := s.indexes
	for shard, index := range s.recoveredIndexes {
		indexes = raiseIndex(indexes, len(s.recoveredIndexes), shard, index)
	}
	return indexes
}

func (s *fenceStore) readFile(name string) (fenceRecord, error) {
	directory, err := s.root.OpenSub(fenceDirectoryName)
	if err != nil {
		return fenceRecord{}, err
	}
	content, err := storage.ReadFile(directory, name)
	if err != nil {
		return fenceRecord{}, err
	}
	decoder := codec.NewDecoder(content)
	decoder.Version(fenceFormatVersion)
	record := fenceRecord{ledgerrpc.ReadPlacementIndexes(decoder), ledgerrpc.ReadPlacementIndexes(decoder)}
	if recoveryCount, recoveries := decoder.Int(math.MaxInt32), s.network.ListRecoveries(); recoveryCount < len(recoveries) {
		record.discardVoidIndexes(s.network, recoveries[recoveryCount])
	}
	return record, decoder.Finish()
}

// discardVoidIndexes lowers the indexes of moves that recovery has lost, because later moves get the same ones.
func (r fenceRecord) discardVoidIndexes(network *protocol.Network, recovery protocol.Recovery) {
	placements := network.ListPlacements()
	lastIndex := len(placements) - 1
	for lastIndex > 0 && placements[lastIndex].FirstBatch >= recovery.ResumeBatch {
		lastIndex--
	}
	for _, indexes := range [][]int{r.indexes, r.takenOverIndexes} {
		for shard := range indexes {
			indexes[shard] = min(indexes[shard], lastIndex)
		}
	}
}

func (r fenceRecord) encodeFile(network *protocol.Network) []byte {
	content := ledgerrpc.AppendPlacementIndexes(ledgerrpc.AppendPlacementIndexes([]byte{fenceFormatVersion}, r.indexes), r.takenOverIndexes)
	return codec.AppendCount(content, len(network.ListRecoveries()))
}

func writeFenceFile(root storage.FS, name string, content []byte) error {
	directory, err := root.Sub(fenceDirectoryName)
	if err != nil {
		return err
	}
	return storage.WriteFile(directory, name, content)
}

// storeRecord adopts record once it is durable. The caller repeats it until then.
func (s *fenceStore) storeRecord(record fenceRecord) {
	if s.isWriting {
		return
	}
	s.isWriting = true
	content := record.encodeFile(s.network)
	var err error
	s.environment.Run(func() { err = writeFenceFile(s.root, fenceFileName, content) }, func() {
		if s.isWriting = false; err != nil {
			s.environment.Logger().Warn("cannot write the fences", "directory", fenceDirectoryName, "error", err)
			return
		}
		s.fenceRecord = record
	})
}

// raiseIndex returns indexes, or a copy of shardCount elements in which that of shard has risen to index.
func raiseIndex(indexes []int, shardCount, shard, index int) []int {
	if index <= ledgerrpc.GetPlacementIndex(indexes, shard) {
		return indexes
	}
	raised := make([]int, shardCount)
	copy(raised, indexes)
	raised[shard] = index
	return raised
}

// advanceFences performs step 2 of ledgerrpc.Takeover and records step 3, and returns the hosts whose answers it awaits.
// Only a witness fences, because the added hosts take its certified batch for a bound of those that it has helped to settle.
func (r *replicaSet) advanceFences(isWitness bool) (awaitedHosts []int) {
	record, shardCount := r.fences.fenceRecord, r.network.Parameters.ShardCount
	for _, g := range r.groups {
		for _, shard := range g.getShards() {
			moveIndex := ledgerrpc.FindMoveIndex(r.placements, shard, r.peers.CertifiedBatch())
			fenceIndex := ledgerrpc.GetPlacementIndex(record.indexes, shard)
			if min(fenceIndex, ledgerrpc.GetPlacementIndex(record.takenOverIndexes, shard)) >= moveIndex || !isEarlierHost(r.placements, r.peers.Index(), shard, moveIndex) {
				continue
			}
			awaitedHosts = append(awaitedHosts, r.placements[moveIndex].Hosts[shard]...)
			takenOverIndex := min(moveIndex, r.findCoveredTakeoverIndex(shard, g.pipeline.DurableBatch()))
			record.takenOverIndexes = raiseIndex(record.takenOverIndexes, shardCount, shard, takenOverIndex)
			if isWitness && r.hasReadyMajority(shard, moveIndex) {
				record.indexes = raiseIndex(record.indexes, shardCount, shard, moveIndex)
			} else if isWitness {
				record.indexes = raiseIndex(record.indexes, shardCount, shard, min(moveIndex, r.findNoticedIndex(shard)))
			}
		}
	}
	if !slices.Equal(record.indexes, r.fences.indexes) || !slices.Equal(record.takenOverIndexes, r.fences.takenOverIndexes) {
		r.fences.storeRecord(record)
	}
	return awaitedHosts
}

func (r *replicaSet) handleTakeoverNotice(matcher int, notice *ledgerrpc.TakeoverNotice) {
	if r.noticedIndexes[matcher] == nil {
		r.noticedIndexes[matcher] = make([]int, r.network.Parameters.ShardCount)
	}
	for _, shard := range notice.Shards {
		if indexes := r.noticedIndexes[matcher]; shard < len(indexes) {
			indexes[shard] = max(indexes[shard], notice.PlacementIndex)
		}
	}
}

// findNoticedIndex returns the index of the last placement that has taken shard over according to f + 1 matchers, or 0.
func (r *replicaSet) findNoticedIndex(shard int) int {
	indexes := make([]int, len(r.network.Matchers))
	for matcher := range indexes {
		indexes[matcher] = ledgerrpc.GetPlacementIndex(r.noticedIndexes[matcher], shard)
	}
	slices.Sort(indexes)
	return indexes[len(indexes)-1-r.network.MaxFaulty()]
}

// isEarlierHost reports whether host has shard in one of placements before placementIndex.
func isEarlierHost(placements []*protocol.Placement, host, shard, placementIndex int) bool {
	for _, placement := range placements[:placementIndex] {
		if slices.Contains(placement.Hosts[shard], host) {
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
		// A host that has just been cut off from the matchers is still ready by its own certificates.
		if answer.Takeover.DurableBatch >= max(placement.FirstBatch, r.peers.SettledBatch()) {
			readyCount++
			hasAddedHost = hasAddedHost || !slices.Contains(r.placements[moveIndex-1].Hosts[shard], host)
		}
	}
	return readyCount >= r.network.ReplicaQuorum() && hasAddedHost
}
