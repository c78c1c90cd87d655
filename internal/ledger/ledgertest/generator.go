// Package ledgertest generates certified results, and models what a ledger must
// answer about them.
package ledgertest

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/clearing/exchange"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/protocol/shardstate"
)

// Generator clears random operations with the production exchange.
type Generator struct {
	Genesis *protocol.Genesis
	Network *protocol.Network
	// Entries[i] is the whole of batch i + 1.
	Entries []*ledgerrpc.Entry
	// SelectVoters, if set, returns the voters that the slices of the next batch state, or nil.
	SelectVoters func(batch uint64) *protocol.Voters

	t        testing.TB
	random   *rand.Rand
	exchange *exchange.Exchange
}

// NewGenerator returns a Generator for a genesis with the population of protocoltest.NewGenesis.
func NewGenerator(t testing.TB, genesis *protocol.Genesis, seed uint64) *Generator {
	network := protocoltest.NewNetwork(genesis)
	return &Generator{Genesis: genesis, Network: network, t: t, random: rand.New(rand.NewPCG(seed, 0)), exchange: exchange.New(genesis, network, seed)}
}

// GenerateBatch clears and certifies the next batch.
func (g *Generator) GenerateBatch() *ledgerrpc.Entry {
	operations := map[protocol.TraderID][]protocol.Operation{}
	for trader := range protocol.TraderID(protocoltest.TraderCount) {
		if g.random.IntN(2) != 0 {
			operations[trader] = []protocol.Operation{g.generateOperation(trader), g.generateOperation(trader), g.generateOperation(trader)}
		}
	}
	return g.ClearOperations(operations)
}

// ClearOperations clears and certifies the next batch, with the operations of each trader of the genesis.
func (g *Generator) ClearOperations(operations map[protocol.TraderID][]protocol.Operation) *ledgerrpc.Entry {
	input := protocol.BatchInput{Batch: uint64(len(g.Entries) + 1), TimeMS: int64(200 * len(g.Entries))}
	if g.SelectVoters != nil {
		input.Voters = g.SelectVoters(input.Batch)
	}
	for trader := range protocol.TraderID(protocoltest.TraderCount) {
		for i, body := range slices.Collect(slices.Chunk(operations[trader], protocol.MaxBodyOperations)) {
			input.Envelopes = append(input.Envelopes, protocol.BatchEnvelope{
				Trader: trader, SizeClass: protocol.SizeClassFor(len(body)), Verdict: protocol.VerdictAdmitted, Revealed: true,
				Nonce: input.Batch + uint64(i)<<32, Key: g.Genesis.Traders[trader].Key, Body: protocol.AppendBody(nil, body...),
			})
		}
	}
	result, err := g.exchange.ApplyBatch(&input)
	require.NoError(g.t, err)
	g.Entries = append(g.Entries, CertifyResult(g.Network, result.Header, result.Slices))
	return g.Entries[len(g.Entries)-1]
}

// CertifyState returns the certificate of the shards' state after the last batch.
func (g *Generator) CertifyState() *shardstate.Certificate {
	return certifyState(g.Network, g.exchange)
}

func certifyState(network *protocol.Network, cleared *exchange.Exchange) *shardstate.Certificate {
	snapshot := cleared.Snapshot()
	defer snapshot.Release()
	certificate := shardstate.NewCertificate(network, snapshot.Header(), protocol.Hash{1}, snapshot.ScanShardState)
	certificate.Signatures = protocoltest.SignQuorum(network, certificate.Header.Batch, certificate.Header.Digest(network))
	return certificate
}

// generateOperation draws from few client order IDs, so that they are reused.
func (g *Generator) generateOperation(trader protocol.TraderID) protocol.Operation {
	random := g.random
	account := protocol.AccountID(int(trader)*protocoltest.AccountsPerTrader + random.IntN(protocoltest.AccountsPerTrader))
	symbol := string(rune('A' + random.IntN(4)))
	operation := protocol.Operation{
		Kind: protocol.OperationPlaceOrder,
		Order: protocol.Order{
			ClientOrderID: random.Uint64N(8), Account: account, Instrument: protocol.InstrumentID(random.IntN(3)),
			Side: protocol.Side(random.IntN(2)), TimeInForce: protocol.TimeInForce(random.IntN(2)),
			Price: 98 + random.Int64N(5), Quantity: 1 + random.Int64N(20),
		},
		TargetOrderID: random.Uint64N(8), Instrument: protocol.InstrumentID(1 + random.IntN(2)), Halted: random.IntN(2) == 0,
		Asset: protocol.AssetID(random.IntN(4)), Account: account, Destination: protocol.AccountID(random.IntN(24)), Amount: 1 + random.Int64N(100),
		Key:           g.Genesis.Matchers[random.IntN(3)].Key,
		NewAsset:      &protocol.Asset{Symbol: symbol, IssuerAccount: account},
		NewInstrument: &protocol.Instrument{Symbol: symbol, Base: 1, Quote: 2, LotUnits: 1, TickUnits: 1},
	}
	if order := &operation.Order; order.Quantity%4 == 0 {
		order.TimeInForce, order.ExpiryMS = protocol.GoodTillTime, 200*(int64(len(g.Entries))+order.Quantity)
	} else if order.Quantity == 1 {
		order.TimeInForce, order.ExpiryMS = protocol.GoodTillTime, math.MaxInt64
	}
	if trader == g.Genesis.Administrator || random.IntN(2) == 0 {
		operation.Kind += protocol.OperationKind(random.IntN(int(protocol.OperationSetHalt)))
	}
	return operation
}

// CertifyResult sets the slice root of header from shardSlices, and signs it as a quorum.
func CertifyResult(network *protocol.Network, header protocol.ResultHeader, shardSlices [][]byte) *ledgerrpc.Entry {
	entry := ledgerrpc.NewEntry(header, shardSlices, ledgerrpc.NewSliceTree(network, shardSlices))
	entry.Certificate.Signatures = protocoltest.SignQuorum(network, header.Batch, entry.Certificate.Header.Digest(network))
	return entry
}

// ListSlices returns the data of each of entry's slices.
func ListSlices(entry *ledgerrpc.Entry) (shardSlices [][]byte) {
	for _, slice := range entry.Slices {
		shardSlices = append(shardSlices, slice.Data)
	}
	return shardSlices
}
