package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/lab/fault/byzantine"
	"kiwara.example/kiwara/internal/matcher"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/trader/clientcore"
)

// Each matcher verifies 1,000 envelopes per interval, and so all of them together at most 2,333.
const floodSignatureDuration = 200 * time.Microsecond

// runGatewayFlood calls script while a gateway without clients sends 8,192 envelopes per interval.
func runGatewayFlood(t *testing.T, mode protocol.RevealMode, script func(s *simulation, flooder *byzantine.ChunkFlooder)) {
	result := runScenario(*firstSeed, getTraceWriter(), func(s *simulation) {
		genesis := protocoltest.NewGenesis()
		genesis.Parameters.RevealMode = mode
		s.startScriptedNetwork(genesis)
		for _, m := range s.machines {
			m.signatureDuration = floodSignatureDuration
		}
		faulty := s.getMachine(node.Gateway(1 - s.clients[0].link.gateway.id.Index))
		flooder := &byzantine.ChunkFlooder{
			Environment: faulty.process, Network: s.network, Gateway: faulty.id.Index, Key: faulty.key, ChunkCount: 32, ChunkEnvelopes: 256,
			// This signature is not canonical, so it takes only virtual time to reject.
			Signature: signature.Signature(bytes.Repeat([]byte{0xff}, len(signature.Signature{}))),
		}
		flooder.Start(0)
		script(s, flooder)
		flooder.Stop()
		s.finishRun()
	})
	require.NoError(t, result.Err)
}

// measureMaxDelay sends one operation per interval through the correct gateway, and requires that each is applied.
func (s *simulation) measureMaxDelay(t *testing.T, duration time.Duration) (maxDelay time.Duration) {
	firstIndex := len(s.history.Envelopes)
	var envelopes []*clientcore.Envelope
	for endsAt := s.now + duration; s.now < endsAt; {
		envelopes = append(envelopes, s.clients[0].submit(smallTrader, cancelOperation))
		s.runFor(s.network.Parameters.BatchInterval() + 7*time.Millisecond)
	}
	for _, envelope := range envelopes {
		require.Equal(t, clientcore.StatusApplied, s.waitForStatus(envelope))
	}
	for _, envelope := range s.history.Envelopes[firstIndex:] {
		maxDelay = max(maxDelay, envelope.FinishedAt-envelope.SealedAt)
	}
	return maxDelay
}

func (s *simulation) requireBoundedFloodDelay(t *testing.T, flooder *byzantine.ChunkFlooder) {
	firstDelay := s.measureMaxDelay(t, 6*time.Second)
	steadyDelay := s.measureMaxDelay(t, 3*time.Second)
	t.Log("longest delay: first", firstDelay, "steady", steadyDelay)
	require.Less(t, firstDelay, 3*time.Second)
	maxSteadyDelay := s.network.Parameters.BatchInterval() + 300*time.Millisecond
	if s.network.Parameters.RevealMode != protocol.RevealEscrow {
		maxSteadyDelay = time.Second // The flooder's target includes the reveal window.
	}
	require.Less(t, steadyDelay, maxSteadyDelay)
	s.waitUntil("the status names the flooder", recoveryTimeout, func() bool {
		details, _ := s.getMachine(node.Matcher(0)).getStatus().Details.(matcher.Details)
		return slices.Equal(details.LimitedGateways, []int{flooder.Gateway})
	})
}

func TestFloodThroughOneGatewayDelaysAnothersOrdersOnlyBriefly(t *testing.T) {
	t.Parallel()
	for _, mode := range bothModes {
		runGatewayFlood(t, mode, func(s *simulation, flooder *byzantine.ChunkFlooder) { s.requireBoundedFloodDelay(t, flooder) })
	}
}
