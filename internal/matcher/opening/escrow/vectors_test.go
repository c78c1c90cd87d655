package escrow

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	crypto "kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// The shares of a constant polynomial all equal its key.
func TestLongVectorsGiveTheKeysDespiteErrorsInDifferentParts(t *testing.T) {
	const envelopeCount = 200_001
	keys := make(crypto.Vector, envelopeCount*crypto.KeyBytes)
	crypto.ApplyKeystream(crypto.Key{}, keys)
	set := newVectorSet(envelopeCount)
	for sender := range 7 {
		require.Nil(t, set.takeTrial().combineShares(2))
		shares := slices.Clone(keys)
		if sender < 2 {
			shares[(len(shares)-1)>>sender]++
		}
		for _, message := range slices.Backward(encodeVector(1, protocol.Hash{}, shares)) {
			require.True(t, set.lacksVector(sender))
			part, err := DecodeVectorPart(message)
			require.NoError(t, errors.Join(err, set.addPart(sender, part), set.addPart(sender, part)))
		}
	}
	require.True(t, bytes.Equal(keys, set.takeTrial().combineShares(2)))
}

func TestFloodOfFutureVectorsFillsOnlyItsSendersBudget(t *testing.T) {
	stage := NewStage(nil, Config{Network: protocoltest.NewFixtureNetwork()})
	sendPart := func(sender int, batch uint64) {
		require.NoError(t, stage.HandleVector(sender, node.Message{Kind: peers.KindShares, Payload: VectorPart{Batch: batch}.Encode()}))
	}
	for i := range uint64(10_000) {
		sendPart(1, 2+i%100)
	}
	sendPart(2, 1)
	require.Len(t, stage.early.takeParts(1), 1)
	require.Len(t, stage.early.parts, maxEarlyBytes/minEarlyPartBytes)
	stage.Reset(100)
	require.Equal(t, make([]int, 7), stage.early.usedBytes)
}

func FuzzDecodeVectorPart(f *testing.F) {
	fixture.FuzzCanonicalFormat(f, "vector_part", VectorPart{9, protocol.Hash{1}, 2, []byte("sixteen key bytes")[:crypto.KeyBytes]}, DecodeVectorPart, VectorPart.Encode)
}

func FuzzDecodeVectorRequest(f *testing.F) {
	fixture.FuzzCanonicalFormat(f, "vector_request", vectorRequest{9, true, false}, decodeVectorRequest, vectorRequest.encode)
}
