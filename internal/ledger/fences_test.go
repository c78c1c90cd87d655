package ledger

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// canMissBatchOfRevokedHosts lets the added hosts take over from revoked ones, which like the reader are cut off from
// them. Only the matchers below notifierCount reach the revoked hosts with their notices. It then offers those hosts another batch, and reports
// whether that has settled and the added hosts alone end a survey without it.
func canMissBatchOfRevokedHosts(t *testing.T, notifierCount int) bool {
	h := newMovingHarness(t, 3, 4, 5)
	protocoltest.Amend(h.Network, 6, h.Network.NewPlacementChange(nil, nil, []int{0, 1, 2}))
	h.settleBatches(1, recoveryTimeout)
	h.Intercept = func(packet *nodetest.Packet) bool {
		if packet.From.Role == node.RoleMatcher && packet.Kind == ledgerrpc.KindFetch {
			return packet.From.Index < notifierCount
		}
		return packet.From.Role == node.RoleMatcher || packet.To.Role == node.RoleMatcher || isAddedHost(packet.From) == isAddedHost(packet.To)
	}
	h.publishBatches(20)
	h.RunFor(recoveryTimeout)
	require.Empty(t, h.nodes[3].replicas.listJoiningShards())
	h.stopLedgers(3, 4, 5)
	h.publishBatches(1)
	h.RunFor(recoveryTimeout)

	h.stopMatchers()
	h.stopLedgers(0, 1, 2)
	settledBatch := h.reader.Watermark()
	h.RunFor(batchInterval)
	h.Intercept = nil
	h.restartLedgers(3, 4, 5)
	survey := h.startSurvey()
	require.True(t, h.RunUntil(recoveryTimeout, survey.IsComplete))
	return survey.CertifiedBatch() < settledBatch
}

func TestRevokedHostsThatAreCutOffFenceOnTheMatchersNotices(t *testing.T) {
	require.False(t, canMissBatchOfRevokedHosts(t, 3))
}

func TestRevokedHostsSettleNothingBeforeTheNoticesArrive(t *testing.T) {
	isForked := canMissBatchOfRevokedHosts(t, 0)
	knownissue.ExpectFailure(t, 790, func(t testing.TB) { require.False(t, isForked) })
}

func TestFaultyMatchersCannotMakeAHostFence(t *testing.T) {
	h := newMovingHarness(t, 3, 4, 5)
	h.stopLedgers(3, 4, 5)
	notice := &ledgerrpc.TakeoverNotice{PlacementIndex: 1, Shards: []int{0, 1, 2, 3, 1000}}
	for matcher := range h.Network.MaxFaulty() {
		h.SendMessage(node.Matcher(matcher), node.Ledger(0), ledgerrpc.Fetch{Notice: notice}.Message())
	}
	h.settleBatches(10, recoveryTimeout)
	require.Nil(t, h.nodes[0].replicas.fences.indexes)
}

func TestOldHostsDoNotFenceWhileTheMatchersCannotReachTheNewOnes(t *testing.T) {
	h := newMovingHarness(t, 3, 4, 5)
	h.Intercept = func(packet *nodetest.Packet) bool {
		ends := []node.ID{packet.From, packet.To}
		return !slices.ContainsFunc(ends, isAddedHost) || !slices.ContainsFunc(ends, func(id node.ID) bool { return id.Role == node.RoleMatcher })
	}
	h.settleBatches(20, recoveryTimeout)
	h.RunFor(recoveryTimeout)
	h.settleBatches(1, recoveryTimeout)
	h.RunFor(5 * batchInterval)
	require.EqualValues(t, len(h.Entries), h.feeds[0].Watermark())
}

func TestRecoveryDiscardsTheFenceOfALostMove(t *testing.T) {
	h := newMovingHarness(t, 2, 3, 4)
	h.settleBatches(10, recoveryTimeout)
	loadFences := func(isMoveLost bool) []int {
		network := protocoltest.NewNetwork(h.Genesis)
		if !isMoveLost {
			network = h.Network.Clone()
		}
		protocoltest.Amend(network, 1000, protocol.Recovery{LastBatch: 3, TimeMS: 1}.Change())
		store := fenceStore{network: network, root: h.disks[2].Root()}
		store.loadFile()
		return store.indexes
	}
	require.Equal(t, slices.Repeat([]int{1}, h.Network.Parameters.ShardCount), loadFences(false))
	require.Equal(t, make([]int, h.Network.Parameters.ShardCount), loadFences(true))
}
