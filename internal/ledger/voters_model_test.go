package ledger

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/witnessfile"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

var votersSeedCount = flag.Int("voters-seeds", 32, "number of histories that TestVotersModel generates")

const (
	modelStepCount       = 20
	modelMaxReplicaCount = 10
	// modelProbeDuration exceeds the survey's timeout and the time to catch up.
	modelProbeDuration  = 20 * batchInterval
	modelMaxHealBatches = 300
)

// votersModel runs real ledger nodes, feeds and a reader through a generated history. It stands in for the
// matchers' sequencer and backlog limit, and for the links that matchers and gateways close.
type votersModel struct {
	*harness
	random *rand.Rand
	// settledBatch is the highest batch that a client or a matcher has taken for settled.
	settledBatch, amendedBatch uint64
	hasLostDisk                bool
	// servedShards holds the shards of each replica when checkReleases last saw it.
	servedShards map[node.ID][]int
	// intactReplicas holds those whose disk comes from 'kiwara init', or that have been durable witnesses since they lost one.
	intactReplicas map[node.ID]bool
}

// TestVotersModel moves shards, replaces keys, revokes hosts, stops nodes and loses one disk. It checks:
//
//   - Release: a replica drops a shard, or exits, only while a majority of its other replicas store each settled batch that it has.
//   - Safety: the replicas that lack the last settled batch cannot end the survey of a restored matcher, however often they restart.
//   - Liveness: settlement resumes after a restart of every node, with no more than a read quorum of witnesses.
//     Only a lost disk can leave fewer.
//   - Progress: once every process runs, the latest configuration votes, every other replica is released, and the history is whole.
func TestVotersModel(t *testing.T) {
	t.Parallel()
	for seed := range *votersSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			m := newVotersModel(t, uint64(seed))
			for range modelStepCount {
				m.runRandomStep()
			}
			m.stopAllNodes()
			m.checkSafety()
			m.checkLiveness()
			m.checkProgress()
		})
	}
}

func newVotersModel(t *testing.T, seed uint64) *votersModel {
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.ShardCount, genesis.Parameters.MaxUnsettledBatches, genesis.Parameters.SnapshotIntervalBatches = 2, 4, 4
	m := &votersModel{harness: newHarnessWithGenesis(t, genesis), random: rand.New(rand.NewPCG(seed, 0)), servedShards: map[node.ID][]int{}}
	m.intactReplicas = map[node.ID]bool{}
	for _, id := range m.listReplicas(nil) {
		m.startReplica(id, newInitializedDisk(t, id))
		m.intactReplicas[id] = true
	}
	m.Intercept = func(packet *nodetest.Packet) bool {
		if packet.From.Role == packet.To.Role || m.settledBatch == 0 {
			return true
		}
		settled := m.Network.GetConfiguration(m.getVoters(m.settledBatch).Current)
		return !settled.IsRetired(packet.From) && !settled.IsRetired(packet.To)
	}
	m.runBatches(2)
	return m
}

func (m *votersModel) getVoters(batch uint64) protocol.Voters {
	return m.Network.ReadVoters(batch, m.Entries[batch-1].Slices[0].Data)
}

func (m *votersModel) isRunning(id node.ID) bool { return m.GetEnvironment(id) != nil }

// listReplicas returns the replicas that satisfy isMatch, or all if that is nil.
func (m *votersModel) listReplicas(isMatch func(node.ID) bool) []node.ID {
	ids := slices.SortedFunc(maps.Keys(m.replicaDisks), node.ID.Compare)
	return slices.DeleteFunc(ids, func(id node.ID) bool { return isMatch != nil && !isMatch(id) })
}

// addReplica creates a data directory, with or without the files of 'kiwara init', and may start its process.
func (m *votersModel) addReplica(id node.ID) {
	m.replicaDisks[id] = memoryfs.New()
	if m.random.IntN(2) == 0 {
		m.replicaDisks[id], m.intactReplicas[id] = newInitializedDisk(m.t, id), true
	}
	if m.random.IntN(3) > 0 {
		m.restartReplicas(id)
	}
}

func (m *votersModel) restartReplicas(ids ...node.ID) {
	for _, id := range ids {
		m.StopNode(id)
		m.RunFor(promptTimeout)
		m.startReplica(id, m.replicaDisks[id])
	}
}

func (m *votersModel) wipeReplica(id node.ID) {
	m.t.Logf("%s loses its disk", id.Describe())
	m.StopNode(id)
	m.replicaDisks[id] = memoryfs.New()
	delete(m.replicas, id)
	delete(m.servedShards, id)
	delete(m.intactReplicas, id)
}

func (m *votersModel) stopAllNodes() {
	m.stopMatchers()
	m.StopNode(node.Gateway(0))
	for _, id := range m.listReplicas(nil) {
		m.StopNode(id)
	}
	m.RunFor(promptTimeout)
}

// listStored returns the batches of shard that the last process of id has in the logs that it serves.
func (m *votersModel) listStored(id node.ID, shard int) ledgerrpc.BatchRanges {
	if m.replicas[id] == nil {
		return nil
	}
	return m.replicas[id].replicas.listHoldings().ListStored(shard)
}

func (m *votersModel) runBatches(count int) {
	for range count {
		if m.feeds[0].Survey().IsComplete() && m.Network.ComputeProvenSettledBatch(uint64(len(m.Entries))+1) <= m.feeds[0].Watermark() {
			m.publishBatch(m.ClearOperations(nil))
			m.publishStateIfDue()
		}
		m.RunUntil(batchInterval, m.checkReleases)
		m.settledBatch = max(m.settledBatch, m.client.Reader.Watermark(), m.feeds[0].Watermark())
	}
}

// checkReleases follows every event, and returns false.
func (m *votersModel) checkReleases() bool {
	for id, replica := range m.replicas {
		served := replica.replicas.collectShards((*group).getShards)
		if m.retired[id] {
			served = nil
		}
		for _, shard := range m.servedShards[id] {
			if !slices.Contains(served, shard) {
				m.requireCopies(id, shard)
			}
		}
		m.servedShards[id] = served
		m.intactReplicas[id] = m.intactReplicas[id] || replica.witness.isDurable
	}
	return false
}

func (m *votersModel) requireCopies(released node.ID, shard int) {
	replicas := m.replicas[released].replicas
	stored := append(replicas.listHoldings(), replicas.listReleasedHoldings()...).ListStored(shard)
	for batch := uint64(1); batch <= m.settledBatch; batch++ {
		single := ledgerrpc.BatchRanges{{First: batch, Last: batch}}
		holders := m.listReplicas(func(id node.ID) bool { return id != released && m.listStored(id, shard).Intersect(single) != nil })
		if stored.Intersect(single) != nil {
			require.GreaterOrEqual(m.t, len(holders), m.Network.ReplicaQuorum(), "release: %s dropped batch %d of shard %d", released.Describe(), batch, shard)
		}
	}
}

func (m *votersModel) allocateEffectiveBatch() uint64 {
	m.amendedBatch = max(m.amendedBatch+1, m.Network.GetMinEffectiveBatch(uint64(len(m.Entries)))) + m.random.Uint64N(3)
	return m.amendedBatch
}

// moveReplicas replaces some hosts of one shard or of both, by new nodes or by former hosts.
func (m *votersModel) moveReplicas() {
	latest := m.Network.LatestPlacement()
	hosts, shard, isEveryShard := slices.Clone(latest.Hosts), m.random.IntN(len(latest.Hosts)), m.random.IntN(3) > 0
	var added []protocol.Member
	for _, position := range m.random.Perm(len(hosts[shard]))[:1+m.random.IntN(len(hosts[shard]))] {
		removedHost, addedHost := latest.Hosts[shard][position], m.random.IntN(len(m.nodes))
		if slices.Contains(slices.Concat(slices.Concat(hosts...), latest.Hosts[shard], latest.RevokedLedgers), addedHost) {
			addedHost = len(m.nodes)
			added, m.nodes, m.disks = append(added, protocoltest.NewLedgerMember(addedHost)), append(m.nodes, nil), append(m.disks, nil)
		}
		for index := range hosts {
			if replaced := slices.Index(hosts[index], removedHost); replaced >= 0 && (isEveryShard || index == shard) {
				hosts[index] = append(slices.Delete(slices.Clone(hosts[index]), replaced, replaced+1), addedHost)
			}
		}
	}
	protocoltest.Amend(m.Network, m.allocateEffectiveBatch(), m.Network.NewPlacementChange(hosts, added, nil))
	for index := len(m.nodes) - len(added); index < len(m.nodes); index++ {
		m.addReplica(node.Ledger(index))
	}
	m.t.Logf("moved to %v from batch %d", hosts, m.amendedBatch)
}

func (m *votersModel) revokeHost(index int) {
	if latest := m.Network.LatestPlacement(); len(latest.ListShards(index)) == 0 && !latest.IsRevoked(node.Ledger(index)) {
		protocoltest.Amend(m.Network, m.allocateEffectiveBatch(), m.Network.NewPlacementChange(nil, nil, []int{index}))
		m.t.Logf("revoked %d from batch %d", index, m.amendedBatch)
	}
}

func (m *votersModel) runRandomStep() {
	ids := m.listReplicas(nil)
	id, canGrow := ids[m.random.IntN(len(ids))], len(ids)+m.Network.Parameters.ReplicaCount <= modelMaxReplicaCount
	switch action := m.random.IntN(14); {
	case action < 2 && canGrow:
		m.moveReplicas()
	case action < 4 && canGrow && len(m.Network.LatestPlacement().ListShards(id.Index)) > 0:
		m.addReplica(m.replaceLedgerKey(id.Index, m.allocateEffectiveBatch()))
		m.t.Logf("replaced the key of %d from batch %d", id.Index, m.amendedBatch)
	case action < 5:
		m.revokeHost(id.Index)
	case action == 5 && !m.hasLostDisk && m.random.IntN(2) == 0:
		m.wipeReplica(id)
		m.hasLostDisk = true
	case action == 6:
		m.t.Log("every running node restarts")
		running := m.listReplicas(m.isRunning)
		m.stopAllNodes()
		m.restartReplicas(running...)
		m.startMatchers()
		m.launchReader()
	case action < 10 && m.isRunning(id):
		m.t.Logf("%s stops", id.Describe())
		m.StopNode(id)
	default:
		if stopped := m.listReplicas(func(id node.ID) bool { return !m.isRunning(id) }); len(stopped) > 0 {
			id = stopped[m.random.IntN(len(stopped))]
		}
		m.t.Logf("%s starts", id.Describe())
		m.restartReplicas(id)
	}
	m.runBatches(m.random.IntN(10))
	m.t.Logf("certified batch %d, settled batch %d, voters %+v", len(m.Entries), m.settledBatch, m.schedule.Voters)
}

// cloneDisks returns a function that undoes every later change of the replicas. The nodes must be stopped.
func (m *votersModel) cloneDisks() (restore func()) {
	replicas, disks, retired, servedShards := m.replicas, m.replicaDisks, m.retired, m.servedShards
	m.replicas, m.replicaDisks, m.retired, m.servedShards = maps.Clone(replicas), maps.Clone(disks), maps.Clone(retired), maps.Clone(servedShards)
	intactReplicas := maps.Clone(m.intactReplicas)
	for id, disk := range disks {
		m.replicaDisks[id] = disk.Clone()
	}
	return func() {
		m.replicas, m.replicaDisks, m.retired, m.servedShards = replicas, disks, retired, servedShards
		m.intactReplicas = intactReplicas
	}
}

func (m *votersModel) checkSafety() {
	defer m.cloneDisks()()
	defer m.stopAllNodes()
	if ids := m.listReplicas(nil); !m.hasLostDisk {
		m.wipeReplica(ids[m.random.IntN(len(ids))])
	}
	hasSettledBatch := func(g *group) bool { return g.history.LastBatch() >= m.settledBatch }
	stale := m.listReplicas(func(id node.ID) bool {
		return m.replicas[id] == nil || !slices.ContainsFunc(m.replicas[id].replicas.groups, hasSettledBatch)
	})
	for range 2 {
		m.restartReplicas(stale...)
		m.RunFor(modelProbeDuration / 2)
	}
	// A restored matcher may not know the keys that are retired.
	intercept := m.Intercept
	defer func() { m.Intercept = intercept }()
	m.Intercept = nil
	if survey := m.startSurvey(); m.RunUntil(modelProbeDuration, survey.IsComplete) && survey.CertifiedBatch() < m.settledBatch {
		m.logStatuses(stale)
		require.FailNow(m.t, "safety", "the survey has ended at batch %d, expected %d", survey.CertifiedBatch(), m.settledBatch)
	}
}

func (m *votersModel) logStatuses(ids []node.ID) {
	for _, id := range ids {
		m.t.Logf("%s: %+v", id.Describe(), m.replicas[id].Status())
	}
}

// isWitnessAfterStart is false for a lost disk, and for one that lacks the files of 'kiwara init', until that is confirmed.
func (m *votersModel) isWitnessAfterStart(id node.ID) bool {
	root := m.replicaDisks[id].Root()
	return !witnessfile.IsUnconfirmed(root) && (m.replicas[id] != nil || witnessfile.HasUnusedKey(root, deriveReplicaKey(id).PublicKey()))
}

// hasMajorities reports whether each configuration that the unsettled batches name has a majority of witnesses for every shard, without dead.
func (m *votersModel) hasMajorities(dead []node.ID) bool {
	isAlive := func(id node.ID) bool { return !slices.Contains(dead, id) && m.isWitnessAfterStart(id) }
	for batch := m.settledBatch; batch <= uint64(len(m.Entries)); batch++ {
		for shard := range m.Network.Parameters.ShardCount {
			if !m.Network.HasReadQuorum(shard, batch, m.getVoters(batch), isAlive) {
				return false
			}
		}
	}
	return true
}

func (m *votersModel) checkLiveness() {
	// The nodes' own files decide which replicas count below, so they must not be able to exempt a history.
	for _, id := range m.listReplicas(func(id node.ID) bool { return m.intactReplicas[id] }) {
		require.True(m.t, m.isWitnessAfterStart(id), "liveness: %s is no witness, although its disk is intact", id.Describe())
	}
	if !m.hasMajorities(nil) {
		require.True(m.t, m.hasLostDisk, "liveness: the witnesses are no read quorum, although no disk is lost")
		return
	}
	var dead []node.ID
	ids := m.listReplicas(nil)
	for _, index := range m.random.Perm(len(ids)) {
		if m.hasMajorities(append(slices.Clip(dead), ids[index])) {
			dead = append(dead, ids[index])
		}
	}
	m.t.Logf("liveness: %+v stay down", dead)
	m.restartReplicas(m.listReplicas(func(id node.ID) bool { return !slices.Contains(dead, id) })...)
	m.startMatchers()
	m.launchReader()
	expectedBatch := uint64(len(m.Entries)) + 1
	for deadline := m.Now() + recoveryTimeout; m.feeds[0].Watermark() < expectedBatch; m.runBatches(1) {
		require.Less(m.t, m.Now(), deadline, "liveness: the shards are at %v, expected batch %d; %s", m.feeds[0].ShardBatches(), expectedBatch, m.feeds[0].Survey().DescribeWait())
	}
}

func (m *votersModel) checkProgress() {
	m.stopAllNodes()
	if !m.hasMajorities(nil) {
		for _, id := range m.listReplicas(func(id node.ID) bool { return !m.isWitnessAfterStart(id) }) {
			require.NoError(m.t, AcceptLoss(m.replicaDisks[id].Root(), nil, deriveReplicaKey(id).PublicKey()))
		}
	}
	m.restartReplicas(m.listReplicas(nil)...)
	m.startMatchers()
	m.launchReader()
	latest := m.Network.LatestConfiguration()
	isPending := func(id node.ID) bool {
		if latest.IsReplaced(id) {
			return !m.retired[id]
		}
		details := m.replicas[id].collectDetails()
		return !slices.Equal(details.Shards, latest.ListShards(id)) || details.MissingCount > 0
	}
	for batchCount := 0; m.schedule.Current < latest.Number || len(m.listReplicas(isPending)) > 0; batchCount++ {
		if batchCount == modelMaxHealBatches {
			m.logStatuses(m.listReplicas(isPending))
			require.FailNow(m.t, "no progress", "the voters are %+v, expected %d; %s", m.schedule.Voters, latest.Number, m.feeds[0].Survey().DescribeWait())
		}
		m.runBatches(1)
	}
	for shard, replicas := range latest.Replicas {
		for _, id := range replicas {
			require.GreaterOrEqual(m.t, m.listStored(id, shard).GetPrefixEnd(), m.settledBatch)
		}
	}
}
