package matcher

import (
	"testing"

	"github.com/stretchr/testify/require"

	crypto "kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/crypto/escrow/escrowtest"
	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// bindEnvelope signs envelope for the chunks of g.
func (g *stubGateway) bindEnvelope(envelope protocol.Envelope) protocol.Envelope {
	envelope.IsGatewayBound = true
	envelope.SignForGateway(g.cluster.network, protocoltest.DeriveKey("trader", int(envelope.Trader)), g.header.Gateway)
	return envelope
}

func (g *stubGateway) sealBoundOrder() (protocol.Envelope, protocol.Reveal) {
	envelope, reveal := g.sealOrder()
	return g.bindEnvelope(envelope), reveal
}

// settleAfterEarlierCopy has gateway 1 commit envelope and open it wrongly, a batch before gateway 0 commits it.
func (c *testCluster) settleAfterEarlierCopy(envelope protocol.Envelope, reveal protocol.Reveal) (isApplied bool) {
	c.waitUntilAcknowledged(c.gateways[1].commitEnvelope(envelope, protocol.Reveal{Trader: reveal.Trader, Nonce: reveal.Nonce, Body: []byte{1}}))
	return c.waitUntilSettled(c.gateways[0].commitEnvelope(envelope, reveal))
}

func TestEarlierCopyOfBoundEnvelopeCausesNoMissedReveal(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	require.True(t, c.settleAfterEarlierCopy(c.gateways[0].sealBoundOrder()))
	require.Equal(t, protocol.VerdictBadSignature, c.gateways[1].orders[0].verdict.Code)
}

// Clients of release 0.4.0 name no gateway, so the matchers cannot tell a copy from a failover.
func TestEarlierCopyOfUnboundEnvelopeCausesNoMissedReveal(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	isApplied := c.settleAfterEarlierCopy(c.gateways[0].sealOrder())
	knownissue.ExpectFailure(t, 405, func(t testing.TB) { require.True(t, isApplied) })
}

func TestEarlierCopyOfBoundEnvelopeOvertakesNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, escrowtest.NewGenesis(7))
	honest, faulty := c.gateways[0], c.gateways[1]
	honest.fetchSubkeys(1)
	first, firstReveal := honest.sealBoundOrder()
	second, secondReveal := honest.sealOrder()
	second.Nonce++
	require.True(t, honest.subkeys.SealCompact(&second, protocol.KeySalt{1}, secondReveal.Body, crypto.WidePadding))
	second = honest.bindEnvelope(second)

	c.waitUntilAcknowledged(faulty.commitEnvelope(second, secondReveal))
	firstOrder, secondOrder := honest.commitEnvelope(first, firstReveal), honest.commitEnvelope(second, secondReveal)
	require.True(t, c.waitUntilSettled(firstOrder))
	c.waitUntilSettled(secondOrder)
	require.Equal(t, protocol.OutcomeApplied, c.outcomes[second.Nonce])
	require.GreaterOrEqual(t, secondOrder.verdict.Batch, firstOrder.verdict.Batch)
}

func TestEnvelopeSignedForSecondGatewayGetsTheFirstVerdict(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	envelope, reveal := c.gateways[0].sealBoundOrder()
	original := c.gateways[0].commitEnvelope(envelope, reveal)
	require.True(t, c.waitUntilSettled(original))
	retry := c.gateways[1].commitEnvelope(c.gateways[1].bindEnvelope(envelope), reveal)
	c.waitUntilAcknowledged(retry)
	require.Equal(t, original.verdict, retry.verdict)
}

func TestBoundEnvelopeIsListedOnlyUnderRules4(t *testing.T) {
	t.Parallel()
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.RulesVersion = protocol.Rules3
	c := startCluster(t, genesis)
	order := c.gateways[0].commitEnvelope(c.gateways[0].sealBoundOrder())
	c.settleBatches(5)
	require.Zero(t, order.verdict)
}
