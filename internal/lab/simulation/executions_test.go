package simulation

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/lab/fault/byzantine"
	"kiwara.example/kiwara/internal/lab/fault/traderfault"
	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/matcher"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/trader/clientcore"
)

var cancelOperation = protocol.Operation{Kind: protocol.OperationCancelOrder, TargetOrderID: 1}

func TestReportsSplitByAViewChangeStillFormACut(t *testing.T) {
	runScript(t, nil, func(s *simulation) {
		s.waitForNextSettlement()
		getView := func() uint64 { return s.machines[0].getStatus().Details.(matcher.Details).View }
		view, envelope := getView(), s.submitOrder(2, protocol.SideBuy, 1)
		s.conditions.shouldDrop = func(from, _ node.ID, message node.Message) bool {
			return message.Kind == peers.KindReport && from.Index > 2
		}
		s.runFor(300 * time.Millisecond)
		require.Zero(t, envelope.Verdict, "no matcher holds more than four reports")
		leader := s.machines[view%uint64(len(s.network.Matchers))]
		leader.kill()
		s.runFor(50 * time.Millisecond)
		leader.start()
		s.waitUntil("the view changes", time.Second, func() bool { return getView() > view })
		s.heal()
		require.Equal(t, clientcore.StatusApplied, s.waitForStatus(envelope))
	})
}

func TestBackpressureDoesNotStrandNotarizedCuts(t *testing.T) {
	runScript(t, nil, func(s *simulation) {
		s.waitForNextSettlement()
		watermark := s.monitor.watermark
		s.conditions.shouldDrop = func(_, _ node.ID, message node.Message) bool {
			vote, isVote := s.decodeConsensus(message).(*consensus.Vote)
			// Only an empty block after the last permitted cut can be finalized.
			return isVote && vote.Kind == consensus.Finalize && (len(s.monitor.chain.blocks[vote.Subject].Payload) > 0 ||
				s.monitor.chain.finalizedCut < watermark+s.network.Parameters.MaxUnsettledBatches)
		}
		envelope := s.submitOrder(2, protocol.SideBuy, 1)
		s.waitUntil("ten cuts have five finalize votes", recoveryTimeout, func() bool { return s.monitor.chain.finalizedCut == watermark+10 })
		require.Equal(t, watermark, s.monitor.watermark)
		s.waitUntil("the order is acknowledged", recoveryTimeout, func() bool { return envelope.Verdict.Code != 0 })
		require.Equal(t, watermark+10, s.machines[0].getStatus().Details.(matcher.Details).CutBatch)
		if !envelope.IsEscrowed() { // An escrow batch settles within pollInterval of its acknowledgment.
			require.Equal(t, watermark, s.monitor.watermark)
		}
	})
}

func TestCopiesOfAnEnvelopeGetItsFirstVerdict(t *testing.T) {
	runScript(t, func(p *protocol.Parameters) { p.TraderQuotaSlots = 1 }, func(s *simulation) {
		s.waitForNextSettlement()
		admitted, overQuota := s.submitOrder(2, protocol.SideBuy, 1), s.clients[2/tradersPerClient].submit(2, cancelOperation, cancelOperation, cancelOperation)
		require.Equal(t, clientcore.StatusApplied, s.waitForStatus(admitted))
		require.Equal(t, clientcore.StatusOverQuota, s.waitForStatus(overQuota))
		require.Equal(t, overQuota.Verdict, s.forwardCopy(overQuota.Envelope))
		require.Equal(t, admitted.Verdict, s.forwardCopy(admitted.Envelope))
	})
}

func TestMatcherRestoredFromASnapshotRecognizesADuplicate(t *testing.T) {
	runScript(t, func(p *protocol.Parameters) { p.SnapshotIntervalBatches = 2 }, func(s *simulation) {
		envelope := s.submitOrder(2, protocol.SideBuy, 1)
		s.runFor(2 * time.Second)
		restored := s.machines[0]
		restored.kill()
		restored.disk = memoryfs.New()
		restored.start()
		s.waitUntil("the matcher is ready", recoveryTimeout, s.areNodesReady)
		require.NotZero(t, s.counters["installed_snapshots"])

		// The certificate now needs the restored matcher's signature.
		for _, m := range s.listFaultyMatchers() {
			m.kill()
		}
		require.Equal(t, envelope.Verdict, s.forwardCopy(envelope.Envelope))
	})
}

func TestBrokenLinkAndTwoLiarsDelayAnOrderByAtMostOneBatch(t *testing.T) {
	for _, behavior := range []string{byzantine.Censor, byzantine.Equivocate} {
		t.Run(behavior, func(t *testing.T) {
			runScript(t, nil, func(s *simulation) {
				for _, m := range s.listFaultyMatchers() {
					m.setBehavior(behavior)
				}
				s.conditions.shouldDrop = func(from, to node.ID, _ node.Message) bool { return from == node.Gateway(0) && to == node.Matcher(0) }
				for range s.network.Matchers {
					s.waitForNextSettlement()
					cut, envelope := s.monitor.chain.finalizedCut, s.submitOperation(1, cancelOperation)
					require.Equal(t, clientcore.StatusApplied, s.waitForStatus(envelope))
					require.LessOrEqual(t, envelope.Batch, cut+2)
				}
				require.NotZero(t, s.counters["fault_censored_reports"]+s.counters["fault_conflicting_reports"])
			})
		})
	}
}

func TestGatewayDiesDuringABroadcast(t *testing.T) {
	runScript(t, func(p *protocol.Parameters) { p.FreeWithholdingIncidents = 0 }, func(s *simulation) {
		for reachedCount := range s.network.Matchers {
			gateway := s.clients[0].link.gateway
			s.conditions.shouldDrop = func(from, to node.ID, message node.Message) bool {
				if primary := s.clients[0].link; gateway.process != nil && primary != nil {
					gateway = primary.gateway // The client may return to its preferred gateway before it seals.
				}
				if from == gateway.id && message.Kind == node.KindChunk && to.Index == reachedCount {
					gateway.kill()
				}
				return gateway.process == nil && from == gateway.id
			}
			envelope := s.submitOperation(1, cancelOperation)
			require.Equal(t, clientcore.StatusApplied, s.waitForStatus(envelope))
			require.Nil(t, gateway.process)
			require.Less(t, envelope.DoneAt.Sub(envelope.SealedAt), time.Second)
			s.heal()
			s.waitUntil("the gateway is ready", recoveryTimeout, s.areNodesReady)
		}
		require.Empty(t, s.listRecords(protocol.RecordWithholdingCharge))
	})
}

// Matchers 3 and 4 are slow to sign, so only 0, 1 and 2 can complete a cut
// certificate early. Withheld envelopes keep the batches open for the whole window.
func TestSelectiveCutSignaturesDoNotShortenTheRevealWindow(t *testing.T) {
	runScriptInModes(t, traderOnly, nil, func(s *simulation) {
		s.conditions.shouldDrop = func(from, to node.ID, message node.Message) bool {
			isAttestation := message.Kind == peers.KindAttestation || message.Kind == peers.KindAttestationRetry
			return from.Role == node.RoleMatcher && from.Index >= firstFaultyMatcher && (to.Role == node.RoleGateway || isAttestation && to.Index > 2)
		}
		s.machines[3].sendDelay, s.machines[4].sendDelay = 300*time.Millisecond, 300*time.Millisecond
		s.misbehaviorRate = 0.3
		s.startLoad(100 * time.Millisecond)
		s.runFor(2 * time.Second)
		require.NotZero(t, s.counters["envelopes_unrevealed"])
		s.checkFaultsWereMasked()
	})
}

func TestShardsRejectEachForgedCertificate(t *testing.T) {
	runScript(t, nil, func(s *simulation) {
		for index, forge := range forgeries {
			s.sendForgedResult(s.listFaultyMatchers()[0], s.listFaultyMatchers()[1], forge)
			s.runFor(300 * time.Millisecond)
			require.EqualValues(t, (index+1)*len(s.network.Ledgers), s.counters["invalid_messages"])
		}
	})
}

func TestOrderFilledOnAPausedShardIsCancelledOnce(t *testing.T) {
	runScript(t, nil, func(s *simulation) {
		s.waitForStatus(s.submitOrder(2, protocol.SideBuy, 10))
		s.pauseShard()
		sale := s.submitOrder(4, protocol.SideSell, 4)
		s.waitUntil("the sale is acknowledged", time.Second, func() bool { return sale.Verdict.Code != 0 })
		first, second := s.submitOperation(2, cancelOperation), s.submitOperation(2, cancelOperation)
		s.runFor(time.Second)
		require.Equal(t, clientcore.StatusPending, sale.Status)

		s.heal()
		s.waitForStatus(second)
		require.Equal(t, []uint64{sale.Batch + 1, sale.Batch + 1}, []uint64{first.Batch, second.Batch})
		require.Equal(t, []protocol.ResultCode{protocol.ResultOK, protocol.ResultUnknownOrder}, append(first.Results, second.Results...))
		closures := s.listRecords(protocol.RecordOrderClosed)
		require.Len(t, closures, 1)
		require.EqualValues(t, 6, closures[0].Closure.Remaining)
	})
}

func TestLongOutageRefusesLoadAndCausesNoBurst(t *testing.T) {
	outages := map[string]func(*simulation){
		"stalled shard": (*simulation).pauseShard,
		"three paused matchers": func(s *simulation) {
			for _, m := range s.machines[:3] {
				m.pause()
			}
		},
	}
	for name, startOutage := range outages {
		t.Run(name, func(t *testing.T) {
			runScript(t, nil, func(s *simulation) {
				s.waitForNextSettlement()
				watermark := s.monitor.watermark
				s.startLoad(50 * time.Millisecond)
				startOutage(s)
				s.runFor(30 * time.Second)
				require.Equal(t, watermark, s.monitor.watermark)

				cut := s.monitor.chain.finalizedCut
				s.heal()
				s.runFor(2 * time.Second)
				require.InDelta(t, cut+10, s.monitor.watermark, 1, "five batches a second")
				refusedCount, batchSizes := 0, map[uint64]int{}
				for _, envelope := range s.history.Envelopes {
					if envelope.Disposition == history.DispositionRefused {
						refusedCount++
						continue
					}
					batchSizes[envelope.Batch]++
					require.Less(t, batchSizes[envelope.Batch], len(s.history.Envelopes)/5)
				}
				require.Greater(t, refusedCount, len(s.history.Envelopes)/2)
			})
		})
	}
}

// The limit is the lowest that a genesis permits. The load is 30% of it, about what
// 250,000 single operations a second are of three gateways' default limit.
func TestBacklogOfThreePausedMatchersFillsBatchesOnlyToTheirLimit(t *testing.T) {
	t.Parallel()
	result := runScenario(*firstSeed, getTraceWriter(), func(s *simulation) {
		genesis := protocoltest.NewGenesis()
		genesis.Parameters.GatewayBatchEnvelopes, s.maxEnvelopeOperations = protocol.MaxChunkEnvelopes, 1
		s.startScriptedNetwork(genesis)
		batchLimit := len(s.network.Gateways) * genesis.Parameters.GatewayBatchEnvelopes
		s.sendCancels(batchLimit*3/10, 3)
		for _, m := range s.machines[:3] {
			m.pause()
		}
		s.sendCancels(batchLimit*3/10, 8)
		watermark := s.monitor.watermark
		s.runFor(30 * time.Second)
		require.Equal(t, watermark, s.monitor.watermark)
		for _, details := range s.listGatewayDetails() {
			require.Greater(t, details.PendingEnvelopes, genesis.Parameters.GatewayBatchEnvelopes, "each gateway holds more than a batch")
		}
		s.heal()
		s.sendCancels(batchLimit*3/10, 3)
		s.finishRun()

		batchSizes := map[uint64]int{}
		for _, envelope := range s.history.Envelopes {
			if envelope.Disposition != history.DispositionRefused {
				require.Equal(t, protocol.OutcomeApplied, envelope.Status)
				batchSizes[envelope.Batch]++
			}
		}
		largest := slices.Max(slices.Collect(maps.Values(batchSizes)))
		require.LessOrEqual(t, largest, batchLimit)
		require.Greater(t, largest, batchLimit*9/10, "only whole chunks are included")
	})
	require.NoError(t, result.Err)
}

// Random seeds found that the timeouts of two consecutive leaders added up with
// the longer reveal window after a start to a gap of more than a second.
func TestLeadersThatFailSoonAfterTheStartAreMasked(t *testing.T) {
	t.Parallel()
	result := runScenario(*firstSeed, getTraceWriter(), func(s *simulation) {
		s.createNetwork(protocoltest.NewGenesis())
		s.startNetwork()
		s.machines[0].pause()
		s.machines[1].pause()
		s.misbehaviorRate = 0.5
		s.startLoad(30 * time.Millisecond)
		s.runFor(1500 * time.Millisecond)
		require.Greater(t, s.monitor.watermark, uint64(2))
		s.checkFaultsWereMasked()
	})
	require.NoError(t, result.Err)
}

// Random seeds found that a late matcher took its empty vote log for a lost one and abstained.
func TestMatcherThatStartsLateCompletesTheQuorum(t *testing.T) {
	t.Parallel()
	result := runScenario(*firstSeed, getTraceWriter(), func(s *simulation) {
		s.createNetwork(protocoltest.NewGenesis())
		for _, m := range s.machines[1:] {
			m.start()
		}
		s.waitForNextSettlement()
		for _, m := range s.listFaultyMatchers() {
			m.kill()
		}
		s.runFor(time.Second)
		cut := s.monitor.chain.finalizedCut
		s.machines[0].start()
		s.waitUntil("a new batch is settled", resumeTimeout, func() bool { return s.monitor.watermark > cut })
	})
	require.NoError(t, result.Err)
}

func TestRevealWindowIsLongerAfterAnOutage(t *testing.T) {
	runScriptInModes(t, traderOnly, nil, func(s *simulation) {
		for _, m := range s.machines[:3] {
			m.pause()
		}
		delayReveal := func(envelope *clientcore.Envelope) {
			fault := traderfault.Fault{Behavior: history.BehaviorLateReveal, RevealDelay: 400 * time.Millisecond}
			s.clients[0].faults[traderfault.EnvelopeKey{Trader: 1, Nonce: envelope.Nonce}] = fault
		}
		backlog := s.submitOperation(1, cancelOperation)
		s.runFor(3 * time.Second)
		s.heal()
		delayReveal(backlog)
		require.Equal(t, clientcore.StatusApplied, s.waitForStatus(backlog))
		s.runFor(time.Second)
		late := s.submitOperation(1, cancelOperation)
		delayReveal(late)
		require.Equal(t, clientcore.StatusUnrevealed, s.waitForStatus(late))
	})
}
