package matcher

import (
	"encoding/binary"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/consensus"
	crypto "kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/matcher/opening/escrow"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// shareTraffic is what the matchers have sent in order to open batches.
type shareTraffic struct {
	plainCount, requestCount int
	// encrypted holds a part of each block's vectors, and maskSenders the matchers that have sent masks of each block.
	encrypted   map[protocol.Hash]escrow.VectorPart
	maskSenders map[protocol.Hash]map[int]bool
	// seeds holds the last one on each link.
	seeds map[[2]int]crypto.MaskSeed
}

func (c *testCluster) recordShareTraffic() *shareTraffic {
	traffic := &shareTraffic{encrypted: map[protocol.Hash]escrow.VectorPart{}, maskSenders: map[protocol.Hash]map[int]bool{}, seeds: map[[2]int]crypto.MaskSeed{}}
	c.Intercept = func(packet *nodetest.Packet) bool {
		switch packet.Kind {
		case peers.KindVectorRequest:
			traffic.requestCount++
		case peers.KindShares:
			part, err := escrow.DecodeVectorPart(packet.Payload)
			require.NoError(c.t, err)
			if part.Key == nil {
				traffic.plainCount++
			} else {
				traffic.encrypted[part.Block] = part
			}
		case peers.KindMasks:
			masks, err := escrow.DecodeMasks(packet.Payload)
			require.NoError(c.t, err)
			if traffic.maskSenders[masks.Block] == nil {
				traffic.maskSenders[masks.Block] = map[int]bool{}
			}
			traffic.maskSenders[masks.Block][packet.From.Index] = true
			traffic.seeds[[2]int{packet.From.Index, packet.To.Index}] = masks.Seed
		}
		return true
	}
	return traffic
}

// newSeededCluster returns a cluster whose matchers have exchanged their seeds, and the traffic from then on.
func newSeededCluster(t *testing.T) (*testCluster, *shareTraffic) {
	c := newEscrowCluster(t, 7)
	c.requireTrading()
	return c, c.recordShareTraffic()
}

// dropConsensusMessages adds the loss of the votes and certificates that isLost selects.
func (c *testCluster) dropConsensusMessages(isLost func(kind consensus.VoteKind, view uint64, packet *nodetest.Packet) bool) {
	c.alsoDropPackets(func(packet *nodetest.Packet) bool {
		if packet.Kind != peers.KindConsensus {
			return false
		}
		message, err := consensus.DecodeMessage(c.network.ID, packet.Payload)
		require.NoError(c.t, err)
		switch message := message.(type) {
		case *consensus.Vote:
			return isLost(message.Kind, message.Subject.View, packet)
		case *consensus.Certificate:
			return isLost(message.Kind, message.Subject.View, packet)
		}
		return false
	})
}

func TestBatchOpensWithoutAMessageThatFollowsItsFinalization(t *testing.T) {
	t.Parallel()
	c, traffic := newSeededCluster(t)
	batch := c.matchers[0].orderer.Finalized().CutBatch + 1
	c.alsoDropPackets(func(packet *nodetest.Packet) bool {
		isBetweenMatchers := packet.From.Role == node.RoleMatcher && packet.To.Role == node.RoleMatcher
		return isBetweenMatchers && c.matchers[packet.From.Index].orderer.Finalized().CutBatch >= batch
	})
	c.gateways[0].placeOrder()
	c.waitUntil("the result", func() bool { return c.matchers[0].pipeline.ClearedBatch() == batch })
	require.Len(t, c.readLoggedKeys(0, batch).Keys, crypto.KeyBytes)
	require.Len(t, traffic.encrypted, 1)
	require.Zero(t, traffic.plainCount+traffic.requestCount)
}

// The simulator's monitor checks when masks leave, and cannot see whether the shares need them.
func TestEarlySharesAreReadableOnlyWithTheKeyThatTheMasksUnwrap(t *testing.T) {
	t.Parallel()
	c, _ := newSeededCluster(t)
	parts, masks := map[int]escrow.VectorPart{}, map[protocol.Hash]map[int]escrow.Masks{}
	c.Intercept = func(packet *nodetest.Packet) bool {
		switch packet.Kind {
		case peers.KindShares:
			part, err := escrow.DecodeVectorPart(packet.Payload)
			require.NoError(t, err)
			parts[packet.From.Index] = part
		case peers.KindMasks:
			sent, err := escrow.DecodeMasks(packet.Payload)
			require.NoError(t, err)
			if masks[sent.Block] == nil {
				masks[sent.Block] = map[int]escrow.Masks{}
			}
			masks[sent.Block][packet.From.Index] = sent
		}
		return true
	}
	order := c.gateways[0].placeOrder()
	require.True(t, c.waitUntilSettled(order))

	owners := []int{0, 1, 2}
	var unwrappedKeys []crypto.Key
	for _, owner := range owners {
		ownerMasks := make([]*crypto.Key, len(c.matchers))
		for sender, sent := range masks[parts[owner].Block] {
			ownerMasks[sender] = &sent.ByMatcher[owner]
		}
		key, isUnwrapped := parts[owner].Key.Unwrap(ownerMasks, c.network.Quorum())
		require.True(t, isUnwrapped, "matcher %d", owner)
		require.NotContains(t, unwrappedKeys, key, "matcher %d", owner)
		unwrappedKeys = append(unwrappedKeys, key)
	}
	combineShares := func(keys []crypto.Key) []byte {
		var vectors []crypto.Vector
		for index, owner := range owners {
			vectors = append(vectors, parts[owner].ApplyKey(keys[index], peers.KindShares))
		}
		envelopeKey := make([]byte, crypto.KeyBytes)
		crypto.NewKeyInterpolation(owners).Evaluate(vectors, envelopeKey)
		return envelopeKey
	}
	expected := c.readLoggedKeys(0, order.verdict.Batch).Keys
	require.Equal(t, expected, combineShares(unwrappedKeys))
	for index := range owners {
		keys := slices.Clone(unwrappedKeys)
		keys[index][0] ^= 1
		require.NotEqual(t, expected, combineShares(keys), "matcher %d", owners[index])
	}
}

// Only two matchers learn of the notarization, so two faulty ones could add their masks and still lack one.
func TestAbandonedBlockGetsOnlyTheMasksOfItsFinalizeVotes(t *testing.T) {
	t.Parallel()
	c, traffic := newSeededCluster(t)
	abandonedView := c.matchers[0].collectDetails().View
	c.dropConsensusMessages(func(kind consensus.VoteKind, view uint64, packet *nodetest.Packet) bool {
		return kind == consensus.Notarize && view == abandonedView && !isMatcherIn(packet.To, 2, 3)
	})
	first := c.gateways[0].placeOrder()
	c.waitUntil("two finalize votes", func() bool { return len(traffic.maskSenders) > 0 })
	abandoned := slices.Collect(maps.Keys(traffic.maskSenders))[0]
	request := append(binary.BigEndian.AppendUint64([]byte{1}, traffic.encrypted[abandoned].Batch), 1, 1)
	c.matchers[0].peers.Broadcast(peers.KindVectorRequest, request)
	c.RunFor(10 * nodetest.MessageDelay)
	require.Zero(t, traffic.plainCount)

	second := c.gateways[1].placeOrder()
	require.True(t, c.waitUntilSettled(first) && c.waitUntilSettled(second))
	require.Equal(t, first.verdict.Batch, second.verdict.Batch, "the abandoned cut had one envelope")
	require.Equal(t, map[int]bool{2: true, 3: true}, traffic.maskSenders[abandoned])
	require.Equal(t, len(c.matchers)-1, traffic.requestCount)
}

// Matchers 2 to 4 miss the first proposal, so they encrypt for the second, while the others have used the first.
func TestCutThatIsProposedAgainOpensWithoutARequest(t *testing.T) {
	t.Parallel()
	c, traffic := newSeededCluster(t)
	details := c.matchers[0].collectDetails()
	require.NotContains(t, []int{2, 3, 4}, details.Leader)
	c.alsoDropPackets(func(packet *nodetest.Packet) bool {
		message, _ := consensus.DecodeMessage(c.network.ID, packet.Payload)
		block, isBlock := message.(*consensus.Block)
		return packet.Kind == peers.KindConsensus && isBlock && block.View == details.View && isMatcherIn(packet.To, 2, 3, 4)
	})
	c.requireTrading()
	require.Len(t, traffic.encrypted, 2)
	require.Len(t, traffic.maskSenders, 1)
	parts := slices.Collect(maps.Values(traffic.encrypted))
	require.Equal(t, parts[0].Cut, parts[1].Cut)
	require.Equal(t, 4*(len(c.matchers)-1), traffic.plainCount)
	require.Zero(t, traffic.requestCount)
}

func TestBlockThatOnlyADescendantFinalizesOpensWithoutARequest(t *testing.T) {
	t.Parallel()
	c, traffic := newSeededCluster(t)
	delayedView := c.matchers[0].collectDetails().View
	releasedAt := c.Now() + time.Second
	// Every matcher votes to nullify the view, and then sees it notarized.
	c.dropConsensusMessages(func(kind consensus.VoteKind, view uint64, packet *nodetest.Packet) bool {
		require.False(t, kind == consensus.Finalize && view == delayedView)
		if kind == consensus.Notarize && view == delayedView {
			packet.Delay = max(packet.Delay, releasedAt-c.Now())
		}
		return kind == consensus.Nullify && view == delayedView
	})
	c.alsoDropPackets(func(packet *nodetest.Packet) bool { return packet.Kind == peers.KindVectorRequest })
	require.True(t, c.waitUntilSettled(c.gateways[0].placeOrder()))
	require.Len(t, traffic.encrypted, 1)
	require.Zero(t, traffic.plainCount)
}

func TestTwoMatchersWithWrongOrMissingMasksCauseNoRequest(t *testing.T) {
	t.Parallel()
	for name, forge := range map[string]func(masks *escrow.Masks){
		"wrong masks":  func(masks *escrow.Masks) { clear(masks.ByMatcher) },
		"wrong seed":   func(masks *escrow.Masks) { masks.Seed[0]++ },
		"wrong block":  func(masks *escrow.Masks) { masks.Block[0]++ },
		"wrong length": func(masks *escrow.Masks) { masks.ByMatcher = nil },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, traffic := newSeededCluster(t)
			c.alsoDropPackets(func(packet *nodetest.Packet) bool {
				if packet.Kind == peers.KindMasks && isMatcherIn(packet.From, 0, 1) {
					masks, err := escrow.DecodeMasks(packet.Payload)
					require.NoError(t, err)
					forge(&masks)
					packet.Payload = masks.Encode()
				}
				return false
			})
			for range 3 {
				require.True(t, c.waitUntilSettled(c.gateways[0].placeOrder()))
			}
			require.Len(t, traffic.encrypted, 3)
			require.Zero(t, traffic.plainCount+traffic.requestCount)
		})
	}
}

func TestLostMasksAreReplacedByRequestedVectors(t *testing.T) {
	t.Parallel()
	c, traffic := newSeededCluster(t)
	c.alsoDropPackets(func(packet *nodetest.Packet) bool { return packet.Kind == peers.KindMasks })
	c.requireTrading()
	require.Positive(t, traffic.plainCount)
}

// A replaced key's process, which may be stolen, knows the seeds that it was sent.
func TestEachLinkHasItsOwnSeedsUntilItChanges(t *testing.T) {
	t.Parallel()
	c, traffic := newSeededCluster(t)
	c.requireTrading()
	previous := maps.Clone(traffic.seeds)
	distinct := map[crypto.MaskSeed]bool{}
	for _, seed := range previous {
		distinct[seed] = true
	}
	require.Len(t, distinct, len(c.matchers)*(len(c.matchers)-1))

	c.restartMatchers(3)
	c.settleBatches(5)
	c.requireTrading()
	for link, seed := range traffic.seeds {
		require.Equal(t, slices.Contains(link[:], 3), seed != previous[link], "link %v", link)
	}
}

func TestNoEncryptedVectorPrecedesTheLastCloseAtAModeSwitch(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	gateway, traffic := c.gateways[0], c.recordShareTraffic()
	protocoltest.Amend(c.network, c.settledBatch+3, protocol.SetParameters("reveal_mode", "escrow"))
	c.alsoDropPackets(func(packet *nodetest.Packet) bool {
		report, err := sequencer.DecodeReport(c.network, packet.Payload)
		return packet.Kind == peers.KindReport && err == nil && report.Phase == sequencer.PhaseClose && c.network.RevealModeAt(report.Batch) == protocol.RevealEscrow
	})
	gateway.fetchSubkeys(1)
	for range 2 {
		c.waitUntilAcknowledged(gateway.placeOrder())
	}
	require.NotEmpty(t, traffic.seeds)
	require.Empty(t, traffic.encrypted)
	require.Zero(t, traffic.plainCount)
}
