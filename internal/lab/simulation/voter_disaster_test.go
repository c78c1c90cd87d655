package simulation

import (
	"io"
	"testing"
	"time"

	disaster "kiwara.example/kiwara/internal/operator/recover"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// Each seed loses the disks of a role while moves, key replacements and revocations are pending, in transition or unreleased.
func TestDisasterSeedsWithVoterChanges(t *testing.T) { runSeeds(t, runVoterDisasterSeed) }

func runVoterDisasterSeed(seed uint64, log io.Writer) Result {
	return runScenario(seed, log, func(s *simulation) {
		genesis, loss := protocoltest.NewGenesis(), []disaster.Loss{disaster.LostMatchers, disaster.LostLedger, disaster.LostEverything}[seed%3]
		genesis.Parameters.SnapshotIntervalBatches = 6 + s.random.Uint64N(6)
		s.createNetwork(genesis)
		s.dropsMessagesOfClosedLinks, s.storesProgress = true, s.drawChance(0.5)
		if loss != disaster.LostMatchers || s.drawChance(0.5) {
			s.enableArchive()
			for _, store := range s.archive.stores {
				store.OnRead = nil // The planner reads on several goroutines.
			}
		}
		o := &operator{injector: &injector{simulation: s}, delayedBackfillShare: drawElement(s, []float64{0, 0.5})}
		s.startNetwork()
		s.startLoad(voterLoadInterval)
		s.runFor(3*time.Second + s.drawDuration(3*time.Second))
		for range 1 + s.random.IntN(3) {
			s.runFor(s.drawDuration(2 * time.Second))
			o.changeMembers()
		}
		s.waitUntil("every amendment is confirmed", recoveryTimeout, func() bool { return len(s.listConfirmedAmendments()) == len(s.changes) })
		dueBatch := s.runBeforeDisaster(2*amendmentRetryInterval + s.drawDuration(2*time.Second))
		o.stopNetwork()
		s.recoverFromLoss(loss)
		o.finishChanges()
		s.auditRecoveredArchive([]pastDisaster{{loss, dueBatch}})
	})
}

// stopNetwork leaves every machine provisioned, and down until the next healing.
func (o *operator) stopNetwork() {
	for _, m := range o.machines {
		m.isDead = true
	}
	o.cutPowerOfEveryNode()
	o.runFor(maxLateStartDelay)
	for _, m := range o.machines {
		m.isDead, m.withheldBatches = false, nil
		m.isHeldDown = m.isHeldDown && !m.hasExited
		m.hasExited = false
	}
}

// finishChanges requires that the history is readable without the former voters.
func (o *operator) finishChanges() {
	o.waitUntil("the latest configuration votes", recoveryTimeout, o.monitor.isLatestConfigurationCurrent)
	o.waitUntil("every former voter has released its shards", recoveryTimeout, o.areShardsReleased)
	for _, m := range o.listLedgerMachines() {
		if o.monitor.voters.getLatest().listShards(m.id) == nil {
			m.isDead = true
			m.kill()
		}
	}
	for _, c := range o.clients {
		c.checkReplayAcrossRecoveries()
	}
}
