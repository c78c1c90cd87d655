package pipeline_test

import (
"bufio"
"fmt"
"os"
"encoding/gob"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	crypto "kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/crypto/escrow/escrowtest"
	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/matcher/opening/escrow"
	"kiwara.example/kiwara/internal/matcher/ordering"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const (
	recordedEpoch = 1
	// envelopeLifetime is that of an SDK's envelopes.
	envelopeLifetime = 5 * time.Second
)

// recording holds what one matcher receives. Its first batch is empty, and defines the epoch.
type recording struct {
	genesis *protocol.Genesis
	network *protocol.Network
	batches []recordedBatch

	traderKeys []*signature.PrivateKey
	subkeys    []*crypto.Subkeys
	// nextHeaders is indexed by gateway.
	nextHeaders []protocol.ChunkHeader
	state       sequencer.State
}

type recordedBatch struct {
	block  *ordering.Block
	chunks [][]byte
	// shares and shareDigests are indexed by matcher.
	shares         []crypto.Vector
	shareDigests   []protocol.Hash
	operationCount int
}

var sharedRecording *recording

func getRecording(b *testing.B) *recording {
	if sharedRecording != nil {
		return sharedRecording
	}
	load, err := workload.Read("../../../workloads/peak.json")
	require.NoError(b, err)
	load.Preset, load.Phases = protocol.Preset(*benchmarkPreset), []workload.Phase{{DurationSeconds: 60, Rate: *benchmarkRate}}
	name := fmt.Sprintf("../../../../rec-%.0f-%s-%d-%d.gob", *benchmarkRate, *benchmarkPreset, *chunksPerBatch, *warmUpBatches+*measuredBatches)
	type saved struct { TimeMS int64; Chunks [][]byte; Shares []crypto.Vector; Digests []protocol.Hash; Count int }
	var all []saved
	if f, err := os.Open(name); err == nil {
		require.NoError(b, gob.NewDecoder(bufio.NewReader(f)).Decode(&all))
		r := newRecording0(ledgertest.NewWorkloadRun(b, load).Genesis)
		for _, one := range all {
			number := r.state.CutBatch + 1
			batch := recordedBatch{chunks: one.Chunks, shares: one.Shares, shareDigests: one.Digests, operationCount: one.Count}
			report := &sequencer.Report{Content: sequencer.Content{MarkerID: sequencer.CutOf(number), ClockMS: one.TimeMS}}
			for _, encoded := range one.Chunks { chunk, err := protocol.DecodeChunk(r.network, encoded); require.NoError(b, err); report.Chunks = append(report.Chunks, sequencer.NewReference(chunk)) }
			r.finish(b, number, batch, report)
		}
		sharedRecording = r
		return r
	}
	sharedRecording = recordWorkload(b, load)
	for _, x := range sharedRecording.batches { all = append(all, saved{x.block.State.TimeMS, x.chunks, x.shares, x.shareDigests, x.operationCount}) }
	f, _ := os.Create(name); require.NoError(b, gob.NewEncoder(f).Encode(all)); f.Close()
	return sharedRecording
}

func recordWorkload(b testing.TB, load *workload.Workload) *recording {
	run := ledgertest.NewWorkloadRun(b, load)
	r := newRecording(run.Genesis)
	r.addBatch(b, &protocol.BatchInput{})
	run.OnInput = func(input *protocol.BatchInput) { r.addBatch(b, input) }
	for result := range run.ClearBatches() {
		r.batches[len(r.batches)-1].operationCount = result.OperationCount
		if uint64(len(r.batches)) == *warmUpBatches+*measuredBatches {
			break
		}
	}
	return r
}

func newRecording(original *protocol.Genesis) *recording {
	genesis := *original
	genesis.Parameters.RevealMode = protocol.RevealEscrow
	r := &recording{
		genesis: &genesis, network: protocoltest.NewNetwork(&genesis),
		traderKeys: make([]*signature.PrivateKey, len(genesis.Traders)), subkeys: make([]*crypto.Subkeys, len(genesis.Traders)),
	}
	parallel.ForEach(len(genesis.Traders), func(trader int) {
		r.traderKeys[trader] = workload.DeriveTraderKey(protocol.TraderID(trader))
		r.subkeys[trader] = escrowtest.NewSubkeys(r.network, recordedEpoch, protocol.TraderID(trader), genesis.Traders[trader].Key)
	})
	for gateway := range genesis.Gateways {
		r.nextHeaders = append(r.nextHeaders, protocol.ChunkHeader{Gateway: uint16(gateway), Incarnation: 1})
		genesis.Gateways[gateway].Key.MarkFrequent()
	}
	return r
}

func (r *recording) addBatch(b testing.TB, input *protocol.BatchInput) {
	number, envelopes := r.state.CutBatch+1, make([]protocol.Envelope, len(input.Envelopes))
	expiryBatch := number + uint64(envelopeLifetime/r.network.Parameters.BatchInterval())
	parallel.ForEach(len(envelopes), func(i int) {
		source := &input.Envelopes[i]
		envelopes[i] = protocol.Envelope{
			Trader: source.Trader, Nonce: source.Nonce, ExpiryBatch: expiryBatch, SizeClass: source.SizeClass, IsGatewayBound: true, ClientID: protocol.MaxClientID,
		}
		r.subkeys[source.Trader].SealCompact(&envelopes[i], protocol.KeySalt(source.ID[:]), source.Body, crypto.NarrowPadding)
		envelopes[i].SignForGateway(r.network, r.traderKeys[source.Trader], r.selectGateway(source.Trader))
	})
	batch := recordedBatch{shares: make([]crypto.Vector, len(r.network.Matchers)), shareDigests: make([]protocol.Hash, len(r.network.Matchers))}
	parallel.Run(len(batch.shares), len(batch.shares), func(matcher int) {
		batch.shares[matcher] = make(crypto.Vector, len(envelopes)*crypto.KeyBytes)
		escrowtest.NewKeyring(r.network, recordedEpoch, matcher).ComputeShares(r.network, envelopes, batch.shares[matcher])
		batch.shareDigests[matcher] = escrow.HashVector(batch.shares[matcher])
	})
	rand.New(rand.NewPCG(number, 0)).Shuffle(len(envelopes), func(i, j int) { envelopes[i], envelopes[j] = envelopes[j], envelopes[i] })
	report := &sequencer.Report{Content: sequencer.Content{MarkerID: sequencer.CutOf(number), ClockMS: input.TimeMS}}
	for gateway := range r.nextHeaders {
		bound := slices.DeleteFunc(slices.Clone(envelopes), func(e protocol.Envelope) bool { return int(r.selectGateway(e.Trader)) != gateway })
		for part := range slices.Chunk(bound, min(len(envelopes) / *chunksPerBatch + 1, protocol.MaxChunkEnvelopes)) {
			chunk := r.signChunk(gateway, part)
			batch.chunks, report.Chunks = append(batch.chunks, chunk.Encoded), append(report.Chunks, sequencer.NewReference(chunk))
		}
	}
	r.finish(b, number, batch, report)
}
func (r *recording) finish(b testing.TB, number uint64, batch recordedBatch, report *sequencer.Report) {
	if number == 1 {
		report.Definition = escrowtest.NewDefinition(r.network, number)
	}
	state, decisions, err := r.state.Apply(r.network, []sequencer.Marker{slices.Repeat([]*sequencer.Report{report}, r.network.Quorum())})
	require.NoError(b, err)
	require.Len(b, decisions[0].Chunks, len(batch.chunks))
	// The batch before the first epoch has no close marker here.
	state.ClosedBatch = number
	batch.block = &ordering.Block{Position: ordering.Position{State: state}, Decisions: decisions}
	batch.block.BlockID.Height = number
	r.state, r.batches = state, append(r.batches, batch)
}

func (r *recording) selectGateway(trader protocol.TraderID) uint16 {
	return uint16(int(trader) % len(r.nextHeaders))
}

func (r *recording) signChunk(gateway int, envelopes []protocol.Envelope) *protocol.Chunk {
	header := &r.nextHeaders[gateway]
	chunk := protocol.NewCommitChunk(r.network, protocoltest.DeriveKey("gateway", gateway), *header, envelopes)
	header.Sequence, header.Previous = header.Sequence+1, chunk.Digest
	return chunk
}

func newRecording0(original *protocol.Genesis) *recording {
	genesis := *original
	genesis.Parameters.RevealMode = protocol.RevealEscrow
	r := &recording{genesis: &genesis, network: protocoltest.NewNetwork(&genesis)}
	for gateway := range genesis.Gateways { genesis.Gateways[gateway].Key.MarkFrequent() }
	return r
}
