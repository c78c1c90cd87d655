package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fault/byzantine"
	"kiwara.example/kiwara/internal/lab/fault/traderfault"
	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/clientcore"
)

func TestEscrowedEnvelopeThatArrivesTwentyBatchesLateIsAppliedOnce(t *testing.T) {
	runScriptInModes(t, escrowOnly, nil, func(s *simulation) {
		require.Equal(t, clientcore.StatusApplied, s.waitForStatus(s.submitOperation(2, cancelOperation)))
		s.conditions.shouldDrop = func(from, _ node.ID, message node.Message) bool {
			return from.Role == node.RoleGateway && message.Kind == node.KindChunk
		}
		cut, envelope := s.monitor.chain.finalizedCut, s.submitOrder(2, protocol.SideBuy, 1)
		s.waitUntil("20 batches are cut", recoveryTimeout, func() bool { return s.monitor.chain.finalizedCut >= cut+20 })
		require.Equal(t, clientcore.StatusPending, envelope.Status)
		s.heal()
		verdict := s.forwardCopy(envelope.Envelope)
		require.Equal(t, clientcore.StatusApplied, s.waitForStatus(envelope))
		require.Equal(t, envelope.Verdict, verdict)
		require.Greater(t, envelope.Batch, cut+20)
		s.waitUntil("the client has every batch that may hold a copy", recoveryTimeout, func() bool {
			return s.clients[envelope.Trader/tradersPerClient].settledBatch >= envelope.ExpiryBatch
		})
		require.Len(t, s.listRecords(protocol.RecordOrderOpened), 1)
	})
}

func TestEscrowedOrderSettlesWithoutAnyGateway(t *testing.T) {
	runScriptInModes(t, escrowOnly, nil, func(s *simulation) {
		envelope := s.submitOrder(2, protocol.SideBuy, 1)
		s.waitUntil("a gateway broadcasts the envelope", time.Second, func() bool { return len(s.monitor.chain.chunkSignatures) > 0 })
		cut := s.monitor.chain.finalizedCut
		for index := range s.network.Gateways {
			s.getMachine(node.Gateway(index)).kill()
		}
		s.waitUntil("five batches settle", resumeTimeout, func() bool { return s.monitor.watermark >= cut+5 })
		s.heal()
		require.Equal(t, clientcore.StatusApplied, s.waitForStatus(envelope))
		require.LessOrEqual(t, envelope.Batch, cut+2)
	})
}

func TestWrongCiphertextIsMalformedDespiteWrongShares(t *testing.T) {
	runScriptInModes(t, escrowOnly, nil, func(s *simulation) {
		for _, m := range s.listFaultyMatchers() {
			m.setBehavior(byzantine.WrongShares)
		}
		sender := s.clients[0]
		sender.injector.ChooseFault = func(traderfault.EnvelopeKey) traderfault.Fault {
			return traderfault.Fault{Behavior: history.BehaviorBadReveal}
		}
		const envelopeCount = 12
		for range envelopeCount {
			require.Equal(t, clientcore.StatusApplied, s.waitForStatus(s.submitOperation(1, cancelOperation)))
		}
		isApplied := func(record protocol.Record) bool { return record.Outcome.Status == protocol.OutcomeApplied }
		require.Len(t, slices.DeleteFunc(s.listRecords(protocol.RecordOutcome), isApplied), envelopeCount)
		require.NotZero(t, s.counters["inconsistent_vectors"])
	})
}

func TestAmendmentsFailNoEnvelope(t *testing.T) {
	runScriptInModes(t, traderOnly, func(p *protocol.Parameters) { p.RulesVersion = protocol.Rules1 }, func(s *simulation) {
		s.startLoad(20 * time.Millisecond)
		for _, change := range []protocol.Change{
			protocol.SetParameters("rules_version", "2"), protocol.SetParameters("reveal_mode", "escrow"), {Kind: protocol.ChangeEscrowEpoch},
			protocol.SetParameters("reveal_mode", "trader"), protocol.SetParameters("reveal_mode", "escrow"),
		} {
			s.amendNetwork(change)
			s.waitUntil("the amendment is in force", recoveryTimeout, s.areChangesInForce)
		}
		s.runFor(time.Second)
		require.EqualValues(t, 3, s.monitor.chain.state.Epochs.GetCurrent())
		require.NotZero(t, s.counters["replaced_seals"])
		s.checkFaultsWereMasked()
	})
}

// Random seeds found that the matchers took the escrow batches for an outage, and lengthened the next windows.
func TestRevealWindowIsNormalAfterEscrow(t *testing.T) {
	runScriptInModes(t, escrowOnly, nil, func(s *simulation) {
		s.misbehaviorRate = 0.5
		s.startLoad(20 * time.Millisecond)
		s.amendNetwork(protocol.SetParameters("reveal_mode", "trader"))
		s.waitUntil("the amendment is in force", recoveryTimeout, s.areChangesInForce)
		s.runFor(2 * time.Second)
		require.NotZero(t, s.counters["envelopes_unrevealed"])
		require.Less(t, s.monitor.maxSettlementGap, 2*s.network.Parameters.BatchInterval())
	})
}
