package verdict_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// The benchmark's batch is that of 2,000,000 operations/s at 50 ms: 24,000 envelopes, of which 5% are from 40 traders.
const (
	benchmarkTraders, benchmarkMakers      = 40_000, 40
	benchmarkChunks, benchmarkChunkEntries = 48, 500
	makerPercent                           = 5
	// One envelope in highNonceInterval has a nonce far above its trader's others.
	highNonceInterval  = 3000
	benchmarkLifetime  = 100
	checkpointInterval = 84
)

var benchmarkNetwork = func() *protocol.Network {
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.MaxExpiryBatches, genesis.Parameters.SnapshotIntervalBatches = 2*benchmarkLifetime, checkpointInterval
	return protocoltest.NewNetwork(genesis)
}()

type batchGenerator struct {
	random *rand.Rand
	key    protocol.PublicKey
	nonces [benchmarkTraders]uint64
	// hasHighNonces selects highNonceInterval.
	hasHighNonces bool
}

func newBatchGenerator() (*batchGenerator, *verdict.State) {
	genesis := protocoltest.NewGenesis()
	genesis.Traders = slices.Repeat(genesis.Traders[:1], benchmarkTraders)
	return &batchGenerator{random: rand.New(rand.NewPCG(1, 1)), key: genesis.Traders[0].Key}, verdict.New(benchmarkNetwork, genesis)
}

func (g *batchGenerator) generateChunk(batch uint64) *verdict.CheckedChunk {
	commits := &protocol.Chunk{ChunkHeader: protocol.ChunkHeader{Kind: protocol.ChunkCommit}}
	for range benchmarkChunkEntries {
		trader := protocol.TraderID(g.random.IntN(benchmarkTraders))
		if g.random.IntN(100) < makerPercent {
			trader %= benchmarkMakers
		}
		g.nonces[trader]++
		envelope := protocol.Envelope{Trader: trader, Key: g.key, Nonce: g.nonces[trader], ExpiryBatch: batch + benchmarkLifetime, IsGatewayBound: true, ClientID: 1}
		if g.hasHighNonces && g.random.IntN(highNonceInterval) == 0 {
			envelope.Nonce, envelope.ClientID = envelope.Nonce|1<<62, 0
		}
		commits.Envelopes = append(commits.Envelopes, envelope)
	}
	checked := verdict.HashChunk(benchmarkNetwork, commits)
	checked.AdoptSignatures(nil)
	return checked
}

func TestParallelDecisionOrdersEveryEnvelopeOnce(t *testing.T) {
	generator, state := newBatchGenerator()
	var commits []*verdict.CheckedChunk
	for range 10 {
		commit := generator.generateChunk(1)
		commits = append(commits, commit)
	}
	cut := state.Decide(verdict.Terms{}, []verdict.GatewayChunks{{Chunks: commits[:7]}, {Chunks: commits[4:]}})
	cut.BuildInput()
	envelopes := cut.Input.Envelopes
	for trader, lastNonce := range generator.nonces {
		for nonce := uint64(1); nonce <= lastNonce; nonce++ {
			require.Equal(t, []any{protocol.TraderID(trader), nonce}, []any{envelopes[0].Trader, envelopes[0].Nonce})
			envelopes = envelopes[1:]
		}
	}
	require.Empty(t, envelopes)
}

// BenchmarkBatch needs about 600 iterations, because the nonce table grows for the first 200.
func BenchmarkBatch(b *testing.B) {
	memory.EnableHugePages()
	generator, state := newBatchGenerator()
	generator.hasHighNonces = true
	totals, snapshotBytes := map[string]time.Duration{}, 0
	measure := func(unit string, step func()) {
		startedAt := time.Now()
		step()
		totals[unit] += time.Since(startedAt)
	}
	for batch := uint64(1); b.Loop(); batch++ {
		gateways := make([]verdict.GatewayChunks, 4)
		for i := range benchmarkChunks {
			commit := generator.generateChunk(batch)
			gateway := &gateways[i*len(gateways)/benchmarkChunks]
			gateway.Chunks = append(gateway.Chunks, commit)
		}
		var cut *verdict.Cut
		measure("admit-ms", func() { cut = state.Decide(verdict.Terms{}, gateways) })
		measure("input-ms", cut.BuildInput)
		measure("commit-ms", state.Commit)
		if snapshot := state.RecordResult(batch, nil); snapshot != nil {
			measure("encode-ms", func() { snapshotBytes = len(snapshot.Append(nil)) })
		}
	}
	b.ReportMetric(float64(snapshotBytes)/1e6, "snapshot-MB")
	b.ReportMetric(0, "ns/op")
	for unit, total := range totals {
		b.ReportMetric(total.Seconds()*1000/float64(b.N), unit)
	}
}
