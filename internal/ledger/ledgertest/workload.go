package ledgertest

import (
	"encoding/binary"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/clearing/exchange"
	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/protocol/shardstate"
)

const (
	workloadStartUS = 1_800_000_000_000_000
	// nonceSuffixBits is the length of the constant with which an SDK ends its nonces.
	nonceSuffixBits = 10
)

// WorkloadRun clears a workload's operations with the production exchange, without a network.
// Each trader sends its operations of a batch in as few envelopes as possible.
type WorkloadRun struct {
	Genesis *protocol.Genesis
	Network *protocol.Network
	// OnInput, if not nil, receives the input of each batch before it is cleared.
	OnInput func(*protocol.BatchInput)

	t        testing.TB
	load     *workload.Workload
	traders  []*workload.Trader
	exchange *exchange.Exchange
	random   *rand.Rand
}

// NewWorkloadRun returns a run that has cleared no batch.
func NewWorkloadRun(t testing.TB, load *workload.Workload, configure ...func(*protocol.Genesis)) *WorkloadRun {
	population, members := workload.NewPopulation(load), protocoltest.NewGenesis()
	genesis := population.BuildGenesis()
	genesis.Matchers, genesis.Ledgers, genesis.Gateways = members.Matchers, members.Ledgers, members.Gateways
	for _, apply := range configure {
		apply(genesis)
	}
	run := &WorkloadRun{Network: protocoltest.NewNetwork(genesis), t: t, load: load, Genesis: genesis, random: rand.New(rand.NewPCG(load.Seed, 0))}
	for trader := range population.Operator() {
		run.traders = append(run.traders, population.NewTrader(trader))
	}
	run.exchange = exchange.New(genesis, run.Network, load.Seed)
	return run
}

// ClearBatches yields the result of each complete batch of the workload.
func (r *WorkloadRun) ClearBatches() iter.Seq[*exchange.Result] {
	ids := make([]protocol.TraderID, len(r.traders))
	for i := range ids {
		ids[i] = protocol.TraderID(i)
	}
	return func(yield func(*exchange.Result) bool) {
		operations := map[protocol.TraderID][]protocol.Operation{}
		for arrival := range r.load.NewSchedule(ids).Arrivals() {
			for arrival.At >= time.Duration(r.exchange.Header().Batch+1)*r.Network.Parameters.BatchInterval() {
				if !yield(r.clearBatch(operations)) {
					return
				}
				clear(operations)
			}
			operations[arrival.Trader] = append(operations[arrival.Trader], r.traders[arrival.Trader].ChooseOperation(arrival))
		}
	}
}

// CertifyState returns the certificate of the shards' state after the last batch.
func (r *WorkloadRun) CertifyState() *shardstate.Certificate {
	return certifyState(r.Network, r.exchange)
}

func (r *WorkloadRun) clearBatch(operations map[protocol.TraderID][]protocol.Operation) *exchange.Result {
	batch, intervalUS := r.exchange.Header().Batch+1, uint64(r.Network.Parameters.BatchInterval().Microseconds())
	input := protocol.BatchInput{Batch: batch, TimeMS: int64(workloadStartUS+batch*intervalUS) / 1000}
	bodies := map[protocol.EnvelopeIDPrefix][]protocol.Operation{}
	for _, trader := range slices.Sorted(maps.Keys(operations)) {
		sentUS := workloadStartUS + (batch-1)*intervalUS + r.random.Uint64N(intervalUS)
		for body := range slices.Chunk(operations[trader], protocol.MaxBodyOperations) {
			sentUS++
			envelope := r.newEnvelope(trader, sentUS, body)
			input.Envelopes, bodies[protocol.EnvelopeIDPrefix(envelope.ID[:])] = append(input.Envelopes, envelope), body
		}
	}
	if r.OnInput != nil {
		r.OnInput(&input)
	}
	result, err := r.exchange.ApplyBatch(&input)
	require.NoError(r.t, err)
	r.visitRecords(result, protocol.RecordOutcome, func(trader *workload.Trader, record *protocol.Record) {
		for i, code := range record.Outcome.Results {
			trader.HandleResult(&bodies[record.Outcome.IDPrefix][i], code)
		}
	})
	r.visitRecords(result, protocol.RecordFill, func(trader *workload.Trader, record *protocol.Record) { trader.HandleFill(&record.Fill) })
	return result
}

func (r *WorkloadRun) newEnvelope(trader protocol.TraderID, sentUS uint64, body []protocol.Operation) protocol.BatchEnvelope {
	envelope := protocol.BatchEnvelope{
		Trader: trader, SizeClass: protocol.SizeClassFor(len(body)), Verdict: protocol.VerdictAdmitted, Revealed: true,
		Nonce: sentUS<<nonceSuffixBits | uint64(trader)*2654435761>>8%(1<<nonceSuffixBits), Key: r.Genesis.Traders[trader].Key, Body: protocol.AppendBody(nil, body...),
	}
	for word := range slices.Chunk(envelope.ID[:], 8) {
		binary.BigEndian.PutUint64(word, r.random.Uint64())
	}
	return envelope
}

func (r *WorkloadRun) visitRecords(result *exchange.Result, kind protocol.RecordKind, visit func(*workload.Trader, *protocol.Record)) {
	for _, slice := range result.Slices {
		require.NoError(r.t, protocol.VisitRecords(slice, func(section *protocol.Section, record *protocol.Record) {
			if record.Kind == kind {
				visit(r.traders[section.ID], record)
			}
		}))
	}
}
