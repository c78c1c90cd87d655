package gateway_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/gatewaytest"
	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// measureForwardedBytes returns what a matcher receives of 7 MB of reveals that open nothing, for one batch.
func measureForwardedBytes(t *testing.T, cluster *gatewaytest.Cluster) (byteCount int) {
	client := connectClient(t, cluster, 0, 1)
	cluster.Intercept = func(packet *nodetest.Packet) bool {
		if packet.Kind == node.KindChunk && packet.From == node.Gateway(0) && packet.To == node.Matcher(0) {
			byteCount += len(packet.Payload)
		}
		return true
	}
	batch := client.callGateway(&kiwarav1.GetProgress{}).GetProgress().CutBatch + 2
	for range 8 {
		client.sendRequest(&kiwarav1.Reveal{Batch: batch, Reveals: newFloodReveals(1)})
	}
	cluster.RunFor(time.Second)
	return byteCount
}

func TestRevealsForAnEscrowBatchAreDropped(t *testing.T) {
	require.Zero(t, measureForwardedBytes(t, startEscrowCluster(t)))
}

func TestNoRevealOfATraderWithoutAnEnvelopeIsForwarded(t *testing.T) {
	require.Zero(t, measureForwardedBytes(t, gatewaytest.StartCluster(t, func(*protocol.Parameters) {})))
}

func TestQuotaThatWasRaisedAfterAStandbysLoginDropsNoReveal(t *testing.T) {
	cluster := gatewaytest.StartCluster(t, func(parameters *protocol.Parameters) { parameters.TraderQuotaSlots = 16 })
	standby, carrier := connectClient(t, cluster, 1, 1), connectClient(t, cluster, 0, 0)
	carrier.settleOperations(0, protocol.Operation{Kind: protocol.OperationSetLimit, Trader: 1, Limit: protocol.Limit{Kind: protocol.LimitQuotaSlots, Value: 8192}})
	cluster.RunFor(3 * time.Second)
	carrier = connectClient(t, cluster, 0, 1)
	sealed := carrier.submitEnvelope(carrier.sealOperations(1, slices.Repeat([]protocol.Operation{newOrder(1, 1, protocol.SideBuy)}, 1024)...))
	standby.revealEnvelope(sealed, carrier.waitForVerdict(sealed).Batch)
	require.Equal(t, kiwarav1.OutcomeStatus_OUTCOME_STATUS_APPLIED, carrier.waitForOutcome(sealed).Status)
}

func TestRestartedGatewayForwardsTheRevealsOfItsPreviousProcess(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	carrier, observer := connectClient(t, cluster, 0, 1), connectClient(t, cluster, 1, 1)
	sealed := carrier.submitEnvelope(carrier.sealBuy(1))
	batch := carrier.waitForVerdict(sealed).Batch
	cluster.StartGateway(0)
	connectClient(t, cluster, 0, 1).revealEnvelope(sealed, batch)
	observer.requireApplied(sealed)
}

func TestLostAdmissionsRequestIsRepeatedOnReconnection(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	carrier, standby := connectClient(t, cluster, 0, 1), connectClient(t, cluster, 1, 1)
	sealed := carrier.submitEnvelope(carrier.sealBuy(1))
	batch := carrier.waitForVerdict(sealed).Batch
	cluster.Intercept = func(packet *nodetest.Packet) bool { return packet.Kind != node.KindAdmissionsRequest }
	standby.revealEnvelope(sealed, batch)
	cluster.RunFor(10 * nodetest.MessageDelay)
	cluster.Intercept = nil
	for matcher := range cluster.Network.Matchers {
		cluster.Gateways[1].HandleConnection(node.Matcher(matcher), true)
	}
	carrier.requireApplied(sealed)
}

func TestOtherTradersCannotDisplaceALargeReveal(t *testing.T) {
	cluster := gatewaytest.StartCluster(t, func(parameters *protocol.Parameters) { parameters.GatewayRevealBytes = protocol.MaxChunkBytes })
	// Two matchers deny every admission, and the others answer only after the gateway has had those replies.
	cluster.Intercept = func(packet *nodetest.Packet) bool {
		if packet.Kind == node.KindAdmissions && packet.From.Index < 2 {
			packet.Payload = protocol.Admissions{Batch: binary.BigEndian.Uint64(packet.Payload)}.Encode()
		} else if packet.Kind == node.KindAdmissions {
			packet.Delay = 10 * time.Millisecond
		}
		return true
	}
	carrier, standby, flooder := connectClient(t, cluster, 0, 1), connectClient(t, cluster, 1, 1), connectClient(t, cluster, 1, 2, 3, 4)
	order := newOrder(1, 1<<62, protocol.SideBuy)
	order.Order.Price, order.Order.Quantity = 1<<30, 1<<30
	sealed := carrier.sealOperations(1, slices.Repeat([]protocol.Operation{order}, 1024)...)
	cutBatch := flooder.callGateway(&kiwarav1.GetProgress{}).GetProgress().CutBatch
	for offset := range uint64(3) {
		for trader := range protocol.TraderID(3) {
			flooder.sendRequest(&kiwarav1.Reveal{Batch: cutBatch + 1 + offset, Reveals: newFloodReveals(2 + trader)})
		}
	}
	batch := carrier.waitForVerdict(carrier.submitEnvelope(sealed)).Batch
	require.LessOrEqual(t, batch, cutBatch+3)
	standby.revealEnvelope(sealed, batch)
	require.Equal(t, kiwarav1.OutcomeStatus_OUTCOME_STATUS_APPLIED, carrier.waitForOutcome(sealed).Status)
}

// sealLargestBody returns an envelope whose body is malformed, because no valid one has the largest size.
func (c *testClient) sealLargestBody(trader protocol.TraderID) *sealedEnvelope {
	sealed := c.sealBuy(trader)
	sealed.reveal.Body = make([]byte, 1024*protocol.MaxBodyBytesPerSlot)
	sealed.SizeClass, sealed.Commitment = protocol.SizeClassFor(1024), sealed.reveal.Commitment(c.cluster.Network)
	sealed.id = sealed.Sign(c.cluster.Network, gatewaytest.DeriveTraderKey(trader))
	return sealed
}

// revealDuringFlood commits large envelopes through gateway 0, and reveals them through gateway 1 just before other traders overflow
// its pool of held reveals. It passes each RevealRetry to handleRetry, and returns the number of envelopes that end unrevealed.
func revealDuringFlood(t *testing.T, handleRetry func(standby *testClient, envelopes []*sealedEnvelope, batch uint64)) (lostCount int) {
	cluster := gatewaytest.StartCluster(t, func(parameters *protocol.Parameters) { parameters.GatewayRevealBytes = protocol.MaxChunkBytes })
	floodTraders := []uint32{0, 2, 3, 4, 5, 6, 7}
	carrier, standby, flooder := connectClient(t, cluster, 0, 1), connectClient(t, cluster, 1, 1), connectClient(t, cluster, 1, floodTraders...)
	var envelopes []*sealedEnvelope
	var encoded []byte
	for range 3 {
		sealed := carrier.sealLargestBody(1)
		envelopes, encoded = append(envelopes, sealed), sealed.Append(encoded)
	}
	carrier.sendRequest(&kiwarav1.Submit{Envelopes: encoded})
	batch := carrier.waitForVerdict(envelopes[0]).Batch
	for _, sealed := range envelopes {
		require.Equal(t, protocol.Verdict{Code: protocol.VerdictAdmitted, Batch: batch}, carrier.waitForVerdict(sealed))
		standby.revealEnvelope(sealed, batch)
	}
	for _, trader := range floodTraders {
		flooder.sendRequest(&kiwarav1.Reveal{Batch: batch, Reveals: newFloodReveals(protocol.TraderID(trader))})
	}
	cluster.RunFor(10 * nodetest.MessageDelay)
	for _, message := range standby.replies[0] {
		if retry := message.GetRevealRetry(); retry != nil {
			handleRetry(standby, envelopes, retry.Batch)
		}
	}
	for _, sealed := range envelopes {
		if carrier.waitForOutcome(sealed).Status == kiwarav1.OutcomeStatus_OUTCOME_STATUS_UNREVEALED {
			lostCount++
		}
	}
	return lostCount
}

func TestEvictedRevealsAreRequestedAgain(t *testing.T) {
	retryCount := 0
	require.Zero(t, revealDuringFlood(t, func(standby *testClient, envelopes []*sealedEnvelope, batch uint64) {
		retryCount++
		// Copies of a forwarded reveal must leave the trader's allowance to the evicted ones.
		for _, sealed := range slices.Concat(slices.Repeat(envelopes[:1], 2), envelopes) {
			standby.revealEnvelope(sealed, batch)
		}
	}))
	require.Equal(t, 1, retryCount)
}

// Clients of release 0.4.0 ignore a RevealRetry.
func TestFloodEvictsNoRevealOfAClientThatDoesNotRetry(t *testing.T) {
	lostCount := revealDuringFlood(t, func(*testClient, []*sealedEnvelope, uint64) {})
	knownissue.ExpectFailure(t, 403, func(t testing.TB) { require.Zero(t, lostCount) })
}

// revealBesideOwnEnvelopes returns the status of a large envelope of gateway 0 that is revealed through gateway 1. In that batch other traders
// have flooded gateway 1 with reveals, and filled most of its credit with envelopes whose verdict is code.
func revealBesideOwnEnvelopes(t *testing.T, code protocol.VerdictCode) kiwarav1.OutcomeStatus {
	cluster := gatewaytest.StartCluster(t, func(parameters *protocol.Parameters) { parameters.GatewayRevealBytes = protocol.MaxChunkBytes })
	floodTraders := []uint32{0, 2, 3, 4, 5, 6, 7}
	carrier, standby, flooder := connectClient(t, cluster, 0, 1), connectClient(t, cluster, 1, 1), connectClient(t, cluster, 1, floodTraders...)
	var ownEnvelopes []*sealedEnvelope
	for _, trader := range floodTraders {
		own := flooder.sealOperations(protocol.TraderID(trader), slices.Repeat([]protocol.Operation{newCancel(1)}, 1024)...)
		if code == protocol.VerdictExpiryTooFar {
			own.ExpiryBatch = 1 << 30
			own.id = own.Sign(cluster.Network, gatewaytest.DeriveTraderKey(own.Trader))
		}
		ownEnvelopes = append(ownEnvelopes, flooder.submitEnvelope(own))
	}
	sealed := carrier.submitEnvelope(carrier.sealLargestBody(1))
	batch := carrier.waitForVerdict(sealed).Batch
	for _, own := range ownEnvelopes {
		require.Equal(t, protocol.Verdict{Code: code, Batch: batch}, flooder.waitForVerdict(own))
	}
	for _, trader := range floodTraders[:3] {
		flooder.sendRequest(&kiwarav1.Reveal{Batch: batch, Reveals: newFloodReveals(protocol.TraderID(trader))})
	}
	cluster.RunFor(10 * nodetest.MessageDelay)
	standby.revealEnvelope(sealed, batch)
	return carrier.waitForOutcome(sealed).Status
}

func TestRejectedEnvelopesTakeNoAllowanceFromAFailover(t *testing.T) {
	require.Equal(t, kiwarav1.OutcomeStatus_OUTCOME_STATUS_MALFORMED, revealBesideOwnEnvelopes(t, protocol.VerdictExpiryTooFar))
}

func TestAdmittedEnvelopesLeaveAnAllowanceForAFailover(t *testing.T) {
	require.Equal(t, kiwarav1.OutcomeStatus_OUTCOME_STATUS_MALFORMED, revealBesideOwnEnvelopes(t, protocol.VerdictAdmitted))
}

func TestAdmissionsKeepTheirEncoding(t *testing.T) {
	expected := protocol.Admissions{Batch: 7, Entries: []protocol.Admission{{Trader: 1, Gateway: 2, RevealBytes: 127}}}
	fixture.CheckBytes(t, "admissions", expected.Encode())
	decoded, err := protocol.DecodeAdmissions(expected.Encode())
	require.NoError(t, err)
	require.Equal(t, expected, decoded)
}
