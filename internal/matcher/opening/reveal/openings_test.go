package reveal

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

var network = protocoltest.NewFixtureNetwork()

func sealEnvelope(reveal protocol.Reveal) protocol.Envelope {
	envelope := protocol.Envelope{Trader: reveal.Trader, Nonce: reveal.Nonce, ExpiryBatch: 5, Commitment: reveal.Commitment(network)}
	envelope.Sign(network, protocoltest.DeriveKey("trader", int(reveal.Trader)))
	return envelope
}

// admitChunks admits a batch of one chunk per gateway.
func admitChunks(chunks ...[]protocol.Envelope) *batchOpenings {
	gateways := make([]verdict.GatewayChunks, len(chunks))
	for i, envelopes := range chunks {
		chunk := protocol.NewCommitChunk(network, protocoltest.DeriveKey("gateway", i), protocol.ChunkHeader{Gateway: uint16(i)}, envelopes)
		gateways[i].Chunks = []*verdict.CheckedChunk{verdict.CheckChunk(network, chunk)}
	}
	state := verdict.New(network, protocoltest.NewGenesis())
	defer state.Commit()
	cut := state.Decide(verdict.Terms{}, gateways)
	cut.BuildInput()
	return &batchOpenings{cut: cut}
}

func TestShuffledRevealsOpenEveryCommitment(t *testing.T) {
	var reveals []protocol.Reveal
	var envelopes []protocol.Envelope
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(60) {
		reveal := protocol.Reveal{Trader: protocol.TraderID(index % 3), Nonce: uint64(index), Body: []byte{byte(index)}}
		reveals, envelopes = append(reveals, reveal), append(envelopes, sealEnvelope(reveal))
	}
	input := admitChunks(envelopes).buildInput([]*verdict.CheckedChunk{newRevealChunk(0, reveals...)})
	require.Len(t, input.Envelopes, len(reveals))
	for _, envelope := range input.Envelopes {
		require.Equal(t, []byte{byte(envelope.Nonce)}, envelope.Body)
	}
}

func newRevealChunk(gateway uint16, reveals ...protocol.Reveal) *verdict.CheckedChunk {
	key, header := protocoltest.DeriveKey("gateway", int(gateway)), protocol.ChunkHeader{Gateway: gateway, Batch: 1}
	return verdict.CheckChunk(network, protocol.NewRevealChunk(network, key, header, reveals))
}

func TestOnlyValidOpeningsInTheCloseMarkerCount(t *testing.T) {
	first, second := protocol.Reveal{Trader: 1, Nonce: 1, Body: []byte("a")}, protocol.Reveal{Trader: 2, Nonce: 1, Body: []byte("b")}
	cut := admitChunks([]protocol.Envelope{sealEnvelope(second), sealEnvelope(first)})
	listed := newRevealChunk(1, first, first, protocol.Reveal{Trader: 2, Nonce: 1, Body: []byte("other")})
	cut.observeReveals(listed)
	require.False(t, cut.isFullyRevealed())
	cut.observeReveals(newRevealChunk(1, second))
	require.True(t, cut.isFullyRevealed())

	envelopes := cut.buildInput([]*verdict.CheckedChunk{listed}).Envelopes
	require.Equal(t, []bool{true, false}, []bool{envelopes[0].Revealed, envelopes[1].Revealed})
	require.Equal(t, [][]byte{first.Body, nil}, [][]byte{envelopes[0].Body, envelopes[1].Body})
}

func TestWrongOpeningEndsTheWaitOnlyFromTheOnlyGateway(t *testing.T) {
	envelopes, wrong := []protocol.Envelope{sealEnvelope(protocol.Reveal{Trader: 1, Nonce: 1})}, protocol.Reveal{Trader: 1, Nonce: 1, Body: []byte("other")}
	carriedByBoth, carriedByFirst := admitChunks(envelopes, envelopes), admitChunks(envelopes, nil)
	for _, gateway := range []uint16{1, 0} {
		carriedByBoth.observeReveals(newRevealChunk(gateway, wrong))
		require.False(t, carriedByBoth.isFullyRevealed())
		carriedByFirst.observeReveals(newRevealChunk(gateway, wrong))
		require.Equal(t, gateway == 0, carriedByFirst.isFullyRevealed())
	}
	chunks := []*verdict.CheckedChunk{newRevealChunk(0, wrong), newRevealChunk(1, protocol.Reveal{Trader: 1, Nonce: 1})}
	require.True(t, carriedByFirst.buildInput(chunks).Envelopes[0].Revealed)
}

func TestProvisionalInputMayOverlapObservation(t *testing.T) {
	first, second := protocol.Reveal{Trader: 1, Nonce: 1, Body: []byte("a")}, protocol.Reveal{Trader: 2, Nonce: 1, Body: []byte("b")}
	cut := admitChunks([]protocol.Envelope{sealEnvelope(first), sealEnvelope(second)})
	cut.observeReveals(newRevealChunk(0, first))
	listed := newRevealChunk(0, second)
	var observer sync.WaitGroup
	observer.Go(func() { cut.observeReveals(listed) })
	input := cut.buildProvisionalInput()
	envelopes := slices.Clone(input.Envelopes)
	observer.Wait()
	require.Equal(t, first.Body, envelopes[0].Body)
	require.Equal(t, envelopes, input.Envelopes, "observing does not modify the input")

	require.Same(t, input, cut.buildInput([]*verdict.CheckedChunk{listed}))
	require.Equal(t, [][]byte{nil, second.Body}, [][]byte{input.Envelopes[0].Body, input.Envelopes[1].Body})
}
