package escrow_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/crypto/escrow/escrowtest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// BenchmarkEnvelope uses envelopes of 4.1 slots on average, in chunks of 256.
func BenchmarkEnvelope(b *testing.B) {
	const envelopeCount, chunkEnvelopes = 8192, 256
	network, matchers := protocoltest.NewFixtureNetwork(), []int{0, 2, 3, 5, 6}
	batch := sealBatch(network, envelopeCount, func(random *rand.Rand) int { return []int{0, 0, 0, 1, 1, 1, 2, 2, 3, 4}[random.IntN(10)] })
	for chunk := range slices.Chunk(batch.envelopes, chunkEnvelopes) {
		decoded, err := protocol.DecodeChunk(network, protocol.NewCommitChunk(network, protocoltest.DeriveKey("gateway", 0), protocol.ChunkHeader{}, chunk).Encoded)
		if err != nil {
			b.Fatal(err)
		}
		copy(chunk, decoded.Envelopes)
	}
	keyring, subkeys := escrowtest.NewKeyring(network, testEpoch, 0), escrowtest.NewSubkeys(network, testEpoch, 1, protocol.PublicKey{})
	vectors, output, ids := computeVectors(network, matchers, batch.envelopes...), make(escrow.Vector, len(batch.keys)), make([]protocol.Hash, chunkEnvelopes)
	runStep := func(name string, step func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				step()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*envelopeCount), "ns/envelope")
		})
	}
	runStep("seal", func() {
		for i, envelope := range batch.envelopes {
			subkeys.Seal(&envelope, protocol.Salt{}, batch.bodies[i])
		}
	})
	runStep("id", func() {
		for chunk := range slices.Chunk(batch.pointers, chunkEnvelopes) {
			protocol.ComputeEnvelopeIDs(network, ids, func(i int) *protocol.Envelope { return chunk[i] })
		}
	})
	runStep("share", func() {
		for chunk := range slices.Chunk(batch.envelopes, chunkEnvelopes) {
			keyring.ComputeShares(network, chunk, output)
		}
	})
	oneKeyEnvelopes := slices.Repeat(batch.envelopes[:1], len(batch.envelopes))
	runStep("share_of_one_key", func() {
		for chunk := range slices.Chunk(oneKeyEnvelopes, chunkEnvelopes) {
			keyring.ComputeShares(network, chunk, output)
		}
	})
	runStep("combine", func() { escrow.Combine(matchers, vectors, output) })
	runStep("open", func() { escrow.OpenEnvelopes(network, batch.pointers, batch.keys) })
}

// BenchmarkOpenCompact uses envelopes of five orders and two cancels, whose fields have various widths.
func BenchmarkOpenCompact(b *testing.B) {
	const envelopeCount, envelopeOperations = 2048, 7
	network, random := protocoltest.NewFixtureNetwork(), rand.New(rand.NewPCG(1, 2))
	drawValue := func(maxBits int) int64 { return 1 + random.Int64N(1<<(1+random.IntN(maxBits))) }
	var envelopes []*protocol.Envelope
	var keys escrow.Vector
	for nonce := range uint64(envelopeCount) {
		operations := make([]protocol.Operation, envelopeOperations)
		for i := range operations {
			operations[i] = protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: protocol.Order{
				ClientOrderID: uint64(drawValue(53)), Account: protocol.AccountID(drawValue(21)), Instrument: protocol.InstrumentID(drawValue(12)),
				Price: drawValue(20), Quantity: drawValue(10),
			}}
			if random.IntN(envelopeOperations) < 2 {
				operations[i] = protocol.Operation{Kind: protocol.OperationCancelOrder, TargetOrderID: uint64(drawValue(53))}
			}
		}
		envelope, key := sealCompact(b, network, nonce, operations...)
		envelopes, keys = append(envelopes, &envelope), append(keys, key[:]...)
	}
	for b.Loop() {
		escrow.OpenEnvelopes(network, envelopes, keys)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*envelopeCount), "ns/envelope")
}

// BenchmarkSubkeys serves 40 traders, on connections of one trader or of twenty.
func BenchmarkSubkeys(b *testing.B) {
	const traderCount = 40
	network := protocoltest.NewFixtureNetwork()
	requesters := listRequesters(traderCount)
	for _, groupSize := range []int{1, 20} {
		newCollectors := func() (collectors []*escrow.Collector) {
			for group := range slices.Chunk(requesters, groupSize) {
				collectors = append(collectors, escrow.NewCollectors(network, testEpoch, [32]byte{5: byte(group[0].Trader)}, group...)...)
			}
			return collectors
		}
		requests, keyring, nodeKey := listRequests(newCollectors()), escrowtest.NewKeyring(network, testEpoch, 0), protocoltest.DeriveKey("matcher", 0)
		b.Run(fmt.Sprint("grant/", groupSize), func(b *testing.B) {
			for b.Loop() {
				keyring.GrantSubkeys(network, nodeKey, 1, requests...)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*traderCount), "ns/trader")
		})
		deliveries := listDeliveries(network, newCollectors())
		b.Run(fmt.Sprint("collect/", groupSize), func(b *testing.B) {
			for b.Loop() {
				collectors := newCollectors()
				for i := range deliveries {
					deliveries[i].Collector = collectors[i/len(network.Matchers)]
				}
				for frame := range slices.Chunk(deliveries, groupSize*len(network.Matchers)) {
					escrow.AddResponses(network, 1, frame)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*traderCount), "ns/trader")
		})
	}
}
