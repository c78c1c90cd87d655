package admission_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/matcher/admission"
	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// The benchmark's batch has 50,000 envelopes, of which 70% are from 40 traders.
const (
	benchmarkTraders, benchmarkMakers      = 40_000, 40
	benchmarkChunks, benchmarkChunkEntries = 100, 500
)

var benchmarkNetwork = protocoltest.NewFixtureNetwork()

type batchGenerator struct {
	random *rand.Rand
	key    protocol.PublicKey
	nonces [benchmarkTraders]uint64
}

func newBatchGenerator() (*batchGenerator, *admission.State) {
	genesis := protocoltest.NewGenesis()
	genesis.Traders = slices.Repeat(genesis.Traders[:1], benchmarkTraders)
	return &batchGenerator{random: rand.New(rand.NewPCG(1, 1)), key: genesis.Traders[0].Key}, admission.New(benchmarkNetwork, genesis)
}

// generateChunks returns a commit chunk and the reveal chunk that opens it.
func (g *batchGenerator) generateChunks(batch uint64) (commit, reveal *admission.CheckedChunk) {
	commits := &protocol.Chunk{ChunkHeader: protocol.ChunkHeader{Kind: protocol.ChunkCommit}}
	reveals := &protocol.Chunk{ChunkHeader: protocol.ChunkHeader{Kind: protocol.ChunkReveal}}
	for range benchmarkChunkEntries {
		trader := protocol.TraderID(g.random.IntN(benchmarkTraders))
		if g.random.IntN(10) < 7 {
			trader %= benchmarkMakers
		}
		g.nonces[trader]++
		opening := protocol.Reveal{Trader: trader, Nonce: g.nonces[trader]}
		reveals.Reveals = append(reveals.Reveals, opening)
		commits.Envelopes = append(commits.Envelopes, protocol.Envelope{
			Trader: trader, Key: g.key, Nonce: opening.Nonce, ExpiryBatch: batch + 25, Commitment: opening.Commitment(benchmarkNetwork),
		})
	}
	return admission.AdoptSignatures(benchmarkNetwork, commits, nil), admission.CheckChunk(benchmarkNetwork, reveals)
}

func TestParallelAdmissionOrdersEveryEnvelopeOnce(t *testing.T) {
	generator, state := newBatchGenerator()
	var commits, reveals []*admission.CheckedChunk
	for range 10 {
		commit, reveal := generator.generateChunks(1)
		commits, reveals = append(commits, commit), append(reveals, reveal)
	}
	cut := state.Decide(0, []admission.GatewayChunks{{Chunks: commits[:7]}, {Chunks: commits[4:]}})
	state.Commit()
	envelopes := cut.BuildInput(reveals).Envelopes
	for trader, lastNonce := range generator.nonces {
		for nonce := uint64(1); nonce <= lastNonce; nonce++ {
			require.Equal(t, []any{protocol.TraderID(trader), nonce, true}, []any{envelopes[0].Trader, envelopes[0].Nonce, envelopes[0].Revealed})
			envelopes = envelopes[1:]
		}
	}
	require.Empty(t, envelopes)
}

func BenchmarkBatch(b *testing.B) {
	memory.EnableHugePages()
	generator, state := newBatchGenerator()
	totals := map[string]time.Duration{}
	measure := func(unit string, step func()) {
		startedAt := time.Now()
		step()
		totals[unit] += time.Since(startedAt)
	}
	for batch := uint64(1); b.Loop(); batch++ {
		gateways, reveals := make([]admission.GatewayChunks, 4), make([]*admission.CheckedChunk, benchmarkChunks)
		for i := range reveals {
			commit, reveal := generator.generateChunks(batch)
			gateway := &gateways[i*len(gateways)/benchmarkChunks]
			gateway.Chunks, reveals[i] = append(gateway.Chunks, commit), reveal
		}
		var cut *admission.Cut
		measure("admit-ms", func() { cut = state.Decide(0, gateways) })
		measure("commit-ms", state.Commit)
		for _, chunk := range reveals {
			measure("observe-ms", func() { cut.ObserveReveals(chunk) })
		}
		measure("input-ms", func() { cut.BuildInput(reveals) })
		require.True(b, cut.IsFullyRevealed())
		state.RecordResult(batch, nil)
	}
	b.ReportMetric(0, "ns/op")
	for unit, total := range totals {
		b.ReportMetric(total.Seconds()*1000/float64(b.N), unit)
	}
}
