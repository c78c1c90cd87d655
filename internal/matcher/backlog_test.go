package matcher

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/matcher/chunks"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/node/nodetest"
)

// measureVerifiedShares submits chunks whose verification is shared, and then calls finish.
// It returns the part of their signatures that each matcher has verified itself.
func (c *testCluster) measureVerifiedShares(finish func()) (shares []float64) {
	const chunkCount, chunkSpacing = 100, 30 * time.Millisecond
	for index := range c.matchers {
		shares = append(shares, -float64(c.getCounter(index, "verified_signatures")))
	}
	c.gateways[0].copyCount = chunks.MinSharedEnvelopes
	for range chunkCount {
		c.gateways[0].placeOrder()
		c.RunFor(chunkSpacing)
	}
	finish()
	for index := range c.matchers {
		shares[index] = (shares[index] + float64(c.getCounter(index, "verified_signatures"))) / (chunkCount * chunks.MinSharedEnvelopes)
	}
	c.t.Log(shares)
	return shares
}

func sumShares(shares []float64) (sum float64) {
	for _, share := range shares {
		sum += share
	}
	return sum
}

func TestMatchersWithABacklogVerifyNothingUntilTheyHaveCaughtUp(t *testing.T) {
	t.Parallel()
	c := newEscrowCluster(t, 7)
	c.dropPackets(func(packet *nodetest.Packet) bool { return isKeyMaterialFor(packet, 5, 6) })
	c.requireTrading()
	c.settleBatches(backlogBatches + 1)
	shares := c.measureVerifiedShares(func() {
		require.True(t, c.matchers[5].pipeline.IsCatchingUp())
		c.Intercept = nil
		c.waitUntil("the end of the backlog", func() bool {
			return min(c.matchers[5].pipeline.ClearedBatch(), c.matchers[6].pipeline.ClearedBatch()) >= c.settledBatch
		})
	})
	require.Equal(t, []float64{0, 0}, shares[5:])
	require.InDelta(t, 3, sumShares(shares), 0.001)

	c.RunFor(3 * time.Second)
	shares = c.measureVerifiedShares(func() { c.settleBatches(1) })
	require.Positive(t, min(shares[5], shares[6]))
	require.InDelta(t, 3, sumShares(shares), 0.001)
}

// isKeyMaterialFor reports whether packet has the shares or keys without which one of the matchers clears nothing.
func isKeyMaterialFor(packet *nodetest.Packet, indexes ...int) bool {
	return isMatcherIn(packet.To, indexes...) && (packet.Kind == peers.KindShares || packet.Kind == peers.KindEnvelopeKeys)
}

func TestMatcherThatCatchesUpIsReadyOnlyOnceItHasClearedEverySettledBatch(t *testing.T) {
	t.Parallel()
	c := newEscrowCluster(t, 7)
	c.dropPackets(func(packet *nodetest.Packet) bool { return isKeyMaterialFor(packet, 6) })
	for !c.matchers[6].pipeline.IsCatchingUp() {
		c.requireTrading()
	}
	settledBatch := c.matchers[6].feed.Watermark()
	c.Intercept = nil
	c.waitUntil("a ready matcher", func() bool { return c.matchers[6].Status().Ready })
	require.GreaterOrEqual(t, c.matchers[6].pipeline.ClearedBatch(), settledBatch)
}

func TestSilentMatchersAreAssignedNoSignatures(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.dropPackets(func(packet *nodetest.Packet) bool { return isMatcherIn(packet.From, 2, 5) })
	c.settleBatches(4)
	shares := c.measureVerifiedShares(func() { c.settleBatches(1) })
	require.InDelta(t, 3, sumShares(shares)-shares[2]-shares[5], 0.001)
}

func TestBacklogsOfThreeMatchersExemptNobody(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	group := c.matchers[0].peers
	group.RecordBacklog(1)
	group.RecordBacklog(2)
	require.EqualValues(t, 0b1111001, group.SelectAvailable(c.network.Quorum()))
	group.RecordBacklog(3)
	require.EqualValues(t, 0b1111111, group.SelectAvailable(c.network.Quorum()))
}

func TestNobodyKeepsWaitingForAMatcherWhoseChecksAreWrong(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	isDelayed := false
	c.dropPackets(func(packet *nodetest.Packet) bool {
		if packet.Kind != peers.KindSignatureCheck || !isMatcherIn(packet.From, 0) {
			return false
		}
		check, err := chunks.DecodeSignatureCheck(packet.Payload)
		require.NoError(t, err)
		packet.Payload = chunks.SignatureCheck{Chunk: check.Chunk, InvalidIndexes: []uint16{1}}.Encode()
		if isDelayed {
			packet.Delay = c.network.Parameters.ViewTimeout() / 3
		}
		return false
	})
	c.measureVerifiedShares(func() {})
	isDelayed = true
	c.measureVerifiedShares(func() { c.settleBatches(1) })
	for index := range c.matchers {
		require.Zero(t, c.getCounter(index, "overdue_signature_checks"), "matcher %d", index)
	}
}
