package simulation

import (
	"fmt"
	"math"
	"time"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/daemon/limits/limitstest"
	"kiwara.example/kiwara/internal/daemon/membership"
	"kiwara.example/kiwara/internal/gateway"
	"kiwara.example/kiwara/internal/lab/fault/byzantine"
	"kiwara.example/kiwara/internal/ledger"
	"kiwara.example/kiwara/internal/ledger/witnessfile"
	"kiwara.example/kiwara/internal/matcher"
	"kiwara.example/kiwara/internal/matcher/snapshot"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/governance"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const (
	normalWorkDuration        = time.Millisecond
	checkpointIntervalBatches = 5
)

// machine is the disk, the clocks and the network interface of one node. A
// matcher with a twin has two machines.
type machine struct {
	simulation *simulation
	id         node.ID
	key        *signature.PrivateKey
	disk       *memoryfs.Disk
	// process is nil while the node is down.
	process *process
	// poweredOff means that the node is down and that no peer has noticed.
	poweredOff bool
	// start does nothing while the node is not provisioned or has been removed (isHeldDown), or is out of order (isDead).
	isHeldDown, isDead bool
	// hasSupervisor restarts the process after it has exited by itself. hasExited is set once it has.
	hasSupervisor, hasExited bool
	// amendments are those of the node's amendment_files.
	amendments []protocol.LiveAmendment
	// storedProgress stands for the files progress and retirement.
	storedProgress membership.Progress

	// faulty marks a matcher that counts against the fault limit, or a ledger
	// node that may lose synced data.
	faulty bool
	// behavior is how a matcher lies.
	behavior string
	// bitFlip is zero until injector.flipBits has run.
	bitFlip bitFlip
	// hadFullDisk is set once the fault full_disk has been injected.
	hadFullDisk bool

	clockOffset time.Duration
	// clockPercent is the rate of the monotonic clock.
	clockPercent    time.Duration
	maxWorkDuration time.Duration
	sendDelay       time.Duration
	// syncLatency is zero if a sync takes no more time than other work.
	syncLatency logNormalLatency
	// workLatency, unless it is zero, replaces maxWorkDuration. Its tail makes the queues finish in every order.
	workLatency logNormalLatency
	// signatureDuration gives a matcher a finite capacity.
	signatureDuration time.Duration
	// Siblings' answers with one of withheldBatches do not reach this ledger node.
	withheldBatches ledgerrpc.BatchRanges
	// cpu is nil if events take no time.
	cpu *sharedCPU
	// side is the machine's side of the partition.
	side int
}

func (s *simulation) addMachine(id node.ID) *machine {
	m := &machine{
		simulation: s, id: id, key: deriveNodeKey(id), disk: memoryfs.New(),
		clockPercent: time.Duration(98 + s.random.IntN(5)), maxWorkDuration: normalWorkDuration,
	}
	// These are the files of kiwara init.
	switch id.Role {
	case node.RoleLedger:
		s.requireNoError(witnessfile.RecordUnusedKey(m.disk.Root(), m.key.PublicKey()))
	case node.RoleMatcher:
		s.requireNoError(store.CreateVoteLog(m.disk.Root(), func(salt []byte) { copy(salt, s.network.ID[:]) }))
	}
	s.machines, s.machinesByID[id] = append(s.machines, m), append(s.machinesByID[id], m)
	return m
}

func deriveNodeKey(id node.ID) *signature.PrivateKey {
	if id.Generation > 0 {
		return protocoltest.DeriveKey(fmt.Sprint("ledger-generation-", id.Generation), id.Index)
	}
	return protocoltest.DeriveKey(id.Role.String(), id.Index)
}

// start starts the node unless it is running.
func (m *machine) start() {
	if m.process != nil || m.isHeldDown || m.isDead {
		return
	}
	s := m.simulation
	m.poweredOff = false
	s.updateConnections()
	p := &process{simulation: s, machine: m, startedAt: s.now, logger: s.logger.With("node", m.id.Describe()), connected: map[node.ID]bool{}}
	p.disconnectionCounts = map[node.ID]int{}
	p.limiter = limitstest.NewReceiver(p, m.id.Role, s.network)
	m.process = p
	network := s.genesisNetwork.Clone()
	for index := range m.amendments {
		s.requireNoError(network.Adopt(&m.amendments[index]))
	}
	p.core = m.newCore(p, network)
	p.membership = membership.New(membership.Config{Network: network, ID: m.id, Key: m.key.PublicKey(), Progress: m.storedProgress, GetTime: p.Now}, p.core)
	p.relay = governance.NewRelay(p, governance.Config{Network: network, ID: m.id, Key: m.key, FS: m.disk.Root()}, p.membership)
	s.monitor.observeStart(p)
	p.relay.Start()
	m.setBehavior(m.behavior)
	if p.isRunning() {
		p.followMembership()
	}
}

func (m *machine) newCore(p *process, network *protocol.Network) node.Core {
	s := m.simulation
	switch m.id.Role {
	case node.RoleLedger:
		return ledger.New(p, ledger.Config{Genesis: s.genesis, Network: network, Index: m.id.Index, FS: m.disk.Root(), Key: m.key, Archive: s.archive.ledgerPolicy})
	case node.RoleGateway:
		return gateway.New(p, gateway.Config{Network: network, Index: m.id.Index, Key: m.key})
	}
	config := matcher.Config{Genesis: s.genesis, Network: network, Index: m.id.Index, Key: m.key, FS: m.disk.Root(), Archive: s.archive.newMatcherPolicy(m)}
	config.Checkpoints = snapshot.CheckpointPolicy{Interval: checkpointIntervalBatches * network.Parameters.BatchInterval()}
	if m.faulty {
		return byzantine.New(p, config)
	}
	return matcher.New(config, p)
}

// setBehavior takes effect only on a faulty matcher, and outlasts its restarts.
func (m *machine) setBehavior(behavior string) {
	m.behavior = behavior
	if m.process == nil {
		return
	}
	if liar, ok := m.process.core.(*byzantine.Matcher); ok {
		m.simulation.requireNoError(liar.SetBehavior(behavior))
	}
}

// kill ends the process. Its connections close, and its unsynced writes stay unsynced.
func (m *machine) kill() {
	m.process = nil
	m.simulation.updateConnections()
}

// wipe ends the process and empties the disk.
func (m *machine) wipe() {
	m.kill()
	m.disk, m.storedProgress = memoryfs.New(), membership.Progress{}
	m.simulation.monitor.recordDiskLoss(m)
}

// cutPower ends the process silently, and keeps a random part of its unsynced writes.
func (m *machine) cutPower() {
	m.poweredOff = m.poweredOff || m.process != nil
	m.process, m.disk = nil, m.disk.Crash(m.simulation.random)
}

// cutPowerAtNextSync makes the power fail between a write and its sync.
func (m *machine) cutPowerAtNextSync() {
	disk := m.disk
	disk.SetHook(func(operation memoryfs.Operation, _ string) error {
		if operation != memoryfs.Write && m.disk == disk {
			m.cutPower()
		}
		return nil
	})
}

func (m *machine) pause() {
	if m.process != nil {
		m.process.paused = true
	}
}

// repair ends every fault of the machine but its lying and its clock offset.
func (m *machine) repair() {
	m.maxWorkDuration, m.sendDelay, m.side = normalWorkDuration, 0, 0
	m.cpu = nil
	m.disk.SetHook(nil)
	m.disk.SetCapacity(math.MaxInt)
	if m.process != nil {
		m.process.resume()
	}
	m.start()
	m.simulation.updateConnections()
}

func (m *machine) getStatus() node.Status {
	if m.process == nil {
		return node.Status{Reason: "not running"}
	}
	return m.process.membership.Status()
}
