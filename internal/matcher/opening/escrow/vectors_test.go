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

func newPlainPart(sender int, data []byte) receivedPart {
	return receivedPart{VectorPart: VectorPart{Data: data}, sender: sender}
}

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
		for _, part := range slices.Backward(splitVector(1, protocol.Hash{}, shares)) {
			require.True(t, set.lacksVector(sender))
			received := receivedPart{VectorPart: part, sender: sender}
			require.NoError(t, errors.Join(set.addPart(received), set.addPart(received)))
		}
	}
	require.True(t, bytes.Equal(keys, set.takeTrial().combineShares(2)))
}

// Matchers 0 and 1 send shares that lie on one polynomial with those of matchers 2 and 3.
func TestDigestsConfirmOnlyFiveConsistentVectors(t *testing.T) {
	const envelopeCount, maxFaulty = rangeEnvelopes + 1, 2
	keys := make(crypto.Vector, envelopeCount*crypto.KeyBytes)
	crypto.ApplyKeystream(crypto.Key{}, keys)
	forged := [2]crypto.Vector{slices.Clone(keys), make(crypto.Vector, len(keys))}
	forged[0][len(keys)-1]++
	crypto.NewShareInterpolation([]int{0, 2, 3}, 1).Evaluate([]crypto.Vector{forged[0], keys, keys}, forged[1])
	set := newVectorSet(envelopeCount)
	addDigest := func(sender int, shares crypto.Vector) {
		require.NoError(t, set.addDigest(newPlainPart(sender, HashVector(shares).Append(nil))))
	}
	for sender, shares := range []crypto.Vector{0: forged[0], 2: keys, 3: keys} {
		if shares != nil {
			require.NoError(t, set.addPart(newPlainPart(sender, shares)))
			addDigest(sender, shares)
		}
	}
	addDigest(1, forged[1])
	addDigest(1, forged[1])
	require.False(t, set.hasUntriedDigests(maxFaulty))
	for sender := 4; sender < 7; sender++ {
		addDigest(sender, keys)
		require.True(t, set.hasUntriedDigests(maxFaulty))
		require.Nil(t, set.takeTrial().combineWithDigests(maxFaulty))
		require.False(t, set.hasUntriedDigests(maxFaulty))
	}
	require.NoError(t, set.addPart(newPlainPart(6, keys)))
	require.True(t, set.hasUntriedDigests(maxFaulty))
	require.Equal(t, keys, set.takeTrial().combineWithDigests(maxFaulty))
	require.ErrorContains(t, set.addDigest(newPlainPart(0, keys)), "expected 0 and 32")
}

// The expected digest is that of sha256sum over the digests of 32 KiB of zeros and of 16 zeros.
func TestVectorDigestIsStable(t *testing.T) {
	require.Equal(t, "03a66c1d54657cd0479c7fe5daca913c1b07cf81fb884c6d2de4279290f284a2", HashVector(make(crypto.Vector, 32<<10+crypto.KeyBytes)).String())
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
	key := crypto.WrappedKey{{Masked: crypto.Key{3}, MaskHash: crypto.Key{4}}}
	part := VectorPart{9, protocol.Hash{1}, 2, key, protocol.Hash{5}, []byte("sixteen key bytes")[:crypto.KeyBytes]}
	fixture.FuzzCanonicalFormat(f, "vector_part", part, DecodeVectorPart, VectorPart.Encode)
}

func FuzzDecodeMasks(f *testing.F) {
	fixture.FuzzCanonicalFormat(f, "masks", Masks{9, protocol.Hash{1}, crypto.MaskSeed{2}, []crypto.Key{{3}, {4}}}, DecodeMasks, Masks.Encode)
}

func FuzzDecodeVectorRequest(f *testing.F) {
	fixture.FuzzCanonicalFormat(f, "vector_request", vectorRequest{9, true, false}, decodeVectorRequest, vectorRequest.encode)
}
