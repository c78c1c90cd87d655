package gateway_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/gatewaytest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func useSmallestRevealLimit(parameters *protocol.Parameters) {
	parameters.GatewayRevealBytes = protocol.MaxChunkBytes
}

// decodeNonEmptyNotice returns the notice in packet if it includes envelopes, and nil otherwise.
func decodeNonEmptyNotice(t *testing.T, packet *nodetest.Packet) *protocol.CutNotice {
	if packet.Kind != node.KindCutNotice {
		return nil
	}
	notice, err := protocol.DecodeCutNotice(packet.Payload)
	require.NoError(t, err)
	if len(notice.Verdicts) == 0 {
		return nil
	}
	return notice
}

func TestRetryThroughAnotherGatewayGetsTheFirstVerdict(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	first, second := connectClient(t, cluster, 0, 1), connectClient(t, cluster, 1, 1)
	sealed := first.submitEnvelope(first.sealBuy(1))
	verdict := first.waitForVerdict(sealed)
	require.Equal(t, protocol.VerdictAdmitted, verdict.Code)

	cluster.StopNode(node.Gateway(0))
	second.revealEnvelope(sealed, verdict.Batch)
	require.Equal(t, verdict, second.waitForVerdict(second.submitEnvelope(sealed)))
	second.requireApplied(sealed)
}

// The first gateway forwards the envelope and hears nothing more. The resend comes before or after the cut's notice.
func TestResendGetsTheFirstGatewaysAcknowledgmentWithinTheRevealWindow(t *testing.T) {
	for _, isAfterNotice := range []bool{false, true} {
		cluster := gatewaytest.StartCluster(t)
		first, second := connectClient(t, cluster, 0, 1), connectClient(t, cluster, 1, 1)
		isCut := false
		cluster.Intercept = func(packet *nodetest.Packet) bool {
			isCut = isCut || decodeNonEmptyNotice(t, packet) != nil
			if packet.Kind == node.KindCutLeaves && packet.From.Index%3 > 0 {
				packet.Payload = slices.Clone(packet.Payload)
				packet.Payload[20]++
			}
			if packet.Kind == node.KindCutNotice {
				packet.Delay = 5 * time.Millisecond
			}
			return packet.To != node.Gateway(0)
		}
		first.submitEnvelope(first.sealBuy(1))
		sealed := first.submitEnvelope(first.sealBuy(1))
		if cluster.WaitUntil("the envelope is cut", func() bool { return isCut }); isAfterNotice {
			cluster.RunFor(60 * time.Millisecond)
		}
		second.sendRequest(&kiwarav1.Submit{Envelopes: sealed.Append(nil), PreviousGateway: new(uint32)})
		second.revealEnvelope(sealed, second.waitForVerdict(sealed).Batch)
		second.requireApplied(sealed)
		require.Len(t, second.verdicts, 1)
	}
}

func TestRevealBeforeTheGatewayKnowsOfItsCutIsForwarded(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	first, second := connectClient(t, cluster, 0, 1), connectClient(t, cluster, 1, 1)
	cluster.Intercept = func(packet *nodetest.Packet) bool {
		if packet.Kind == node.KindCutNotice && packet.To == node.Gateway(1) {
			packet.Delay = 50 * time.Millisecond
		}
		return true
	}
	sealed := first.submitEnvelope(first.sealBuy(1))
	second.revealEnvelope(sealed, first.waitForVerdict(sealed).Batch)
	second.requireApplied(sealed)
}

func TestRestartedGatewayStartsANewChain(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	for restartIndex := range 4 {
		client := connectClient(t, cluster, 0, 1)
		client.settleOperations(1, newOrder(1, uint64(restartIndex), protocol.SideBuy))
		client.submitEnvelope(client.sealBuy(1))
		cluster.RunFor(20 * time.Millisecond)
		cluster.StartGateway(0)
	}
}

func TestSupersededChainClosesItsSessionsAndIsReplaced(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	client := connectClient(t, cluster, 0, 1)
	sealed := client.submitEnvelope(client.sealBuy(1))
	header := protocol.ChunkHeader{Incarnation: 1 << 40}
	other := protocol.NewCommitChunk(cluster.Network, protocoltest.DeriveKey("gateway", 0), header, []protocol.Envelope{client.sealBuy(2).Envelope})
	for matcher := range cluster.Network.Matchers {
		cluster.SendMessage(node.Gateway(0), node.Matcher(matcher), node.Message{Kind: node.KindChunk, Payload: other.Encoded})
	}
	require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, client.waitForClose())
	require.Zero(t, getDetails(cluster, 0).PendingEnvelopes)

	client = connectClient(t, cluster, 0, 1)
	require.Equal(t, protocol.VerdictAdmitted, client.waitForVerdict(client.submitEnvelope(sealed)).Code)
}

func TestLostChunksAndNoticesAreRetransmitted(t *testing.T) {
	for name, kind := range map[string]node.Kind{"chunks": node.KindChunk, "notices": node.KindCutNotice} {
		t.Run(name, func(t *testing.T) {
			cluster := gatewaytest.StartCluster(t)
			client := connectClient(t, cluster, 0, 1)
			cluster.Intercept = func(packet *nodetest.Packet) bool { return packet.Kind != kind }
			sealed := client.submitEnvelope(client.sealBuy(1))
			cluster.RunFor(300 * time.Millisecond)
			require.Empty(t, client.verdicts)

			cluster.Intercept = nil
			require.Equal(t, protocol.VerdictAdmitted, client.waitForVerdict(sealed).Code)
		})
	}
}

func TestQueuedChunksAreNotResentWhileEarlierOnesAreCut(t *testing.T) {
	cluster, queueingDelay := gatewaytest.StartCluster(t), time.Duration(0)
	client := connectClient(t, cluster, 0, 1)
	cluster.Intercept = func(packet *nodetest.Packet) bool {
		if packet.Kind == node.KindChunk && packet.From == node.Gateway(0) {
			packet.Delay += queueingDelay
		}
		return true
	}
	var last *sealedEnvelope
	for ; queueingDelay < time.Second; queueingDelay += 20 * time.Millisecond {
		last = client.submitEnvelope(client.sealBuy(1))
		cluster.RunFor(50 * time.Millisecond)
	}
	client.waitForVerdict(last)
	require.Zero(t, getCounter(cluster, "resent_chunks"))
}

func TestPermanentlyLostNoticeClosesOnlyItsSessions(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	affected, other := connectClient(t, cluster, 0, 1), connectClient(t, cluster, 0, 2)
	cluster.Intercept = func(packet *nodetest.Packet) bool {
		notice := decodeNonEmptyNotice(t, packet)
		return notice == nil || notice.Cut.Head.NextSequence > 1
	}
	affected.submitEnvelope(affected.sealBuy(1))
	cluster.RunFor(300 * time.Millisecond)
	other.settleOperations(2, newOrder(2, 1, protocol.SideBuy))
	require.False(t, affected.closed, "a later batch must not wait for the lost notice")

	require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, affected.waitForClose())
	require.False(t, other.closed)
	require.Zero(t, getDetails(cluster, 0).PendingEnvelopes)
}

func TestForgedNoticesAreIgnored(t *testing.T) {
	forgeries := map[string]func(*protocol.CutNotice){
		"verdict":       func(notice *protocol.CutNotice) { notice.Verdicts[0].Code = protocol.VerdictOverQuota },
		"batch":         func(notice *protocol.CutNotice) { notice.Certificate.Header.Batch += 100 },
		"head":          func(notice *protocol.CutNotice) { notice.Cut.Head.Incarnation++ },
		"chunk count":   func(notice *protocol.CutNotice) { notice.Cut.ChunkCount, notice.Cut.Head.NextSequence = 1000, 1000 },
		"four signers":  func(notice *protocol.CutNotice) { notice.Certificate.Signatures = notice.Certificate.Signatures[:4] },
		"extra verdict": func(notice *protocol.CutNotice) { notice.Verdicts = append(notice.Verdicts, notice.Verdicts[0]) },
	}
	for name, forge := range forgeries {
		t.Run(name, func(t *testing.T) {
			cluster := gatewaytest.StartCluster(t)
			client := connectClient(t, cluster, 0, 1)
			cluster.Intercept = func(packet *nodetest.Packet) bool {
				if notice := decodeNonEmptyNotice(t, packet); notice != nil && packet.From.Index < 2 {
					forge(notice)
					packet.Payload = notice.Append(nil)
				} else if notice != nil {
					packet.Delay = 20 * time.Millisecond
				}
				return true
			}
			client.settleOperations(1, newOrder(1, 1, protocol.SideBuy))
			require.EqualValues(t, 2, getCounter(cluster, "invalid_messages"))
		})
	}
}

func TestStallRefusesOrdersBeforeCancelsAndEnds(t *testing.T) {
	stalls := map[string]func(*nodetest.Packet) bool{
		"settlement": func(packet *nodetest.Packet) bool { return packet.To.Role != node.RoleLedger },
		"cuts": func(packet *nodetest.Packet) bool {
			return packet.From.Role != node.RoleMatcher || packet.From.Index >= 3
		},
	}
	for name, intercept := range stalls {
		t.Run(name, func(t *testing.T) {
			cluster := gatewaytest.StartCluster(t)
			client := connectClient(t, cluster, 0, 1)
			cluster.Intercept = intercept
			var accepted []*sealedEnvelope
			var acceptedCounts [2]int
			for range 50 {
				for i, sealed := range []*sealedEnvelope{client.sealBuy(1), client.sealOperations(1, newCancel(1))} {
					if refusal := client.refusals[client.submitEnvelope(sealed).id]; refusal != nil {
						require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED, refusal.Code)
						require.Positive(t, refusal.RetryAfterMs)
						continue
					}
					accepted = append(accepted, sealed)
					acceptedCounts[i]++
				}
				cluster.RunFor(100 * time.Millisecond)
			}
			require.Less(t, acceptedCounts[0], acceptedCounts[1], "accepted orders and cancels")
			require.LessOrEqual(t, acceptedCounts[1], 2*int(cluster.Network.Parameters.MaxUnsettledBatches)+1)

			cluster.Intercept = nil
			for _, sealed := range accepted {
				client.waitForVerdict(sealed)
				client.waitForOutcome(sealed)
			}
			client.settleOperations(1, newOrder(1, 1, protocol.SideBuy))
		})
	}
}

func TestFloodOfEnvelopesWaitsBehindOthersAndIsRefusedBeyondItsWindow(t *testing.T) {
	cluster := gatewaytest.StartCluster(t, func(parameters *protocol.Parameters) { parameters.TraderQuotaSlots = 1 << 20 })
	flooder, other := connectClient(t, cluster, 0, 1), connectClient(t, cluster, 0, 2)
	orders := slices.Repeat([]protocol.Operation{newOrder(1, 1, protocol.SideBuy)}, protocol.MaxBodyOperations)
	var accepted []*sealedEnvelope
	for range 100 {
		if sealed := flooder.submitEnvelope(flooder.sealOperations(1, orders...)); flooder.refusals[sealed.id] == nil {
			accepted = append(accepted, sealed)
		}
	}
	require.Less(t, len(accepted), 60)
	cutBatch := getDetails(cluster, 0).CutBatch
	require.LessOrEqual(t, other.waitForVerdict(other.submitEnvelope(other.sealBuy(2))).Batch, cutBatch+2)
	require.True(t, getDetails(cluster, 0).Congested)
	lastBatch := cutBatch
	for _, sealed := range accepted {
		verdict := flooder.waitForVerdict(sealed)
		require.Equal(t, protocol.VerdictAdmitted, verdict.Code)
		require.GreaterOrEqual(t, verdict.Batch, lastBatch, "the trader's envelopes keep their order")
		lastBatch = verdict.Batch
	}
	require.Greater(t, lastBatch, cutBatch+2)
}

// The ceiling keeps the reveals of one batch within gateway_reveal_bytes.
func TestEnvelopesBeyondTheCeilingWaitForTheNextCut(t *testing.T) {
	cluster := gatewaytest.StartCluster(t, useSmallestRevealLimit)
	flooder, other := connectClient(t, cluster, 0, 1), connectClient(t, cluster, 0, 2)
	cluster.Intercept = func(packet *nodetest.Packet) bool { return packet.Kind != node.KindCutNotice }
	for range 200 {
		flooder.submitEnvelope(flooder.sealOperations(1, slices.Repeat([]protocol.Operation{newCancel(1)}, 64)...))
	}
	cluster.RunFor(time.Second)
	require.InDelta(t, protocol.MaxChunkBytes*3/4/protocol.MaxBodyBytesPerSlot/(64+protocol.EnvelopeCreditUnits), getCounter(cluster, "forwarded_envelopes"), 5)
	cluster.Intercept = nil
	other.settleOperations(2, newOrder(2, 1, protocol.SideBuy))
}

func TestQueuedEnvelopeIsRefusedOnceItExpires(t *testing.T) {
	cluster := gatewaytest.StartCluster(t, func(parameters *protocol.Parameters) { parameters.TraderQuotaSlots = 1 << 20 })
	client, orders := connectClient(t, cluster, 0, 1), slices.Repeat([]protocol.Operation{newOrder(1, 1, protocol.SideBuy)}, protocol.MaxBodyOperations)
	var late *sealedEnvelope
	for range 25 {
		late = client.sealOperations(1, orders...)
		late.ExpiryBatch = getDetails(cluster, 0).CutBatch + 1
		late.id = late.Sign(cluster.Network, gatewaytest.DeriveTraderKey(1))
		client.submitEnvelope(late)
	}
	require.Empty(t, client.refusals)
	cluster.RunFor(2 * time.Second)
	require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED, client.refusals[late.id].GetCode())
	require.Zero(t, getDetails(cluster, 0).PendingEnvelopes)
}

func TestFloodOfRevealsDisplacesNoValidReveal(t *testing.T) {
	cluster := gatewaytest.StartCluster(t, useSmallestRevealLimit)
	flooder, local, remote := connectClient(t, cluster, 0, 1), connectClient(t, cluster, 0, 2), connectClient(t, cluster, 1, 2)
	localEnvelope, remoteEnvelope := local.submitEnvelope(local.sealBuy(2)), remote.submitEnvelope(remote.sealBuy(2))
	batch := local.waitForVerdict(localEnvelope).Batch
	require.Equal(t, batch, remote.waitForVerdict(remoteEnvelope).Batch)
	for _, claimedTrader := range []protocol.TraderID{1, 1, 2, 2} {
		flooder.sendRequest(&kiwarav1.Reveal{Batch: batch, Reveals: newFloodReveals(claimedTrader)})
	}
	cluster.RunFor(20 * time.Millisecond)
	local.revealEnvelope(localEnvelope, batch)
	local.revealEnvelope(remoteEnvelope, batch)
	local.requireApplied(localEnvelope)
	local.requireApplied(remoteEnvelope)
}

func TestTraderOverItsQuotaIsRefusedAtTheGateway(t *testing.T) {
	cluster := gatewaytest.StartCluster(t, func(parameters *protocol.Parameters) { parameters.TraderQuotaSlots = 4 })
	client, orders := connectClient(t, cluster, 0, 1, 2), slices.Repeat([]protocol.Operation{newOrder(1, 1, protocol.SideBuy)}, 128)
	last := client.submitEnvelope(client.sealOperations(1, orders...))
	require.Equal(t, protocol.VerdictOverQuota, client.waitForVerdict(last).Code)
	for range 12 {
		last = client.submitEnvelope(client.sealOperations(1, orders...))
	}
	client.settleOperations(2, newOrder(2, 1, protocol.SideBuy))
	require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED, client.refusals[last.id].GetCode())
	client.settleOperations(1, orders[0])
}

func TestGatewayLearnsOfARaisedQuota(t *testing.T) {
	cluster := gatewaytest.StartCluster(t, func(parameters *protocol.Parameters) { parameters.TraderQuotaSlots = 128 })
	earlier, orders := connectClient(t, cluster, 0, 0, 1), slices.Repeat([]protocol.Operation{newOrder(1, 1, protocol.SideBuy)}, 128)
	countRefusals := func(client *testClient) (count int) {
		for range 40 {
			if client.refusals[client.submitEnvelope(client.sealOperations(1, orders...)).id] != nil {
				count++
			}
		}
		cluster.RunFor(time.Second)
		return count
	}
	raiseQuota := protocol.Operation{Kind: protocol.OperationSetLimit, Trader: 1, Limit: protocol.Limit{Kind: protocol.LimitQuotaSlots, Value: 8192}}
	earlier.settleOperations(0, raiseQuota)
	require.Zero(t, countRefusals(connectClient(t, cluster, 1, 1)), "after a login")
	require.Positive(t, countRefusals(earlier))
	require.Zero(t, countRefusals(earlier), "after a refresh")
}

func TestRaisedQuotaIsAnnouncedOnceVerdictsUseIt(t *testing.T) {
	cluster := gatewaytest.StartCluster(t, func(parameters *protocol.Parameters) {
		parameters.RulesVersion, parameters.TraderQuotaSlots = protocol.Rules3, 1024
	})
	administrator := connectClient(t, cluster, 0, 0)
	administrator.setQuota(1, 8192)
	require.EqualValues(t, 1024, readAnnouncedQuota(t, cluster))
	cluster.RunFor(3 * time.Second)
	require.EqualValues(t, 8192, readAnnouncedQuota(t, cluster))
	administrator.setQuota(1, 2048)
	require.EqualValues(t, 2048, readAnnouncedQuota(t, cluster))
}

func (c *testClient) setQuota(trader protocol.TraderID, slots uint32) {
	c.settleOperations(0, protocol.Operation{Kind: protocol.OperationSetLimit, Trader: trader, Limit: protocol.Limit{Kind: protocol.LimitQuotaSlots, Value: slots}})
}

// readAnnouncedQuota authenticates trader 1, and returns 0 for the default quota.
func readAnnouncedQuota(t *testing.T, cluster *gatewaytest.Cluster) uint32 {
	client := connectClient(t, cluster, 0)
	quotas := client.callGateway(cluster.NewAuthenticate(client.hello, 1, gatewaytest.DeriveTraderKey(1)).GetAuthenticate()).GetAuthenticated().Quotas
	if len(quotas) == 0 {
		return 0
	}
	return quotas[0].QuotaSlots
}

func TestQuotaThatWasJustResetIsNotUsedYet(t *testing.T) {
	cluster := gatewaytest.StartCluster(t, func(parameters *protocol.Parameters) { parameters.RulesVersion = protocol.Rules3 })
	administrator := connectClient(t, cluster, 0, 0)
	administrator.setQuota(1, 16)
	cluster.RunFor(3 * time.Second)
	administrator.setQuota(1, 0)
	require.EqualValues(t, 16, readAnnouncedQuota(t, cluster))
	cluster.RunFor(3 * time.Second)
	require.Zero(t, readAnnouncedQuota(t, cluster))
}

func TestSenderOfBadSignaturesIsScreened(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	client := connectClient(t, cluster, 0, 1, 2)
	corrupt := client.sealBuy(1)
	corrupt.Signature[0] ^= 1
	require.Equal(t, protocol.VerdictBadSignature, client.waitForVerdict(client.submitEnvelope(corrupt)).Code)

	cluster.Intercept = func(packet *nodetest.Packet) bool {
		require.False(t, packet.From.Role == node.RoleGateway && bytes.Contains(packet.Payload, corrupt.Signature[:]))
		return true
	}
	client.submitEnvelope(corrupt)
	client.settleOperations(1, newOrder(1, 1, protocol.SideBuy))
	client.settleOperations(2, newOrder(2, 1, protocol.SideBuy))
	require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_BAD_SIGNATURE, client.refusals[corrupt.id].GetCode())
	require.EqualValues(t, 2, getCounter(cluster, "screened_envelopes"), "only the envelopes of trader 1 are screened")
	require.Zero(t, getDetails(cluster, 0).PendingEnvelopes)
}

func TestGatewayWithoutLedgerClosesItsSessions(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	client := connectClient(t, cluster, 0, 1)
	cluster.Intercept = func(packet *nodetest.Packet) bool {
		return packet.From.Role != node.RoleLedger || packet.To != node.Gateway(0)
	}
	require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, client.waitForClose())
	require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, connectClient(t, cluster, 0).waitForClose())

	cluster.Intercept = nil
	cluster.WaitUntil("the gateway has caught up", func() bool { return cluster.Gateways[0].Status().Batch == cluster.Gateways[1].Status().Batch })
	connectClient(t, cluster, 0, 1).settleOperations(1, newOrder(1, 1, protocol.SideBuy))
}

func TestChunksAreFrequentOnlyNearTheCut(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	client := connectClient(t, cluster, 0, 1)
	chunkSizes := map[uint64]int{}
	var lastCut protocol.GatewayCut
	cluster.Intercept = func(packet *nodetest.Packet) bool {
		if packet.Kind == node.KindChunk {
			chunk, err := protocol.DecodeChunk(cluster.Network, packet.Payload)
			require.NoError(t, err)
			chunkSizes[chunk.Sequence] = len(chunk.Envelopes)
		} else if notice := decodeNonEmptyNotice(t, packet); notice != nil {
			lastCut = notice.Cut
		}
		return true
	}
	for range 1000 {
		client.submitEnvelope(client.sealBuy(1))
		cluster.RunFor(time.Millisecond)
	}
	require.LessOrEqual(t, lastCut.ChunkCount, uint32(20))
	require.LessOrEqual(t, chunkSizes[lastCut.Head.NextSequence], 4, "envelopes in the first chunk that missed the cut")
}

func TestEnvelopeBeforeTheAnnouncedDeadlineMakesTheCut(t *testing.T) {
	const margin = 8 * time.Millisecond
	cluster := gatewaytest.StartCluster(t)
	client := connectClient(t, cluster, 0, 1)
	for range 500 {
		client.submitEnvelope(client.sealBuy(1))
		cluster.RunFor(3 * time.Millisecond)
	}
	for missedCount, offset := range []time.Duration{-margin, margin} {
		client.waitForVerdict(client.submitEnvelope(client.sealBuy(1)))
		next := client.callGateway(&kiwarav1.GetProgress{}).GetProgress().NextCut
		cluster.RunFor(time.Duration(next.DeadlineUs)*time.Microsecond + offset)
		require.Equal(t, next.Batch+uint64(missedCount), client.waitForVerdict(client.submitEnvelope(client.sealBuy(1))).Batch)
	}
}

func TestLargeEscrowEnvelopesAreSplitIntoChunksByBytes(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	client := connectClient(t, cluster, 0, 1)
	client.raiseForwardingRate(1, 64)
	var envelopes []*sealedEnvelope
	for range 2 * protocol.MaxChunkBytes / protocol.MaxEnvelopeBytes {
		sealed := client.sealBuy(1)
		sealed.Epoch, sealed.SizeClass, sealed.SlotBytes = 1, protocol.MaxSizeClass, protocol.MaxBodyBytesPerSlot
		sealed.Ciphertext = make([]byte, sealed.CiphertextBytes())
		sealed.id = sealed.Sign(cluster.Network, gatewaytest.DeriveTraderKey(1))
		envelopes = append(envelopes, client.submitEnvelope(sealed))
	}
	for _, sealed := range envelopes {
		require.Equal(t, protocol.VerdictWrongEpoch, client.waitForVerdict(sealed).Code)
	}
}

func TestGatewayExpectsTheVerdictsOfItsEnvelopes(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	client := connectClient(t, cluster, 0, 1)
	expectedBytes := cluster.GetEnvironment(node.Gateway(0)).ExpectedBytes
	initialBytes := expectedBytes[node.KindCutNotice]
	client.waitForVerdict(client.submitEnvelope(client.sealBuy(1)))
	require.Equal(t, len(cluster.Network.Matchers)*protocol.MaxVerdictBytes, expectedBytes[node.KindCutNotice]-initialBytes)
}

func TestNewGatewayExpectsTheRetainedNoticesOfItsPreviousProcess(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	cluster.StartGateway(0)
	retainedBytes := protocol.RetainedNoticeBatches * protocol.MaxVerdictBytes * cluster.Network.Parameters.GatewayBatchEnvelopes
	// The first tick requests the notices of one matcher again.
	requestCount := len(cluster.Network.Matchers) + 1
	require.Equal(t, requestCount*retainedBytes, cluster.GetEnvironment(node.Gateway(0)).ExpectedBytes[node.KindCutNotice])
}

func TestChunkThatNoCutIncludesDoesNotBlockTheChain(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	client := connectClient(t, cluster, 0, 1)
	var unacceptable []byte
	cluster.Intercept = func(packet *nodetest.Packet) bool {
		if packet.Kind == node.KindChunk && packet.From == node.Gateway(0) && unacceptable == nil {
			unacceptable = packet.Payload
		}
		return !bytes.Equal(packet.Payload, unacceptable)
	}
	client.submitEnvelope(client.sealBuy(1))
	cluster.RunFor(60 * cluster.Network.Parameters.BatchInterval())
	require.True(t, client.closed)
	require.Zero(t, getDetails(cluster, 0).PendingEnvelopes)
	connectClient(t, cluster, 0, 2).settleOperations(2, newOrder(2, 1, protocol.SideBuy))
}
