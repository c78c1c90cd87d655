package simulation

import (
	"fmt"
	"io"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
)

const (
	powerLossesPerRun = 8
	// maxDamagedRecords exceeds the records of one sync.
	maxDamagedRecords = 8
)

// RunWithPowerLoss simulates matchers whose syncs complete in any order. It cuts their power, mostly while a batch is
// ordered, damages one copy of each vote log, and checks the disk of a correct matcher whenever that sends a signature.
func RunWithPowerLoss(seed uint64, log io.Writer) Result {
	return runScenario(seed, log, func(s *simulation) {
		s.createNetwork([]variant{escrowVariant, traderVariant, escrowVariant}[seed%3].drawGenesis(s, false))
		i := &powerLossInjector{injector: newInjector(s), damagedCopies: map[*machine]string{}}
		s.monitor.chain.checksEverySignature = true
		s.startNetwork()
		s.startLoad(50 * time.Millisecond)
		if s.drawChance(0.5) {
			i.startLying(nil)
		}
		latency := logNormalLatency{time.Millisecond / 2, 5*time.Millisecond + s.drawDuration(60*time.Millisecond)}
		for _, m := range i.listMatchers() {
			m.workLatency, i.damagedCopies[m] = latency, drawElement(s, voteLogDirectories)
		}
		for range powerLossesPerRun {
			s.runFor(s.drawDuration(2 * maxFaultGap))
			i.cutMatchersPower()
		}
		s.runFor(maxFaultGap)
		for _, m := range i.listMatchers() {
			m.workLatency = logNormalLatency{}
		}
		s.finishRun()
	})
}

type powerLossInjector struct {
	*injector
	// damagedCopies holds the copy of each matcher's vote log that may be damaged. The other one never is.
	damagedCopies map[*machine]string
}

func (i *powerLossInjector) listMatchers() (matchers []*machine) {
	for _, m := range i.machines {
		if m.id.Role == node.RoleMatcher {
			matchers = append(matchers, m)
		}
	}
	return matchers
}

// cutMatchersPower stops some or all matchers shortly after the next proposal, and restarts them.
func (i *powerLossInjector) cutMatchersPower() {
	const step, maxOrderingDuration = time.Millisecond, 15 * time.Millisecond
	blockCount, deadline := len(i.monitor.chain.blocks), i.now+maxFaultGap
	for len(i.monitor.chain.blocks) == blockCount && i.now < deadline {
		i.runFor(step)
	}
	i.runFor(i.drawDuration(maxOrderingDuration))
	share, damagesLogs := drawElement(i.simulation, []float64{0.3, 1, 1}), i.drawChance(0.5)
	i.logger.Info("cutting the matchers' power", "share", share, "damages_logs", damagesLogs)
	for _, m := range i.listMatchers() {
		if !i.drawChance(share) {
			continue
		}
		m.cutPowerAtNextSync()
		i.schedule(i.drawDuration(2*step), func() {
			m.cutPower()
			i.counters["injected_power_loss"]++
			if damagesLogs {
				i.damageVoteLog(m)
			}
			i.schedule(i.drawDuration(maxFaultGap/2), m.start)
		})
	}
	i.runFor(maxFaultGap)
}

// damageVoteLog overwrites the last records of one copy, which looks like a torn write, or else only the first of those.
func (i *powerLossInjector) damageVoteLog(m *machine) {
	directory, err := m.disk.Root().Sub(i.damagedCopies[m])
	i.requireNoError(err)
	var positions []storage.Position
	_, err = storage.ScanLog(directory, storage.LogOptions{SkipDamage: true}, func(position storage.Position, _ []byte) error {
		positions = append(positions, position)
		return nil
	})
	i.requireNoError(err)
	if len(positions) == 0 {
		return
	}
	first := drawElement(i.simulation, positions[max(len(positions)-maxDamagedRecords, 0):])
	file, err := directory.Open(fmt.Sprintf("%012d.log", first.Segment))
	i.requireNoError(err)
	size, err := file.Size()
	i.requireNoError(err)
	const recordHeaderBytes = 24
	_, err = file.WriteAt(make([]byte, drawElement(i.simulation, []int64{size - first.Offset, recordHeaderBytes})), first.Offset)
	i.requireNoError(err)
	i.requireNoError(file.Sync())
	i.counters["injected_vote_log_damage"]++
}
