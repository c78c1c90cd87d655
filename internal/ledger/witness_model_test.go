package ledger

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/ledger/witnessfile"
	"kiwara.example/kiwara/internal/matcher/feed"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

var witnessSeedCount = flag.Int("witness-seeds", 32, "number of histories that TestWitnessModel generates")

const (
	modelStepCount    = 12
	modelMaxHostCount = 8
	// modelProbeDuration exceeds the survey's timeout and the time to catch up.
	modelProbeDuration = 20 * batchInterval
)

// modelProcess is a key of a ledger node, with its disk.
type modelProcess struct {
	key  *signature.PrivateKey
	disk *memoryfs.Disk
	// firstBatch is the effective batch of a replacement key.
	firstBatch uint64
	// storedBatch and isHandedOver describe the disk as of the last stop.
	storedBatch  uint64
	isHandedOver bool
}

// witnessModel runs real ledger nodes, feeds and a reader through a generated history. It stands in for the
// matchers' backlog limit, and for the daemon's choice of the process that has a node's links.
type witnessModel struct {
	*harness
	random *rand.Rand
	// processes holds the linked process of each node, and successors the one that replaces it.
	processes  []*modelProcess
	successors map[int]*modelProcess
	// refusedHosts are the revoked hosts without which a batch has settled.
	refusedHosts []int
	// settledBatch is the highest batch that a client or a matcher has taken for settled.
	settledBatch, amendedBatch uint64
	hasLostDisk                bool
}

// TestWitnessModel checks two properties at the end of each history:
//
//   - Safety: the hosts that lack the last settled batch cannot end the survey of a restored matcher, however often they restart.
//   - Liveness: without a lost disk, settlement resumes after a restart of every node, with one dead host per shard and placement.
func TestWitnessModel(t *testing.T) {
	for seed := range *witnessSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			m := newWitnessModel(t, uint64(seed))
			for range modelStepCount {
				m.runRandomStep()
			}
			m.stopAllNodes()
			m.checkSafety()
			m.checkLiveness()
		})
	}
}

// newInitializedDisk returns the data directory that 'kiwara init' creates for key.
func newInitializedDisk(t *testing.T, key *signature.PrivateKey) *memoryfs.Disk {
	disk := memoryfs.New()
	require.NoError(t, witnessfile.RecordUnusedKey(disk.Root(), key.PublicKey()))
	return disk
}

func (h *harness) startLedgerWithKey(index int, disk *memoryfs.Disk, key *signature.PrivateKey) {
	h.StartNode(node.Ledger(index), func(environment *nodetest.Environment) node.Core {
		h.nodes[index], h.disks[index] = New(environment, Config{Genesis: h.Genesis, Network: h.Network, Index: index, Key: key, FS: disk.Root(), Archive: h.archivePolicy}), disk
		return h.nodes[index]
	})
}

// replaceLedgerKey returns the key that the node at index has from effectiveBatch.
func (h *harness) replaceLedgerKey(index int, effectiveBatch uint64) *signature.PrivateKey {
	member, key := h.Network.GetMember(node.Ledger(index)), protocoltest.DeriveKey("replacement", int(effectiveBatch))
	member.Key, member.Address = key.PublicKey(), fmt.Sprint("replacement.example:", 7000+effectiveBatch)
	protocoltest.Amend(h.Network, effectiveBatch, h.Network.ProposeMemberChange(node.Ledger(index), member))
	return key
}

func newWitnessModel(t *testing.T, seed uint64) *witnessModel {
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.ShardCount = 2
	m := &witnessModel{harness: newHarnessWithGenesis(t, genesis), random: rand.New(rand.NewPCG(seed, 0)), successors: map[int]*modelProcess{}}
	for index := range m.nodes {
		m.processes = append(m.processes, m.newProcess(protocoltest.DeriveKey("ledger", index)))
		m.startHost(index)
	}
	m.runBatches(2)
	return m
}

func (m *witnessModel) newProcess(key *signature.PrivateKey) *modelProcess {
	return &modelProcess{key: key, disk: newInitializedDisk(m.t, key)}
}

func (m *witnessModel) isRunning(host int) bool { return m.GetEnvironment(node.Ledger(host)) != nil }

func (m *witnessModel) listHosts(isMatch func(host int) bool) (hosts []int) {
	for host := range m.processes {
		if isMatch(host) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

func (m *witnessModel) startHost(host int) {
	if !slices.Contains(m.refusedHosts, host) {
		m.stopHost(host)
		m.startLedgerWithKey(host, m.processes[host].disk, m.processes[host].key)
	}
}

func (m *witnessModel) stopHost(host int) {
	if !m.isRunning(host) {
		return
	}
	process, replicas := m.processes[host], m.nodes[host].replicas
	process.isHandedOver = len(replicas.groups) == 0
	for _, g := range replicas.groups {
		process.storedBatch = max(process.storedBatch, g.history.LastBatch())
	}
	m.stopLedgers(host)
	m.RunFor(promptTimeout)
}

func (m *witnessModel) stopAllNodes() {
	m.stopMatchers()
	m.StopNode(node.Gateway(0))
	for host := range m.processes {
		m.stopHost(host)
	}
}

// startMatchers gives the matchers the results through lastBatch.
func (m *witnessModel) startMatchers(lastBatch uint64) {
	for index := range m.feeds {
		m.StartNode(node.Matcher(index), func(environment *nodetest.Environment) node.Core {
			m.feeds[index] = feed.New(environment, m.Network, index)
			return feedCore{m.feeds[index]}
		})
	}
	for _, entry := range m.Entries[m.Network.ComputeProvenSettledBatch(lastBatch):lastBatch] {
		m.publishBatch(entry)
	}
}

func (m *witnessModel) runBatches(count int) {
	for range count {
		if m.feeds[0].Survey().IsComplete() && m.Network.ComputeProvenSettledBatch(uint64(len(m.Entries))+1) <= m.feeds[0].Watermark() {
			m.publishBatch(m.ClearOperations(nil))
		}
		m.RunFor(batchInterval)
		m.settledBatch = max(m.settledBatch, m.reader.Watermark(), m.feeds[0].Watermark())
		m.refuseRevokedHosts()
		m.linkAwaitedSuccessors()
	}
}

// linkAwaitedSuccessors gives each successor that the first matcher's survey awaits the links of its node, for as long as an answer takes.
func (m *witnessModel) linkAwaitedSuccessors() {
	awaited := map[int]uint64{}
	for _, host := range m.listHosts(func(host int) bool { return awaited[host] != 0 && m.successors[host] != nil && m.isRunning(host) }) {
		m.stopHost(host)
		m.startLedgerWithKey(host, m.successors[host].disk, m.successors[host].key)
		m.RunFor(5 * batchInterval)
		m.startLedgerWithKey(host, m.processes[host].disk, m.processes[host].key)
	}
}

// refuseRevokedHosts stops the revoked hosts for good once the others have settled their revocation.
func (m *witnessModel) refuseRevokedHosts() {
	placement, watermark := m.Network.PlacementAt(uint64(len(m.Entries))), ledgerrpc.NewWatermark(m.Network)
	for _, host := range m.listHosts(m.isRunning) {
		if !placement.IsRevoked(node.Ledger(host)) {
			watermark.Update(node.Ledger(host), m.nodes[host].replicas.getProgress())
		}
	}
	for _, host := range m.Network.PlacementAt(watermark.Batch()).RevokedLedgers {
		if !slices.Contains(m.refusedHosts, host) {
			m.stopHost(host)
			m.refusedHosts = append(m.refusedHosts, host)
		}
	}
}

// isHeldBySiblings reports whether each shard that host ever had is at batch on another running host.
func (m *witnessModel) isHeldBySiblings(host int, batch uint64) bool {
	for shard, hosts := range ledgerrpc.ListPossibleHosts(m.Network) {
		isCurrent := func(g *group) bool { return g.pipeline.DurableBatch() >= batch }
		isHolder := func(sibling int) bool {
			return sibling != host && m.isRunning(sibling) && slices.ContainsFunc(m.nodes[sibling].replicas.listGroups(shard), isCurrent)
		}
		if slices.Contains(hosts, host) && !slices.ContainsFunc(hosts, isHolder) {
			return false
		}
	}
	return true
}

// switchProcesses links each successor whose effective batch the running siblings hold.
func (m *witnessModel) switchProcesses(hosts ...int) {
	for _, host := range hosts {
		if successor := m.successors[host]; successor != nil && m.isHeldBySiblings(host, successor.firstBatch) {
			m.stopHost(host)
			m.processes[host] = successor
			delete(m.successors, host)
			m.startHost(host)
		}
	}
}

func (m *witnessModel) allocateEffectiveBatch() uint64 {
	m.amendedBatch = max(m.amendedBatch+1, uint64(len(m.Entries))+2)
	return m.amendedBatch
}

// moveShards replaces some hosts of one shard or of all. Each added host starts now or is late.
func (m *witnessModel) moveShards() {
	hosts, shard := slices.Clone(m.Network.LatestPlacement().Hosts), m.random.IntN(m.Network.Parameters.ShardCount)
	isEveryShard, firstAddedHost := m.random.IntN(3) > 0, len(m.processes)
	var added []protocol.Member
	removedHosts := slices.Clone(hosts[shard])
	for _, position := range m.random.Perm(len(removedHosts))[:1+m.random.IntN(len(removedHosts))] {
		addedHost := len(m.processes)
		for index := range hosts {
			if replaced := slices.Index(hosts[index], removedHosts[position]); replaced >= 0 && (isEveryShard || index == shard) {
				hosts[index] = append(slices.Delete(slices.Clone(hosts[index]), replaced, replaced+1), addedHost)
			}
		}
		added = append(added, protocoltest.NewLedgerMember(addedHost))
		m.nodes, m.disks = append(m.nodes, nil), append(m.disks, nil)
		m.processes = append(m.processes, m.newProcess(protocoltest.DeriveKey("ledger", addedHost)))
	}
	protocoltest.Amend(m.Network, m.allocateEffectiveBatch(), m.Network.NewPlacementChange(hosts, added, nil))
	for host := firstAddedHost; host < len(m.processes); host++ {
		if m.random.IntN(2) == 0 {
			m.startHost(host)
		}
	}
	m.t.Logf("moved to %v at batch %d; running: %v", hosts, m.amendedBatch, m.listHosts(m.isRunning))
}

func (m *witnessModel) revokeRemovedHosts() {
	latest := m.Network.LatestPlacement()
	hosts := m.listHosts(func(host int) bool { return len(latest.ListShards(host)) == 0 && !latest.IsRevoked(node.Ledger(host)) })
	if hosts != nil {
		protocoltest.Amend(m.Network, m.allocateEffectiveBatch(), m.Network.NewPlacementChange(nil, nil, hosts[:1+m.random.IntN(len(hosts))]))
		m.t.Logf("revoked %v at batch %d", m.Network.LatestPlacement().RevokedLedgers, m.amendedBatch)
	}
}

func (m *witnessModel) runRandomStep() {
	host := m.random.IntN(len(m.processes))
	switch action := m.random.IntN(12); {
	case action < 2 && len(m.processes)+m.Network.Parameters.ReplicaCount <= modelMaxHostCount:
		m.moveShards()
	case action < 3:
		m.revokeRemovedHosts()
	case action == 3 && m.successors[host] == nil && len(m.Network.LatestPlacement().ListShards(host)) > 0:
		m.successors[host] = m.newProcess(m.replaceLedgerKey(host, m.allocateEffectiveBatch()))
		m.successors[host].firstBatch = m.amendedBatch
		m.t.Logf("replaced the key of %d at batch %d", host, m.amendedBatch)
	case action == 4 && !m.hasLostDisk && m.random.IntN(2) == 0:
		m.t.Logf("%d loses its disk", host)
		m.stopHost(host)
		m.processes[host], m.hasLostDisk = &modelProcess{key: m.processes[host].key, disk: memoryfs.New()}, true
	case action == 5:
		m.t.Log("every running node restarts")
		runningHosts := m.listHosts(m.isRunning)
		m.stopAllNodes()
		for _, runningHost := range runningHosts {
			m.startHost(runningHost)
		}
		m.startMatchers(uint64(len(m.Entries)))
		m.launchReader()
	case action < 9 && m.isRunning(host):
		m.t.Logf("%d stops", host)
		m.stopHost(host)
	default:
		if stoppedHosts := m.listHosts(func(host int) bool { return !m.isRunning(host) }); stoppedHosts != nil {
			host = stoppedHosts[m.random.IntN(len(stoppedHosts))]
		}
		m.t.Logf("%d starts", host)
		m.startHost(host)
		m.switchProcesses(host)
	}
	m.runBatches(m.random.IntN(7))
	m.t.Logf("certified batch %d, settled batch %d", len(m.Entries), m.settledBatch)
}

// cloneDisks returns a function that undoes every later change of the processes. The nodes must be stopped.
func (m *witnessModel) cloneDisks() (restore func()) {
	processes, successors := m.processes, m.successors
	cloneProcess := func(process modelProcess) *modelProcess {
		process.disk = process.disk.Clone()
		return &process
	}
	m.processes, m.successors = nil, map[int]*modelProcess{}
	for host, process := range processes {
		m.processes = append(m.processes, cloneProcess(*process))
		if successors[host] != nil {
			m.successors[host] = cloneProcess(*successors[host])
		}
	}
	return func() { m.processes, m.successors = processes, successors }
}

func (m *witnessModel) checkSafety() {
	defer m.cloneDisks()()
	defer m.stopAllNodes()
	// A host that has the batch may lose its disk or give way to its successor.
	if host := m.random.IntN(len(m.processes)); !m.hasLostDisk {
		m.t.Logf("safety: %d loses its disk", host)
		m.processes[host] = &modelProcess{key: m.processes[host].key, disk: memoryfs.New()}
	}
	for host, successor := range m.successors {
		if m.processes[host].storedBatch >= m.settledBatch {
			m.processes[host] = successor
		}
	}
	staleHosts := m.listHosts(func(host int) bool { return m.processes[host].storedBatch < m.settledBatch })
	m.t.Logf("safety: %v start", staleHosts)
	for range 2 {
		for _, host := range staleHosts {
			m.startHost(host)
		}
		m.RunFor(modelProbeDuration / 2)
	}
	survey := m.startSurvey()
	if m.RunUntil(modelProbeDuration, survey.IsComplete) {
		require.GreaterOrEqual(m.t, survey.CertifiedBatch(), m.settledBatch, "safety: the survey has missed a settled batch")
	}
}

// hasMajorities reports whether each shard and placement has at most one of deadHosts that has not handed its shards over.
func (m *witnessModel) hasMajorities(deadHosts []int) bool {
	for _, placement := range m.Network.ListPlacements() {
		for _, hosts := range placement.Hosts {
			isDead := func(host int) bool { return slices.Contains(hosts, host) && slices.Contains(deadHosts, host) }
			isHandedOver := func(host int) bool { return slices.Contains(hosts, host) && m.processes[host].isHandedOver }
			if len(m.listHosts(isDead)) > 1 && m.listHosts(isHandedOver) == nil {
				return false
			}
		}
	}
	return true
}

func (m *witnessModel) checkLiveness() {
	deadHosts := slices.Clone(m.refusedHosts)
	if m.hasLostDisk || !m.hasMajorities(deadHosts) {
		return
	}
	for _, host := range m.random.Perm(len(m.processes)) {
		if m.hasMajorities(append(slices.Clip(deadHosts), host)) {
			deadHosts = append(deadHosts, host)
		}
	}
	liveHosts := m.listHosts(func(host int) bool { return !slices.Contains(deadHosts, host) })
	m.t.Logf("liveness: %v start", liveHosts)
	for _, host := range liveHosts {
		m.startHost(host)
	}
	m.RunFor(modelProbeDuration / 2)
	m.switchProcesses(liveHosts...)
	expectedBatch := uint64(len(m.Entries)) + 1
	m.startMatchers(expectedBatch - 1)
	for deadline := m.Now() + recoveryTimeout; m.feeds[0].Watermark() < expectedBatch; {
		require.Less(m.t, m.Now(), deadline, "liveness: %v are at batch %d, and the survey awaits %v",
			m.feeds[0].ShardBatches(), expectedBatch-1, m.feeds[0].Survey().DescribeWait())
		m.runBatches(1)
		m.switchProcesses(liveHosts...)
	}
}
