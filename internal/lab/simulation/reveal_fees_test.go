package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

func TestDelayOfAGatewaysWritesChargesNoHonestTrader(t *testing.T) {
	runScriptInModes(t, traderOnly, func(p *protocol.Parameters) { p.FreeWithholdingIncidents = 0 }, func(s *simulation) {
		s.startLoad(20 * time.Millisecond)
		for range 60 {
			gateway := s.clients[0].link.gateway
			gateway.sendDelay = 200 * time.Millisecond
			s.runFor(30 * time.Millisecond)
			gateway.sendDelay = 0
			s.runFor(s.drawDuration(400 * time.Millisecond))
		}
		require.NotZero(t, s.counters["envelopes_unrevealed"])
		require.Empty(t, s.listRecords(protocol.RecordWithholdingCharge))
	})
}

// These are the faults of workloads/faults/one_gateway_down.json, while every matcher stalls as for a snapshot on starved CPUs.
func TestGatewayFaultDuringAStallOfTheMatchersChargesNoHonestTrader(t *testing.T) {
	t.Parallel()
	const stallDuration, faultDuration, offsetStep = 1300 * time.Millisecond, 2 * time.Second, 130 * time.Millisecond
	for name, injectFault := range map[string]func(*machine){"kill": (*machine).kill, "pause": (*machine).pause, "partition": func(m *machine) {
		m.side = 1
		m.simulation.updateConnections()
	}} {
		t.Run(name, func(t *testing.T) {
			runScriptInModes(t, traderOnly, func(p *protocol.Parameters) { p.FreeWithholdingIncidents = 0 }, func(s *simulation) {
				s.startLoad(20 * time.Millisecond)
				// The fault starts before, during and after the stall.
				for offset := time.Duration(0); offset < stallDuration+4*offsetStep; offset += offsetStep {
					gateway := s.clients[0].link.gateway
					s.schedule(offset, func() { injectFault(gateway) })
					s.runFor(offsetStep)
					s.stallMatchers(stallDuration)
					s.runFor(faultDuration)
					s.heal()
					s.waitUntil("every node is ready", recoveryTimeout, s.areNodesReady)
				}
				if name != "kill" { // A closed connection makes a client reveal through its standby in time.
					require.NotZero(t, s.counters["envelopes_unrevealed"])
				}
				require.Empty(t, s.listRecords(protocol.RecordWithholdingCharge))
			})
		})
	}
}

func (s *simulation) stallMatchers(duration time.Duration) {
	for index := range s.network.Matchers {
		s.getMachine(node.Matcher(index)).pause()
	}
	s.runFor(duration)
	for index := range s.network.Matchers {
		s.getMachine(node.Matcher(index)).repair()
	}
}

func TestTwoMatchersThatResumeAtAnyPointOfABatchLoseNoReveal(t *testing.T) {
	runScriptInModes(t, traderOnly, nil, func(s *simulation) {
		s.startLoad(50 * time.Millisecond)
		for offset := time.Duration(0); offset < s.network.Parameters.BatchInterval(); offset += 20 * time.Millisecond {
			s.waitForNextSettlement()
			for _, m := range s.listFaultyMatchers() {
				m.pause()
			}
			s.runFor(2*time.Second + offset)
			s.heal()
			s.runFor(time.Second)
		}
		s.checkFaultsWereMasked()
	})
}
