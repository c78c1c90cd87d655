package sequencer

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func newFilledPool(network *protocol.Network, chunks ...[]Reference) *Pool {
	pool := NewPool(network)
	for _, chunk := range slices.Concat(chunks...) {
		pool.Add(chunk, FromGateway)
	}
	return pool
}

func TestPoolListsGaplessUnfinalizedChains(t *testing.T) {
	chain := newChain(0, 1, 1, 1, 1)
	pool := newFilledPool(testNetwork, chain[:1], chain[2:])
	require.Equal(t, chain[:1], pool.List(CutOf(1)))
	pool.Add(chain[1], 4)
	require.Equal(t, chain, pool.List(CutOf(1)))

	finalized, _ := applyCut(t, State{}, chain[:2])
	pool.Advance(finalized)
	pool.Add(chain[0], FromGateway)
	require.Equal(t, chain[2:], pool.List(CutOf(2)))
	require.Equal(t, 1, pool.Len())
}

func TestQuotaIsPerSupplierAndGateway(t *testing.T) {
	chain := newChain(0, 1, slices.Repeat([]int{1}, maxQuotaChunks+1)...)
	pool, excess := newFilledPool(testNetwork, chain[:maxQuotaChunks]), chain[maxQuotaChunks]
	require.False(t, pool.HasCapacity(excess, FromGateway))
	require.True(t, pool.HasCapacity(excess, 3))
	require.True(t, pool.HasCapacity(newChain(1, 1, 1)[0], FromGateway))

	finalized, _ := applyCut(t, State{}, chain[:1])
	pool.Advance(finalized)
	require.True(t, pool.HasCapacity(excess, FromGateway))
}

func TestRevealChunksAreBoundedInBytesAndBatch(t *testing.T) {
	full, excess := newRevealReference(1, 2, testNetwork.Parameters.GatewayRevealBytes), newRevealReference(1, 1, 1)
	pool := newFilledPool(testNetwork, []Reference{full})
	require.False(t, pool.HasCapacity(excess, FromGateway))
	require.True(t, pool.HasCapacity(newRevealReference(2, 3, 1), FromGateway))
	require.False(t, pool.HasCapacity(newRevealReference(testNetwork.Parameters.MaxUnsettledBatches+1, 3, 1), FromGateway))
	require.True(t, pool.ListsAllReveals(1))

	pool.Add(excess, 3)
	require.Equal(t, []Reference{full}, pool.List(CloseOf(1)))
	require.False(t, pool.ListsAllReveals(1))
}

func TestListFitsInAReportWithTheMaximumGatewayCount(t *testing.T) {
	genesis := protocoltest.NewGenesis()
	genesis.Gateways = nil
	var chains [][]Reference
	for gateway := range protocol.MaxGateways {
		genesis.Gateways = append(genesis.Gateways, protocol.Member{Key: protocoltest.DeriveKey("gateway", gateway).PublicKey()})
		chains = append(chains, newChain(uint16(gateway), 1<<63, slices.Repeat([]int{protocol.MaxChunkEnvelopes}, 40)...))
	}
	network := protocoltest.NewNetwork(genesis)
	report, err := DecodeReport(network, signReport(0, CutOf(1), 0, newFilledPool(network, chains...).List(CutOf(1))).Encoded)
	require.NoError(t, err)
	require.Len(t, slices.Collect(groupByGateway(report.Chunks)), protocol.MaxGateways)
}

func TestLeaderSkipsReportsThatListUnknownChunks(t *testing.T) {
	held, invented := []Reference{newRevealReference(1, 1, 100)}, []Reference{newRevealReference(1, 2, 100)}
	pool, reports, parent := newFilledPool(testNetwork, held), NewReportSet(testNetwork), State{CutBatch: 1}
	for signer, chunks := range [][]Reference{invented, invented, held, held, held, held} {
		reports.Add(signReport(signer, CloseOf(1), 0, chunks))
	}
	require.Empty(t, reports.BuildMarkers(parent, pool))

	reports.Add(signReport(6, CloseOf(1), 0, nil))
	markers := reports.BuildMarkers(parent, pool)
	require.Len(t, markers, 1)
	_, included := applyMarker(t, parent, markers[0])
	require.Equal(t, held, included)
	require.Empty(t, reports.BuildMarkers(State{}, pool), "a close must follow its cut")
}

func TestLeaderCutsWithoutHoldingTheListedChunks(t *testing.T) {
	reports := NewReportSet(testNetwork)
	for signer := range testNetwork.Quorum() {
		reports.Add(signReport(signer, CutOf(1), 0, newChain(0, uint64(signer), 1)))
	}
	require.Len(t, reports.BuildMarkers(State{}, NewPool(testNetwork)), 1)
}

func TestVerifyMarkersRejectsAForgedReport(t *testing.T) {
	reports, marker := NewReportSet(testNetwork), newMarker(CutOf(1))
	reports.Add(marker[4])
	require.NoError(t, reports.VerifyMarkers([]Marker{marker}))
	marker[4] = NewReport(testNetwork, protocoltest.DeriveKey("matcher", 0), 4, CutOf(1), 1000, nil)
	require.ErrorContains(t, reports.VerifyMarkers([]Marker{marker}), "signature of matcher 4 is invalid")
}

func TestCutReportListsAFullBatchButNoBacklogOfSmallChunks(t *testing.T) {
	fullChunkCount := testNetwork.Parameters.GatewayBatchEnvelopes / protocol.MaxChunkEnvelopes
	chain := newChain(0, 1, slices.Repeat([]int{1}, maxQuotaChunks)...)
	require.Equal(t, chain[:fullChunkCount+64], newFilledPool(testNetwork, chain).List(CutOf(1)))
}
