package matcher

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/consensus"
	crypto "kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/crypto/escrow/escrowtest"
	"kiwara.example/kiwara/internal/matcher/opening/escrow"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// newEscrowCluster returns a cluster in its first epoch, whose traders have their subkeys.
func newEscrowCluster(t *testing.T, matcherCount int) *testCluster {
	genesis := escrowtest.NewGenesis(matcherCount)
	genesis.Parameters.TraderQuotaSlots = 2
	c := startCluster(t, genesis)
	for _, gateway := range c.gateways {
		gateway.fetchSubkeys(1)
	}
	return c
}

// interceptVectors passes each part of kind to edit, which may change it or drop it by returning false.
func (c *testCluster) interceptVectors(kind node.Kind, edit func(packet *nodetest.Packet, part *escrow.VectorPart) bool) {
	c.Intercept = func(packet *nodetest.Packet) bool {
		if packet.Kind != kind {
			return true
		}
		part, err := escrow.DecodeVectorPart(slices.Clone(packet.Payload))
		require.NoError(c.t, err)
		isDelivered := edit(packet, &part)
		packet.Payload = part.Encode()
		return isDelivered
	}
}

// countShares returns a live map of the number of shares that were sent for each batch.
func (c *testCluster) countShares() map[uint64]int {
	counts := map[uint64]int{}
	c.interceptVectors(peers.KindShares, func(_ *nodetest.Packet, part *escrow.VectorPart) bool {
		counts[part.Batch] = max(counts[part.Batch], len(part.Data)/crypto.KeyBytes)
		return true
	})
	return counts
}

// alsoDropPackets adds isLost to the current interception.
func (c *testCluster) alsoDropPackets(isLost func(packet *nodetest.Packet) bool) {
	previous := c.Intercept
	c.Intercept = func(packet *nodetest.Packet) bool { return previous(packet) && !isLost(packet) }
}

func TestEscrowedOrderSettlesWithoutARevealOrAClose(t *testing.T) {
	t.Parallel()
	for _, matcherCount := range []int{4, 7, 10} {
		c := newEscrowCluster(t, matcherCount)
		for index := range c.network.MaxFaulty() {
			c.stopMatchers(1 + index)
		}
		height, order := c.matchers[0].collectDetails().FinalizedHeight, c.gateways[0].placeOrder()
		c.waitUntilAcknowledged(order)
		acknowledgedAt := c.Now()
		require.True(t, c.waitUntilSettled(order))
		require.LessOrEqual(t, c.Now()-acknowledgedAt, 8*nodetest.MessageDelay)
		require.Equal(t, height+1, c.matchers[0].collectDetails().FinalizedHeight)
	}
}

func TestCompactEnvelopeIsListedOnlyUnderRules3(t *testing.T) {
	t.Parallel()
	for rules, isAdmitted := range map[protocol.RulesVersion]bool{protocol.Rules2: false, protocol.Rules3: true} {
		genesis := escrowtest.NewGenesis(7)
		genesis.Parameters.RulesVersion = rules
		c := startCluster(t, genesis)
		gateway := c.gateways[0]
		gateway.fetchSubkeys(1)
		envelope, reveal := gateway.sealOrder()
		require.True(t, gateway.subkeys.SealCompact(&envelope, protocol.KeySalt{1}, reveal.Body, crypto.WidePadding))
		order := gateway.commitEnvelope(gateway.signEnvelope(envelope), reveal)
		c.settleBatches(5)
		require.Equal(t, isAdmitted, order.verdict.Code == protocol.VerdictAdmitted)
		require.Equal(t, isAdmitted, c.placedOrderIDs[envelope.Nonce])
	}
}

// forgeShare returns the share of liar that gives key together with the correct shares of matchers 2 and 3.
func forgeShare(t *testing.T, liar int, key crypto.Key, correct [2]crypto.Key) []byte {
	var forged, combined crypto.Key
	for {
		vectors := []crypto.Vector{forged[:], correct[0][:], correct[1][:], correct[0][:], correct[1][:]}
		require.True(t, crypto.Combine([]int{liar, 2, 3, 2, 3}, vectors, combined[:]))
		if combined == key {
			return forged[:]
		}
		for i := range key {
			if combined[i] != key[i] {
				forged[i]++
			}
		}
	}
}

func TestKeyThatOpensTheCommitmentIsNotAcceptedFromFourShares(t *testing.T) {
	t.Parallel()
	c := newEscrowCluster(t, 7)
	gateway, otherKey := c.gateways[0], crypto.Key{7}
	envelope, reveal := gateway.sealOrder()
	crypto.ApplyKeystream(gateway.subkeys.DeriveEnvelopeKey(envelope.Commitment), envelope.Ciphertext)
	crypto.ApplyKeystream(otherKey, envelope.Ciphertext)
	var correct [2]crypto.Key
	for i := range correct {
		c.matchers[2+i].epochs.GetKeyring(1).ComputeShares(c.network, []protocol.Envelope{envelope}, correct[i][:])
	}
	c.interceptVectors(peers.KindShares, func(packet *nodetest.Packet, part *escrow.VectorPart) bool {
		if isMatcherIn(packet.From, 0, 1) && isMatcherIn(packet.To, 2, 3) {
			part.Data = forgeShare(t, packet.From.Index, otherKey, correct)
		} else if isMatcherIn(packet.From, 4, 5, 6) {
			packet.Delay = 50 * time.Millisecond
		}
		return true
	})
	require.False(t, c.waitUntilSettled(gateway.commitEnvelope(gateway.signEnvelope(envelope), reveal)))
	require.Equal(t, protocol.OutcomeMalformed, c.outcomes[envelope.Nonce])
	c.Intercept = nil
	c.requireInService(2)
}

func TestTwoMatchersCannotChangeOrWithholdTheKeys(t *testing.T) {
	t.Parallel()
	var replayed [2]escrow.VectorPart
	for name, corrupt := range map[string]func(packet *nodetest.Packet, part *escrow.VectorPart){
		"one wrong share": func(_ *nodetest.Packet, part *escrow.VectorPart) { part.Data[len(part.Data)-1]++ },
		"truncated":       func(_ *nodetest.Packet, part *escrow.VectorPart) { part.Data = part.Data[:crypto.KeyBytes] },
		"equivocating":    func(packet *nodetest.Packet, part *escrow.VectorPart) { part.Data[0] += byte(packet.To.Index % 3) },
		"wrong cut":       func(_ *nodetest.Packet, part *escrow.VectorPart) { part.Cut[0]++ },
		"wrong index":     func(_ *nodetest.Packet, part *escrow.VectorPart) { part.Index = math.MaxUint32 },
		"future batch":    func(_ *nodetest.Packet, part *escrow.VectorPart) { part.Batch++ },
		"replayed": func(packet *nodetest.Packet, part *escrow.VectorPart) {
			if first := &replayed[packet.From.Index]; first.Data == nil {
				*first = *part
			}
			part.Data = replayed[packet.From.Index].Data
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newEscrowCluster(t, 7)
			c.interceptVectors(peers.KindShares, func(packet *nodetest.Packet, part *escrow.VectorPart) bool {
				if isMatcherIn(packet.From, 0, 1) {
					corrupt(packet, part)
				} else {
					packet.Delay *= time.Duration(2 * packet.From.Index)
				}
				return true
			})
			c.alsoDropPackets(func(packet *nodetest.Packet) bool { return packet.Kind == peers.KindVectorRequest })
			for range 2 {
				first, second := c.gateways[0].placeOrder(), c.gateways[1].placeOrder()
				require.True(t, c.waitUntilSettled(first) && c.waitUntilSettled(second))
			}
		})
	}
}

func TestTwoSilentMatchersAndASlowOneOnlyDelayABatch(t *testing.T) {
	t.Parallel()
	c := newEscrowCluster(t, 7)
	c.interceptVectors(peers.KindShares, func(packet *nodetest.Packet, _ *escrow.VectorPart) bool {
		if isMatcherIn(packet.From, 2) {
			packet.Delay = 5 * time.Second
		}
		return !isMatcherIn(packet.From, 0, 1) && !isMatcherIn(packet.To, 0, 1)
	})
	startedAt := c.Now()
	c.requireTrading()
	require.Greater(t, c.Now()-startedAt, 5*time.Second)
}

func TestRevealOfAnEscrowedEnvelopeIsIgnored(t *testing.T) {
	t.Parallel()
	c := newEscrowCluster(t, 7)
	gateway := c.gateways[0]
	envelope, reveal := gateway.sealOrder()
	envelope.Ciphertext[0]++
	order := gateway.commitEnvelope(gateway.signEnvelope(envelope), reveal)
	gateway.revealOrder(&testOrder{reveal: reveal, verdict: protocol.Verdict{Batch: c.settledBatch + 1}})
	require.False(t, c.waitUntilSettled(order))
	require.Equal(t, protocol.OutcomeMalformed, c.outcomes[envelope.Nonce])
}

func (c *testCluster) isFinalizeMessage(packet *nodetest.Packet) bool {
	if packet.Kind != peers.KindConsensus {
		return false
	}
	message, err := consensus.DecodeMessage(c.network.ID, packet.Payload)
	require.NoError(c.t, err)
	vote, isVote := message.(*consensus.Vote)
	return isVote && vote.Kind == consensus.Finalize
}

func TestNotarizedCutReleasesNoShareEvenOnRequest(t *testing.T) {
	t.Parallel()
	c := newEscrowCluster(t, 7)
	shareCounts, batch := c.countShares(), c.settledBatch+1
	c.alsoDropPackets(func(packet *nodetest.Packet) bool {
		return c.isFinalizeMessage(packet) && !isMatcherIn(packet.From, 0, 1, 2)
	})
	view, order := c.matchers[3].collectDetails().View, c.gateways[0].placeOrder()
	c.RunFor(time.Second)
	require.Greater(t, c.matchers[3].collectDetails().View, view)
	c.matchers[0].peers.Broadcast(peers.KindVectorRequest, append(binary.BigEndian.AppendUint64([]byte{1}, batch), 1, 1))
	c.RunFor(10 * nodetest.MessageDelay)
	require.Zero(t, c.getCounter(3, "invalid_messages"))
	require.Empty(t, shareCounts)
	c.Intercept = nil
	require.True(t, c.waitUntilSettled(order))
	require.Equal(t, batch, order.verdict.Batch)
}

func TestReplacedProposalReleasesOnlyTheSharesOfTheFinalCut(t *testing.T) {
	t.Parallel()
	c := newEscrowCluster(t, 7)
	shareCounts, view := c.countShares(), c.matchers[0].collectDetails().View
	c.alsoDropPackets(func(packet *nodetest.Packet) bool {
		message, _ := consensus.DecodeMessage(c.network.ID, packet.Payload)
		vote, isVote := message.(*consensus.Vote)
		return packet.Kind == peers.KindConsensus && isVote && vote.Kind == consensus.Notarize && vote.Subject.View == view
	})
	first := c.gateways[0].placeOrder()
	c.waitUntil("a proposal", func() bool { return c.matchers[0].orderer.Proposal() != nil })
	c.RunFor(20 * time.Millisecond)
	require.Empty(t, shareCounts)
	second := c.gateways[1].placeOrder()
	require.True(t, c.waitUntilSettled(first) && c.waitUntilSettled(second))
	require.Equal(t, map[uint64]int{first.verdict.Batch: 2}, shareCounts)
}

// Only one matcher learns of the notarization, and its peers receive nothing from it but its votes.
func TestCutWithOneFinalizeVoteIsReplacedWithoutAShare(t *testing.T) {
	t.Parallel()
	c := newEscrowCluster(t, 7)
	details := c.matchers[0].collectDetails()
	shareCounts, finalizer, voters := c.countShares(), details.Leader, map[consensus.VoteKind]map[int]bool{}
	c.alsoDropPackets(func(packet *nodetest.Packet) bool {
		if packet.Kind != peers.KindConsensus {
			return false
		}
		message, err := consensus.DecodeMessage(c.network.ID, packet.Payload)
		require.NoError(t, err)
		switch message := message.(type) {
		case *consensus.Certificate:
			return message.Kind == consensus.Notarize && message.Subject.View == details.View
		case *consensus.Vote:
			if message.Subject.View != details.View {
				return false
			}
			if voters[message.Kind] == nil {
				voters[message.Kind] = map[int]bool{}
			}
			voters[message.Kind][message.Voter] = true
			return message.Kind == consensus.Notarize && !isMatcherIn(packet.To, finalizer)
		}
		return false
	})
	first := c.gateways[0].placeOrder()
	c.waitUntil("a finalize vote", func() bool { return len(voters[consensus.Finalize]) > 0 })
	second := c.gateways[1].placeOrder()
	c.waitUntil("a nullification", func() bool { return len(voters[consensus.Nullify]) >= c.network.Quorum() })
	require.Empty(t, shareCounts)
	require.True(t, c.waitUntilSettled(first) && c.waitUntilSettled(second))
	require.Equal(t, map[int]bool{finalizer: true}, voters[consensus.Finalize])
	require.Equal(t, map[uint64]int{first.verdict.Batch: 2}, shareCounts, "the notarized cut had one envelope")
}

func TestAlteredCopyGetsNoShareAndTheOriginalIsApplied(t *testing.T) {
	t.Parallel()
	c := newEscrowCluster(t, 7)
	gateway, shareCounts := c.gateways[0], c.countShares()
	for _, alter := range []func(*protocol.Envelope){
		func(envelope *protocol.Envelope) { envelope.Signature[0]++ },
		func(envelope *protocol.Envelope) { envelope.Ciphertext = make([]byte, envelope.CiphertextBytes()) },
		func(envelope *protocol.Envelope) { envelope.Epoch++ },
		func(envelope *protocol.Envelope) {
			envelope.SlotBytes = protocol.MaxBodyBytesPerSlot
			envelope.Ciphertext = slices.Concat(envelope.Ciphertext, make([]byte, envelope.CiphertextBytes()-len(envelope.Ciphertext)))
		},
	} {
		original, reveal := gateway.sealOrder()
		altered := original
		alter(&altered)
		rejected := gateway.commitEnvelope(altered, reveal)
		require.False(t, c.waitUntilSettled(rejected))
		require.Equal(t, protocol.VerdictBadSignature, rejected.verdict.Code)
		require.Zero(t, shareCounts[rejected.verdict.Batch])
		gateway.commitEnvelope(altered, reveal)
		require.True(t, c.waitUntilSettled(gateway.commitEnvelope(original, reveal)))
	}
}

func TestCopiedCiphertextDoesNotOpenForAnotherTrader(t *testing.T) {
	t.Parallel()
	c := newEscrowCluster(t, 7)
	envelope, reveal := c.gateways[0].sealOrder()
	originalKey := c.gateways[0].subkeys.DeriveEnvelopeKey(envelope.Commitment)
	envelope.Trader = 2
	copied := c.gateways[1].commitEnvelope(c.gateways[1].signEnvelope(envelope), reveal)
	require.False(t, c.waitUntilSettled(copied))
	require.Equal(t, protocol.OutcomeMalformed, c.outcomes[envelope.Nonce])
	require.NotEqual(t, originalKey[:], c.readLoggedKeys(0, copied.verdict.Batch).Keys)
}

func TestOnlyFirstAdmissionsGetShares(t *testing.T) {
	t.Parallel()
	c := newEscrowCluster(t, 7)
	gateway, shareCounts := c.gateways[0], c.countShares()
	first := gateway.placeOrder()
	expected := map[*testOrder]protocol.VerdictCode{
		first: protocol.VerdictAdmitted, gateway.commitEnvelope(first.envelope, first.reveal): protocol.VerdictAdmitted,
	}
	addOrder := func(code protocol.VerdictCode, keyIndex int, alter func(*protocol.Envelope)) {
		envelope, reveal := gateway.sealOrder()
		alter(&envelope)
		envelope.Sign(c.network, protocoltest.DeriveKey("trader", keyIndex))
		expected[gateway.commitEnvelope(envelope, reveal)] = code
	}
	addOrder(protocol.VerdictAdmitted, 1, func(*protocol.Envelope) {})
	addOrder(protocol.VerdictAdmitted, 1, func(*protocol.Envelope) {}) // The key's envelope beyond the quota.
	addOrder(protocol.VerdictOverQuota, 1, func(*protocol.Envelope) {})
	addOrder(protocol.VerdictUnknownKey, 2, func(*protocol.Envelope) {})
	addOrder(protocol.VerdictExpired, 1, func(envelope *protocol.Envelope) { envelope.ExpiryBatch = c.settledBatch })
	addOrder(protocol.VerdictWrongEpoch, 1, func(envelope *protocol.Envelope) { envelope.Epoch++ })
	require.True(t, c.waitUntilSettled(first))

	addOrder(protocol.VerdictNonceReused, 1, func(envelope *protocol.Envelope) { envelope.Nonce = first.envelope.Nonce })
	retry := gateway.commitEnvelope(first.envelope, first.reveal)
	c.settleBatches(1)
	for order, code := range expected {
		require.Equal(t, code, order.verdict.Code)
	}
	require.Equal(t, first.verdict, retry.verdict)
	require.Equal(t, map[uint64]int{first.verdict.Batch: 3}, shareCounts)
}

func TestEnvelopeThatMissedTheCutGetsNoShareUntilItsOwn(t *testing.T) {
	t.Parallel()
	c := newEscrowCluster(t, 7)
	shareCounts, early := c.countShares(), c.gateways[0].placeOrder()
	c.waitUntil("a proposal", func() bool { return c.matchers[0].orderer.Proposal() != nil })
	late := c.gateways[0].placeOrder()
	require.True(t, c.waitUntilSettled(early))
	require.Equal(t, map[uint64]int{early.verdict.Batch: 1}, shareCounts)
	require.True(t, c.waitUntilSettled(late))
}

func TestExpiringEnvelopeHeldByThreeMatchersIsAppliedOrNeverOpened(t *testing.T) {
	t.Parallel()
	for _, omitted := range [][]int{{5, 6}, {0, 1}} {
		c := newEscrowCluster(t, 7)
		gateway, shareCounts, lastBatch := c.gateways[0], c.countShares(), c.settledBatch+1
		c.alsoDropPackets(func(packet *nodetest.Packet) bool {
			isChunkLost := packet.From.Role == node.RoleGateway && !isMatcherIn(packet.To, 0, 1, 2)
			return c.settledBatch < lastBatch && (isChunkLost || (packet.Kind == peers.KindReport && isMatcherIn(packet.From, omitted...)))
		})
		envelope, reveal := gateway.sealOrder()
		envelope.ExpiryBatch = lastBatch
		order := gateway.commitEnvelope(gateway.signEnvelope(envelope), reveal)
		if isApplied := c.waitUntilSettled(order); omitted[0] == 0 {
			require.Equal(t, protocol.VerdictExpired, order.verdict.Code)
			require.Empty(t, shareCounts)
		} else {
			require.True(t, isApplied)
		}
	}
}

func TestSharesWaitForTheLastCloseAtAModeSwitch(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	gateway, shareCounts := c.gateways[0], c.countShares()
	protocoltest.Amend(c.network, c.settledBatch+3, protocol.SetParameters("reveal_mode", "escrow"))
	isCloseDelayed := true
	c.alsoDropPackets(func(packet *nodetest.Packet) bool {
		report, err := sequencer.DecodeReport(c.network, packet.Payload)
		return isCloseDelayed && packet.Kind == peers.KindReport && err == nil && report.Phase == sequencer.PhaseClose && c.network.RevealModeAt(report.Batch) == protocol.RevealEscrow
	})
	gateway.fetchSubkeys(1)
	escrowed, unescrowed := gateway.placeOrder(), c.gateways[1].placeOrder()
	c.waitUntilAcknowledged(escrowed)
	c.RunFor(time.Second)
	require.Equal(t, protocol.VerdictWrongEpoch, unescrowed.verdict.Code)
	require.Empty(t, shareCounts)
	isCloseDelayed = false
	require.True(t, c.waitUntilSettled(escrowed))

	protocoltest.Amend(c.network, c.settledBatch+8, protocol.SetParameters("reveal_mode", "trader"))
	c.settleBatches(8)
	escrowed = gateway.placeOrder()
	require.True(t, c.waitUntilSettled(c.gateways[1].commitEnvelope(unescrowed.envelope, unescrowed.reveal)))
	require.Equal(t, protocol.VerdictWrongEpoch, escrowed.verdict.Code)
}

func TestOneBatchOpensTwoEpochsAndARetryKeepsItsVerdict(t *testing.T) {
	t.Parallel()
	c := newEscrowCluster(t, 7)
	original := c.gateways[0].placeOrder()
	protocoltest.Amend(c.network, c.settledBatch+3, protocol.Change{Kind: protocol.ChangeEscrowEpoch})
	c.gateways[0].fetchSubkeys(2)
	shareCounts := c.countShares()
	retry, current, previous := c.gateways[0].commitEnvelope(original.envelope, original.reveal), c.gateways[0].placeOrder(), c.gateways[1].placeOrder()
	require.True(t, c.waitUntilSettled(current) && c.waitUntilSettled(previous))
	require.Equal(t, original.verdict, retry.verdict)
	require.Equal(t, map[uint64]int{current.verdict.Batch: 2}, shareCounts)
}
