package simulation

import (
	"io"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/lab/fault/byzantine"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

const maxClockJump = time.Hour

// fault is one kind of failure. inject may ignore its random target.
type fault struct {
	name string
	// isMaskable faults affect only their target or a faulty matcher.
	isMaskable bool
	inject     func(i *injector, target *machine)
}

var faults = []fault{
	{"kill", true, func(_ *injector, m *machine) { m.kill() }},
	{"pause", true, func(_ *injector, m *machine) { m.pause() }},
	{"power_loss_in_write", true, func(_ *injector, m *machine) { m.cutPowerAtNextSync() }},
	{"isolate", true, func(i *injector, m *machine) { m.side = 2; i.updateConnections() }},
	{"slow_network", true, func(i *injector, m *machine) { m.sendDelay = i.drawDuration(300 * time.Millisecond) }},
	{"slow_machine", true, func(i *injector, m *machine) { m.maxWorkDuration = 1 + i.drawDuration(200*time.Millisecond) }},
	{"full_disk", true, func(i *injector, m *machine) {
		m.disk.SetCapacity(m.disk.UsedBytes() + i.random.IntN(2000))
		m.hadFullDisk = true
	}},
	{"clock_jump", true, func(i *injector, m *machine) { m.clockOffset = i.drawDuration(2*maxClockJump) - maxClockJump }},
	{"lie", true, (*injector).startLying},
	{"forged_results", true, (*injector).sendForgeries},
	{"replayed_messages", true, (*injector).replayMessages},
	{"matcher_disk_loss", true, func(i *injector, _ *machine) { i.damageDisk(drawElement(i.simulation, i.faultyMatchers)) }},
	{"ledger_disk_loss", false, func(i *injector, _ *machine) { i.damageDisk(i.faultyLedger) }},
	{"bit_flips", false, (*injector).flipBits},
	{"partition", false, (*injector).partitionNetwork},
	{"lossy_network", false, (*injector).degradeNetwork},
	{"selective_loss", false, (*injector).dropSelectively},
	{"cluster_power_loss", false, (*injector).cutAllPower},
	{"broken_client_link", false, (*injector).breakClientLink},
}

// injector draws faults within the fault model: any node may crash or be cut
// off, but only two matchers and one ledger node may lie or lose synced data.
type injector struct {
	*simulation
	targets []*machine
	// faultyMatchers includes the twins.
	faultyMatchers []*machine
	faultyLedger   *machine
	// backups holds an earlier state of a faulty machine's disk.
	backups        map[*machine]*memoryfs.Disk
	hasFlippedBits bool
}

// newInjector chooses the faulty nodes, and must precede startNetwork.
func newInjector(s *simulation) *injector {
	i := &injector{simulation: s, backups: map[*machine]*memoryfs.Disk{}}
	hasTwins := s.drawChance(0.3)
	for _, index := range s.random.Perm(len(s.network.Matchers))[:faultyMatcherCount] {
		i.faultyMatchers = append(i.faultyMatchers, s.getMachine(node.Matcher(index)))
		if hasTwins {
			i.faultyMatchers = append(i.faultyMatchers, s.addMachine(node.Matcher(index)))
			s.counters["injected_twin"]++
		}
	}
	i.targets, i.faultyLedger = s.machines, s.getMachine(node.Ledger(s.random.IntN(len(s.network.Ledgers))))
	for _, m := range append([]*machine{i.faultyLedger}, i.faultyMatchers...) {
		m.faulty, i.backups[m] = true, m.disk.Clone()
		s.logger.Info("chose a faulty node", "node", m.id)
	}
	return i
}

func (i *injector) inject(f fault) {
	target := drawElement(i.simulation, i.targets)
	i.logger.Info("injecting", "fault", f.name, "target", target.id)
	i.counters["injected_"+f.name]++
	f.inject(i, target)
}

// startUnderFaults starts the nodes for the first time at different moments, on a
// lossy network, and may cut their power soon afterwards.
func (i *injector) startUnderFaults() {
	i.degradeNetwork(nil)
	for _, m := range i.machines {
		i.schedule(i.drawDuration(2*maxFaultGap), m.start)
	}
	i.runFor(i.drawDuration(4 * maxFaultGap))
	if i.drawChance(0.5) {
		i.cutAllPower(nil)
		i.runFor(i.drawDuration(2 * maxFaultGap))
	}
	i.heal()
}

// repairRandomly ends each fault with a fixed probability, and sometimes takes a backup.
func (i *injector) repairRandomly() {
	const probability = 0.25
	if i.drawChance(probability) {
		i.logger.Info("repairing the network")
		i.conditions = conditions{}
		for _, m := range i.machines {
			m.side = 0
		}
		i.updateConnections()
	}
	for _, m := range i.targets {
		if m.side == 0 && i.drawChance(probability) {
			i.logger.Debug("repairing", "node", m.id)
			m.repair()
		}
		if m.faulty && i.drawChance(probability) {
			i.backups[m] = m.disk.Clone()
		}
	}
}

func (i *injector) startLying(*machine) {
	behaviors := byzantine.ListBehaviors(i.network.RevealModeAt(i.getLastEffectiveBatch()))
	shared := drawElement(i.simulation, behaviors)
	for _, m := range i.faultyMatchers {
		m.setBehavior(drawElement(i.simulation, []string{shared, shared, drawElement(i.simulation, behaviors)}))
		i.logger.Info("lying", "node", m.id, "behavior", m.behavior)
	}
}

func (i *injector) sendForgeries(*machine) {
	for _, forge := range forgeries {
		i.schedule(i.drawDuration(2*time.Second), func() {
			i.sendForgedResult(i.faultyMatchers[0], i.faultyMatchers[len(i.faultyMatchers)-1], forge)
		})
	}
}

// replayMessages makes the faulty matchers send other nodes' recent messages as
// their own. Half of the copies have one bit inverted, usually in the header.
func (i *injector) replayMessages(*machine) {
	const replayCount = 200
	for range replayCount {
		i.schedule(i.drawDuration(time.Second), func() {
			sample := drawElement(i.simulation, i.sampledMessages)
			payload := slices.Clone(sample.Payload)
			if i.drawChance(0.5) {
				payload[i.random.IntN(min(len(payload), 4<<i.random.IntN(10)))] ^= 1 << i.random.IntN(8)
			}
			if sender := drawElement(i.simulation, i.faultyMatchers); sender.id != sample.to {
				i.sendMessage(sender, sample.to, node.Message{Kind: sample.Kind, Payload: payload})
			}
		})
	}
}

// damageDisk restarts m with an empty, an old or a corrupt disk.
func (i *injector) damageDisk(m *machine) {
	m.kill()
	damage := drawElement(i.simulation, []string{"wipe", "rollback", "bit flip"})
	switch damage {
	case "wipe":
		m.disk = memoryfs.New()
	case "rollback":
		m.disk = i.backups[m].Clone()
	default:
		damage += " in " + m.disk.FlipBit(i.random)
	}
	i.archive.recordDiskDamage(m)
	i.logger.Info("damaged a disk", "node", m.id, "damage", damage)
	m.start()
}

// flipBits inverts one bit on the disk of every matcher, once per run, and restarts most of them.
func (i *injector) flipBits(*machine) {
	if i.hasFlippedBits {
		return
	}
	i.hasFlippedBits = true
	directory := drawElement(i.simulation, []string{"", "votes", "chunks", "snapshots"})
	for _, m := range i.machines[:len(i.network.Matchers)] {
		before := i.monitor.chain.readLogs(m)
		i.logger.Info("flipped a bit", "node", m.id, "file", m.disk.FlipBitIn(i.random, directory))
		m.bitFlip = bitFlip{before, i.monitor.chain.readLogs(m)}
		if i.drawChance(0.8) {
			m.kill()
			m.start()
		}
	}
}

// partitionNetwork puts the twins of a matcher on different sides, so that each
// side hears a different story from it.
func (i *injector) partitionNetwork(*machine) {
	var secondSide []node.ID
	share := i.random.Float64()
	for _, m := range i.machines {
		if m.side = 0; i.drawChance(share) {
			m.side = 1
		}
		if original := i.getMachine(m.id); original != m {
			m.side = 1 - original.side
		}
		if m.side == 1 {
			secondSide = append(secondSide, m.id)
		}
	}
	mode := i.random.IntN(3)
	i.conditions.oneWay, i.conditions.reported = mode == 1, mode == 2
	i.logger.Info("partitioned", "second_side", secondSide, "one_way", i.conditions.oneWay, "reported", i.conditions.reported)
	i.updateConnections()
}

func (i *injector) degradeNetwork(*machine) {
	i.conditions.extraJitter = i.drawDuration(drawElement(i.simulation, []time.Duration{20 * time.Millisecond, 300 * time.Millisecond}))
	i.conditions.lossRate, i.conditions.duplicateRate = 0.3*i.random.Float64(), 0.05*i.random.Float64()
}

// dropSelectively loses every message of a random set of (sender, receiver, kind) triples.
func (i *injector) dropSelectively(*machine) {
	type route struct {
		from, to node.ID
		kind     node.Kind
	}
	dropped, share := map[route]bool{}, 0.5*i.random.Float64()
	i.conditions.shouldDrop = func(from, to node.ID, message node.Message) bool {
		key := route{from, to, message.Kind}
		if _, decided := dropped[key]; !decided {
			dropped[key] = i.drawChance(share)
		}
		return dropped[key]
	}
}

func (i *injector) cutAllPower(*machine) {
	for _, m := range i.machines {
		m.cutPowerAtNextSync()
	}
	i.runFor(i.drawDuration(i.network.Parameters.BatchInterval()))
	for _, m := range i.machines {
		m.cutPower()
		i.schedule(i.drawDuration(maxFaultGap), m.start)
	}
}

// breakClientLink loses the frames in transit. Half of the time the client is not told.
func (i *injector) breakClientLink(*machine) {
	if c := drawElement(i.simulation, i.clients); c.link != nil {
		c.link.broken = true
		if i.drawChance(0.5) {
			c.link.receiver.HandleDisconnect(io.ErrUnexpectedEOF)
		}
	}
}
