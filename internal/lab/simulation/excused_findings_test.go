package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/matcher"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/objectstore/memorystore"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// Each test here shows a finding that the random runs excuse.

// checkArchive excuses this through isAbandonedSnapshot.
func TestArchivedSnapshotOutlastsTheDiskOfOneMatcher(t *testing.T) {
	t.Parallel()
	const name = "snapshots/000000000030"
	result := runScenario(*firstSeed, getTraceWriter(), func(s *simulation) {
		genesis := protocoltest.NewGenesis()
		genesis.Parameters.SnapshotIntervalBatches = 10
		s.enableArchive()
		s.archive.matcherPolicy.SnapshotStride = 2
		s.startScriptedNetwork(genesis)
		writer := s.getMachine(node.Matcher(0))
		s.waitUntil("the snapshot of batch 30 is stable", recoveryTimeout, func() bool {
			details, _ := writer.getStatus().Details.(matcher.Details)
			return details.SnapshotBatch == 30
		})
		for _, store := range s.archive.stores {
			store.SetFault(memorystore.CorruptsWrites)
		}
		writer.kill()
		writer.start()
		s.waitUntil("the restarted matcher writes its newest snapshot", recoveryTimeout, func() bool { return slices.Contains(s.archive.writers[name], writer) })
		writer.kill()
		writer.disk = memoryfs.New()
		s.archive.recordDiskDamage(writer)
		// The wiped matcher would repair the object if it downloaded that snapshot again.
		for _, store := range s.archive.stores {
			store.SetFault(memorystore.NoFault)
		}
		s.waitUntil("no other matcher offers the snapshot of batch 30", recoveryTimeout, func() bool {
			details, _ := s.getMachine(node.Matcher(1)).getStatus().Details.(matcher.Details)
			return details.SnapshotBatch >= 60
		})
		s.finishRun()
		s.checkArchive()
	})
	require.NoError(t, result.Err)
	knownissue.ExpectFailure(t, 126, func(t testing.TB) { require.Zero(t, result.Counters["abandoned_snapshots"]) })
}

// countHonestCharges runs honest load without free incidents, and delays frames at 20 random times through setDelay.
func countHonestCharges(t *testing.T, rules protocol.RulesVersion, setDelay func(*simulation, time.Duration)) (chargeCount int) {
	configure := func(p *protocol.Parameters) { p.RulesVersion, p.FreeWithholdingIncidents = rules, 0 }
	runScriptInModes(t, traderOnly, configure, func(s *simulation) {
		s.startLoad(20 * time.Millisecond)
		for range 20 {
			setDelay(s, 200*time.Millisecond)
			s.runFor(100 * time.Millisecond)
			setDelay(s, 0)
			s.runFor(s.drawDuration(400 * time.Millisecond))
		}
		require.NotZero(t, s.counters["envelopes_unrevealed"])
		chargeCount = len(s.listRecords(protocol.RecordWithholdingCharge))
	})
	return chargeCount
}

// checkCharges excuses this through overlapsLinkFault. A delay on one trader's own path is outside the fault model.
// This one delays every link, as a gateway's own can, but too few traders share a gateway for it to tell.
func TestDelayOfAClientsLinkChargesNoHonestTrader(t *testing.T) {
	chargeCount := countHonestCharges(t, protocol.LatestRules, func(s *simulation, delay time.Duration) {
		for _, c := range s.clients {
			for _, l := range c.links {
				l.toGatewayAt = max(l.toGatewayAt, s.now+2*delay)
			}
		}
	})
	knownissue.ExpectFailure(t, 409, func(t testing.TB) { require.Zero(t, chargeCount) })
}

// checkCharges excuses every charge under rules 1.
func TestDelayOfAGatewaysWritesChargesNoHonestTraderUnderRules1(t *testing.T) {
	chargeCount := countHonestCharges(t, protocol.Rules1, func(s *simulation, delay time.Duration) { s.clients[0].link.gateway.sendDelay = delay })
	knownissue.ExpectFailure(t, 503, func(t testing.TB) { require.Zero(t, chargeCount) })
}
