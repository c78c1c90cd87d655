package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
