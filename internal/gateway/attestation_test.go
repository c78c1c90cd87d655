package gateway_test

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway"
	"kiwara.example/kiwara/internal/gateway/gatewaytest"
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// pausedTimers defers the timers that become due before resumeAt.
type pausedTimers struct {
	*nodetest.Environment
	resumeAt time.Duration
}

func (p *pausedTimers) After(delay time.Duration, callback func()) (cancel func()) {
	return p.Environment.After(delay, func() { p.Environment.After(p.resumeAt-p.Now(), callback) })
}

// stalledLoop defers the events that are posted before resumeAt.
type stalledLoop struct {
	node.Loop
	resumeAt time.Duration
}

func (l *stalledLoop) Post(event func()) {
	l.After(l.resumeAt-l.Now(), func() { l.Loop.Post(event) })
}

// missScenario has a trader that submits through gateway 0, and an observer of it at gateway 1.
type missScenario struct {
	*gatewaytest.Cluster
	timers           *pausedTimers
	sessionLoop      *stalledLoop
	trader, observer *testClient
}

func startMissScenario(t *testing.T) *missScenario {
	s := &missScenario{Cluster: gatewaytest.StartCluster(t, func(parameters *protocol.Parameters) { parameters.FreeWithholdingIncidents = 0 })}
	s.StartNode(node.Gateway(0), func(environment *nodetest.Environment) node.Core {
		s.timers = &pausedTimers{Environment: environment}
		s.sessionLoop = &stalledLoop{Loop: node.NewSharedLoop(environment)}
		loops := &gateway.Loops{Main: node.NewSharedLoop(s.timers), Read: node.NewSharedLoop(s.timers), Sessions: []node.Loop{s.sessionLoop}}
		s.Gateways[0] = gateway.New(s.timers, gateway.Config{Network: s.Network, Key: protocoltest.DeriveKey("gateway", 0), Loops: loops})
		return s.Gateways[0]
	})
	s.RunFor(3 * time.Second)
	s.trader, s.observer = connectClient(t, s.Cluster, 0, 1), connectClient(t, s.Cluster, 1, 1)
	return s
}

// pauseGateway pauses so briefly that an attestation would still reach the close.
func (s *missScenario) pauseGateway() {
	s.timers.resumeAt = s.Now() + 60*time.Millisecond
	s.RunFor(61 * time.Millisecond)
}

func (s *missScenario) disconnectTrader() { s.trader.session.Close() }

func (s *missScenario) delayChunks() {
	s.Intercept = func(packet *nodetest.Packet) bool {
		if packet.From == node.Gateway(0) {
			packet.Delay = 150 * time.Millisecond
		}
		return true
	}
}

// stopSettlement isolates the ledger, too briefly to stop the cuts, sends the trader backlogBytes, and then runs for recoveryTime.
func (s *missScenario) stopSettlement(backlogBytes int, recoveryTime time.Duration) {
	s.Intercept = func(packet *nodetest.Packet) bool {
		return packet.From.Role != node.RoleLedger && packet.To.Role != node.RoleLedger
	}
	s.RunFor(1200 * time.Millisecond)
	s.Intercept = nil
	s.trader.session.SendError(math.MaxUint32, &kiwarav1.Error{Message: strings.Repeat("x", backlogBytes)})
	s.RunFor(recoveryTime)
}

func TestOnlyAnAttestedMissCountsAgainstItsTrader(t *testing.T) {
	t.Parallel()
	skipStep := func(*missScenario) {}
	for name, testCase := range map[string]struct {
		beforeSubmit, afterSubmit, afterAcknowledgment func(*missScenario)
		isExcused                                      bool
	}{
		"withheld":                         {skipStep, skipStep, skipStep, false},
		"disconnected before the cut":      {skipStep, (*missScenario).disconnectTrader, skipStep, false},
		"disconnected after the cut":       {skipStep, skipStep, (*missScenario).disconnectTrader, false},
		"withheld after a pause":           {(*missScenario).pauseGateway, skipStep, skipStep, false},
		"disconnected right after a pause": {(*missScenario).pauseGateway, (*missScenario).disconnectTrader, skipStep, true},
		"withheld after a small backlog":   {func(s *missScenario) { s.stopSettlement(1<<10, time.Second) }, skipStep, skipStep, false},
		"right after an outage":            {func(s *missScenario) { s.stopSettlement(1<<20, time.Second) }, skipStep, skipStep, true},
		"withheld long after an outage":    {func(s *missScenario) { s.stopSettlement(1<<20, 4*time.Second) }, skipStep, skipStep, false},
		"paused gateway":                   {skipStep, skipStep, (*missScenario).pauseGateway, true},
		"slow write":                       {func(s *missScenario) { s.trader.writeDelay = 200 * time.Millisecond }, skipStep, skipStep, true},
		"slow read":                        {func(s *missScenario) { s.trader.readDelay = 200 * time.Millisecond }, skipStep, skipStep, true},
		"slow gateway":                     {skipStep, skipStep, (*missScenario).delayChunks, true},
		"killed gateway":                   {skipStep, skipStep, func(s *missScenario) { s.StopNode(node.Gateway(0)) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := startMissScenario(t)
			testCase.beforeSubmit(s)
			sealed := s.trader.submitEnvelope(s.trader.sealBuy(1))
			testCase.afterSubmit(s)
			if !s.trader.closed {
				s.trader.waitForVerdict(sealed)
			}
			testCase.afterAcknowledgment(s)
			require.Equal(t, kiwarav1.OutcomeStatus_OUTCOME_STATUS_UNREVEALED, s.observer.waitForOutcome(sealed).Status)
			require.Equal(t, testCase.isExcused, s.GetEnvironment(node.Matcher(0)).Counters["excused_misses"] == 1)
		})
	}
}

func TestStalledSessionLoopCausesNoAttestation(t *testing.T) {
	s := startMissScenario(t)
	sealed := s.trader.submitEnvelope(s.trader.sealBuy(1))
	batch := s.trader.waitForVerdict(sealed).Batch
	s.sessionLoop.resumeAt = s.Now() + 300*time.Millisecond
	s.sessionLoop.Post(func() { s.trader.revealEnvelope(sealed, batch) })
	require.Equal(t, kiwarav1.OutcomeStatus_OUTCOME_STATUS_UNREVEALED, s.observer.waitForOutcome(sealed).Status)
	require.EqualValues(t, 1, s.GetEnvironment(node.Matcher(0)).Counters["excused_misses"])
}

func TestRevealDoesNotWaitForAnotherTradersAuthentication(t *testing.T) {
	s := startMissScenario(t)
	sealed := s.trader.submitEnvelope(s.trader.sealBuy(1))
	batch := s.trader.waitForVerdict(sealed).Batch
	s.Intercept = func(packet *nodetest.Packet) bool {
		if packet.From == node.Gateway(0) && packet.To.Role == node.RoleLedger {
			packet.Delay = 300 * time.Millisecond
		}
		return true
	}
	s.trader.sendMessages(s.NewAuthenticate(s.trader.hello, 2, gatewaytest.DeriveTraderKey(2)))
	s.trader.revealEnvelope(sealed, batch)
	s.observer.requireApplied(sealed)
}

func TestEnvelopesAreRefusedWhileACredentialIsUnchecked(t *testing.T) {
	s := startMissScenario(t)
	s.Intercept = func(packet *nodetest.Packet) bool {
		return packet.From != node.Gateway(0) || packet.To.Role != node.RoleLedger
	}
	request := s.NewAuthenticate(s.trader.hello, 2, gatewaytest.DeriveTraderKey(2)).GetAuthenticate()
	requestID := s.trader.sendRequest(request)
	refused := s.trader.submitEnvelope(s.trader.sealBuy(1))
	require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, s.trader.waitForReply(requestID).GetAuthenticated().Failures[0].Error.Code)
	s.Intercept = nil
	s.RunFor(time.Second)
	require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, s.trader.refusals[refused.id].GetCode())

	require.Empty(t, s.trader.callGateway(request).GetAuthenticated().Failures)
	s.trader.settleOperations(1, newOrder(1, 1, protocol.SideBuy))
}

func TestRevocationExcusesOnlyTheOtherTradersOfAConnection(t *testing.T) {
	for trader, isExcused := range map[protocol.TraderID]bool{1: true, 2: false} {
		s := startMissScenario(t)
		revoker, key := connectClient(t, s.Cluster, 1, 2), protocoltest.DeriveKey("trade-only", 2)
		revoker.settleOperations(2, protocol.Operation{Kind: protocol.OperationAddKey, Key: key.PublicKey(), TradeOnly: true})
		require.Empty(t, s.trader.callGateway(s.NewAuthenticate(s.trader.hello, 2, key).GetAuthenticate()).GetAuthenticated().Failures)
		revocation := revoker.submitEnvelope(revoker.sealOperations(2, protocol.Operation{Kind: protocol.OperationRevokeKey, Key: key.PublicKey()}))
		revoker.revealEnvelope(revocation, revoker.waitForVerdict(revocation).Batch)
		// Each client counts its nonces from the same start.
		s.trader.sealBuy(trader)
		s.trader.sealBuy(trader)
		sealed := s.trader.submitEnvelope(s.trader.sealBuy(trader))
		require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_UNAUTHENTICATED, s.trader.waitForClose())
		observer := map[protocol.TraderID]*testClient{1: s.observer, 2: revoker}[trader]
		require.Equal(t, kiwarav1.OutcomeStatus_OUTCOME_STATUS_UNREVEALED, observer.waitForOutcome(sealed).Status)
		require.Equal(t, isExcused, s.GetEnvironment(node.Matcher(0)).Counters["excused_misses"] == 1, "trader %d", trader)
	}
}

func TestSlowWriteExcusesOnlyItsOwnSession(t *testing.T) {
	s := startMissScenario(t)
	withholder := connectClient(t, s.Cluster, 0, 2)
	s.trader.writeDelay = 200 * time.Millisecond
	delayed, withheld := s.trader.submitEnvelope(s.trader.sealBuy(1)), withholder.submitEnvelope(withholder.sealBuy(2))
	require.Equal(t, s.trader.waitForVerdict(delayed).Batch, withholder.waitForVerdict(withheld).Batch)
	s.observer.waitForOutcome(delayed)
	require.EqualValues(t, 1, getCounter(s.Cluster, "attested_misses"))
	require.EqualValues(t, 1, s.GetEnvironment(node.Matcher(0)).Counters["excused_misses"])
}

func TestTimeToRevealStartsAtTheWrite(t *testing.T) {
	s := startMissScenario(t)
	s.trader.writeDelay = 15 * time.Millisecond
	s.trader.waitForVerdict(s.trader.submitEnvelope(s.trader.sealBuy(1)))
	s.RunFor(s.Network.Parameters.RevealDeadline() + 10*time.Millisecond)
	require.Zero(t, getCounter(s.Cluster, "attested_misses"))
	s.RunFor(10 * time.Millisecond)
	require.EqualValues(t, 1, getCounter(s.Cluster, "attested_misses"))
}

func TestLargeBatchOfRevealsSurvivesAFailover(t *testing.T) {
	const envelopeCount, operationCount = 64, 1024
	s := startMissScenario(t)
	order := newOrder(1, 1<<62, protocol.SideBuy)
	order.Order.Price, order.Order.Quantity = 1<<30, 1<<30
	s.trader.raiseForwardingRate(1, envelopeCount)
	var envelopes []*sealedEnvelope
	for range envelopeCount {
		envelopes = append(envelopes, s.trader.submitEnvelope(s.trader.sealOperations(1, slices.Repeat([]protocol.Operation{order}, operationCount)...)))
	}
	require.Greater(t, envelopeCount*len(envelopes[0].reveal.Body), 3<<19)
	batch := s.trader.waitForVerdict(envelopes[0]).Batch
	require.Equal(t, protocol.Verdict{Code: protocol.VerdictAdmitted, Batch: batch}, s.trader.waitForVerdict(envelopes[envelopeCount-1]))
	s.disconnectTrader()
	for _, sealed := range envelopes {
		s.observer.revealEnvelope(sealed, batch)
	}
	for _, sealed := range envelopes {
		require.Equal(t, kiwarav1.OutcomeStatus_OUTCOME_STATUS_APPLIED, s.observer.waitForOutcome(sealed).Status)
	}
}

// The gateway cannot see a delay of its acknowledgments after they are written.
func TestSilenceOfMostClientsIsExcused(t *testing.T) {
	for silentCount, expectedCount := range map[int]int{2: 0, 3: 3, 4: 4} {
		s := startMissScenario(t)
		var clients []*testClient
		var envelopes []*sealedEnvelope
		for trader := range uint32(4) {
			client := connectClient(t, s.Cluster, 0, trader+1)
			clients, envelopes = append(clients, client), append(envelopes, client.sealBuy(protocol.TraderID(trader+1)))
		}
		for i, client := range clients {
			client.submitEnvelope(envelopes[i])
		}
		for i := silentCount; i < len(clients); i++ {
			clients[i].revealEnvelope(envelopes[i], clients[i].waitForVerdict(envelopes[i]).Batch)
		}
		clients[0].waitForOutcome(envelopes[0])
		require.EqualValues(t, expectedCount, s.GetEnvironment(node.Matcher(0)).Counters["excused_misses"])
	}
}

func TestLiveAmendmentsReachOpenAndNewSessions(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	open := connectClient(t, cluster, 0)
	protocoltest.Amend(cluster.Network, 100, protocol.SetParameters("reveal_window_ms", "300"))
	cluster.RunFor(time.Second)
	require.Len(t, open.replies[0], 2)
	require.Equal(t, cluster.Network.EncodeLiveAmendments(), open.replies[0][1].GetLiveAmendments().GetAmendments())
	require.Equal(t, cluster.Network.EncodeLiveAmendments(), connectClient(t, cluster, 0).hello.LiveAmendments)
}

func TestEnvelopesWithOneCommitmentAreAttestedSeparately(t *testing.T) {
	s := startMissScenario(t)
	first, second := s.trader.submitEnvelope(s.trader.sealBuy(1)), s.trader.sealBuy(1)
	second.Commitment = first.Commitment
	second.id = second.Sign(s.Network, gatewaytest.DeriveTraderKey(1))
	s.observer.waitForOutcome(s.trader.submitEnvelope(second))
	require.EqualValues(t, 2, getCounter(s.Cluster, "attested_misses"))
}

func TestReadOnlyKeyCannotReveal(t *testing.T) {
	s := startMissScenario(t)
	sealed := s.trader.submitEnvelope(s.trader.sealBuy(1))
	reader := connectClient(t, s.Cluster, 0)
	readOnly := session.NewTrader(1)
	readOnly.IsReadOnly = true
	require.Nil(t, reader.session.AddTrader(readOnly))
	reader.revealEnvelope(sealed, s.trader.waitForVerdict(sealed).Batch)
	require.EqualValues(t, 1, getCounter(s.Cluster, "dropped_reveals"))
}

func TestAcknowledgmentThatStartsARevealWindowIsNotPaced(t *testing.T) {
	client := connectClient(t, gatewaytest.StartCluster(t), 0, 1)
	client.waitForVerdict(client.submitEnvelope(client.sealBuy(1)))
	require.Equal(t, 1, client.flushedVerdictCount)
}

func TestLiveAmendmentsAreRepeatedOnceAfterANewHistoryConfirmation(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	protocoltest.Amend(cluster.Network, 1000, protocol.SetParameters("withholding_fee_per_slot", "2"))
	cluster.RunFor(time.Second)
	open := connectClient(t, cluster, 0)
	confirmation, err := cluster.Network.ConfirmHistory(protocoltest.DeriveKey("matcher", 0), 1)
	require.NoError(t, err)
	cluster.Network.HistoryConfirmations.Record(*confirmation)
	cluster.RunFor(time.Second)
	require.Len(t, open.replies[0], 2)
	require.Contains(t, open.replies[0][1].GetLiveAmendments().GetHistoryConfirmations(), confirmation.Append(nil))
}
