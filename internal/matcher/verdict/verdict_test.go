package verdict_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/merkle"
	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const (
	lag              = 3
	quotaSlots       = 4
	maxExpiry        = 6
	snapshotInterval = 2
)

var network = func() *protocol.Network {
	network := protocoltest.NewFixtureNetwork()
	parameters := &network.Parameters
	parameters.MaxUnsettledBatches, parameters.TraderQuotaSlots = lag, quotaSlots
	parameters.MaxExpiryBatches, parameters.SnapshotIntervalBatches = maxExpiry, snapshotInterval
	return network
}()

func newState() *verdict.State { return verdict.New(network, protocoltest.NewGenesis()) }

func sealEnvelope(reveal protocol.Reveal, keyIndex int, expiryBatch uint64, sizeClass uint8) protocol.Envelope {
	envelope := protocol.Envelope{
		Trader: reveal.Trader, Nonce: reveal.Nonce, ExpiryBatch: expiryBatch, SizeClass: sizeClass, Commitment: reveal.Commitment(network),
	}
	envelope.Sign(network, protocoltest.DeriveKey("trader", keyIndex))
	return envelope
}

func newEnvelope(nonce uint64, salt byte, sizeClass uint8) protocol.Envelope {
	return sealEnvelope(protocol.Reveal{Trader: 1, Nonce: nonce, Salt: protocol.Salt{salt}}, 1, 5, sizeClass)
}

func admit(state *verdict.State, chunks ...[]protocol.Envelope) *verdict.Cut {
	defer state.Commit()
	return decideCut(state, chunks...)
}

// decideCut decides a batch of one chunk per gateway.
func decideCut(state *verdict.State, chunks ...[]protocol.Envelope) *verdict.Cut {
	gateways := make([]verdict.GatewayChunks, len(chunks))
	for i, envelopes := range chunks {
		chunk := protocol.NewCommitChunk(network, protocoltest.DeriveKey("gateway", i), protocol.ChunkHeader{Gateway: uint16(i)}, envelopes)
		gateways[i].Chunks = []*verdict.CheckedChunk{verdict.CheckChunk(network, chunk)}
	}
	cut := state.Decide(verdict.Terms{}, gateways)
	cut.BuildInput()
	return cut
}

func getVerdicts(state *verdict.State, envelopes ...protocol.Envelope) []protocol.Verdict {
	return admit(state, envelopes).BuildNotice(0, nil).Verdicts
}

func newVerdicts(batch uint64, codes ...protocol.VerdictCode) (verdicts []protocol.Verdict) {
	for _, code := range codes {
		verdicts = append(verdicts, protocol.Verdict{Code: code, Batch: batch})
	}
	return verdicts
}

func TestCopyWithBadSignatureDoesNotShadowTheEnvelope(t *testing.T) {
	state, genuine := newState(), newEnvelope(1, 0, 0)
	forged := genuine
	forged.Signature[0] ^= 1
	require.Equal(t, newVerdicts(1, protocol.VerdictBadSignature), getVerdicts(state, forged))
	require.Equal(t, newVerdicts(2, protocol.VerdictBadSignature, protocol.VerdictAdmitted), getVerdicts(state, forged, genuine))
}

func TestReplayedOverQuotaEnvelopeKeepsItsVerdict(t *testing.T) {
	state, second := newState(), newEnvelope(2, 0, 0)
	require.Equal(t, newVerdicts(1, protocol.VerdictOverQuota, protocol.VerdictAdmitted), getVerdicts(state, second, newEnvelope(1, 0, 2)))
	require.Equal(t, newVerdicts(1, protocol.VerdictOverQuota), getVerdicts(state, second))
}

func TestReplacedDecisionLeavesNoTrace(t *testing.T) {
	state, discarded := newState(), newEnvelope(1, 0, 0)
	decideCut(state, []protocol.Envelope{discarded})
	require.Equal(t, newVerdicts(1, protocol.VerdictAdmitted), getVerdicts(state, newEnvelope(2, 0, 0)))
	require.Equal(t, newVerdicts(2, protocol.VerdictAdmitted), getVerdicts(state, discarded))
}

func TestLowestIDWinsANonceWithTwoSalts(t *testing.T) {
	low, high := newEnvelope(1, 1, 0), newEnvelope(1, 2, 0)
	if low.ID(network).Compare(high.ID(network)) > 0 {
		low, high = high, low
	}
	require.Equal(t, newVerdicts(1, protocol.VerdictNonceReused, protocol.VerdictAdmitted), getVerdicts(newState(), high, low))
}

func newNetworkWithRules(rules protocol.RulesVersion) *protocol.Network {
	changed := protocoltest.NewFixtureNetwork()
	if rules > protocol.Rules1 {
		protocoltest.Amend(changed, 1, protocol.SetParameters("rules_version", fmt.Sprint(rules)))
	}
	changed.Parameters = network.Parameters
	return changed
}

func buildSnapshot(rules protocol.RulesVersion) []byte {
	state := verdict.New(newNetworkWithRules(rules), protocoltest.NewGenesis())
	getVerdicts(state, newEnvelope(7, 0, 0))
	getVerdicts(state)
	getVerdicts(state, newEnvelope(8, 0, 0))
	state.RecordResult(1, []protocol.AdmissionUpdate{{Kind: protocol.AdmissionSetQuota, Trader: 2, QuotaSlots: 1}})
	return state.RecordResult(2, nil).Append(nil)
}

func TestRestoredStateRecognizesADuplicateFromBeforeTheSnapshot(t *testing.T) {
	for name, rules := range map[string]protocol.RulesVersion{"snapshot": protocol.Rules1, "snapshot_v2": protocol.Rules3} {
		fixture.CheckBytes(t, name, buildSnapshot(rules))
		state, err := verdict.Restore(newNetworkWithRules(rules), buildSnapshot(rules))
		require.NoError(t, err)
		expected := []protocol.Verdict{
			{Code: protocol.VerdictAdmitted, Batch: 1}, {Code: protocol.VerdictNonceReused, Batch: 3}, {Code: protocol.VerdictAdmitted, Batch: 3},
		}
		require.Equal(t, expected, getVerdicts(state, newEnvelope(7, 0, 0), newEnvelope(7, 1, 0), newEnvelope(8, 0, 0)), name)
	}
}

// A compact snapshot omits expired entries, which must change neither a verdict nor a later snapshot.
func TestRestoringAtEverySnapshotChangesNothing(t *testing.T) {
	rules3Network, random := newNetworkWithRules(protocol.Rules3), rand.New(rand.NewPCG(1, 2))
	continuous, restored := verdict.New(rules3Network, protocoltest.NewGenesis()), verdict.New(rules3Network, protocoltest.NewGenesis())
	var envelopes []protocol.Envelope
	for batch := uint64(1); batch <= 60; batch++ {
		for range 4 {
			trader := 1 + random.IntN(2)
			reveal := protocol.Reveal{Trader: protocol.TraderID(trader), Nonce: random.Uint64N(12) << 60, Salt: protocol.Salt{byte(batch)}}
			envelopes = append(envelopes, sealEnvelope(reveal, trader, batch+random.Uint64N(maxExpiry), 0))
		}
		sent := envelopes[max(0, len(envelopes)-4*maxExpiry):]
		require.Equal(t, getVerdicts(continuous, sent...), getVerdicts(restored, sent...), "batch %d", batch)
		expected, actual := continuous.RecordResult(batch, nil), restored.RecordResult(batch, nil)
		if expected != nil {
			require.Equal(t, expected.Append(nil), actual.Append(nil), "batch %d", batch)
			var err error
			restored, err = verdict.Restore(rules3Network, actual.Append(nil))
			require.NoError(t, err)
		}
	}
}

func FuzzRestore(f *testing.F) {
	f.Add(buildSnapshot(protocol.Rules1))
	f.Add(buildSnapshot(protocol.Rules3))
	f.Add(buildClientSnapshot(protocol.Rules5))
	f.Fuzz(func(t *testing.T, data []byte) {
		state, err := verdict.Restore(network, data)
		require.NotEqual(t, state == nil, err == nil)
	})
}

func TestNoticeProvesEachVerdict(t *testing.T) {
	envelopes := []protocol.Envelope{newEnvelope(2, 0, 2), newEnvelope(3, 0, 0)}
	cut := admit(newState(), []protocol.Envelope{newEnvelope(1, 0, 0)}, envelopes)
	notice := cut.BuildNotice(1, protocoltest.SignQuorum(network, 1, cut.Header.Digest(network)))
	require.NoError(t, notice.Verify(network))
	require.Equal(t, newVerdicts(1, protocol.VerdictOverQuota, protocol.VerdictAdmitted), notice.Verdicts)
	var leaves []protocol.Hash
	for i, envelope := range envelopes {
		leaves = append(leaves, protocol.CutLeaf(network, envelope.ID(network), notice.Verdicts[i]))
	}
	require.Equal(t, merkle.NewTree(leaves).Root(), notice.Cut.Root)
}

func TestGatewayRootSpansSeveralSubtrees(t *testing.T) {
	envelope := newEnvelope(1, 0, 0)
	leaf := protocol.CutLeaf(network, envelope.ID(network), protocol.Verdict{Code: protocol.VerdictAdmitted, Batch: 1})
	for _, count := range []int{0, 1024, 1025, 2100, 5000} {
		chunk := verdict.HashChunk(network, &protocol.Chunk{Envelopes: slices.Repeat([]protocol.Envelope{envelope}, count)})
		chunk.AdoptSignatures(nil)
		cut := newState().Decide(verdict.Terms{}, []verdict.GatewayChunks{{Chunks: []*verdict.CheckedChunk{chunk}}})
		require.Equal(t, merkle.NewTree(slices.Repeat([]protocol.Hash{leaf}, count)).Root(), cut.BuildNotice(0, nil).Cut.Root, "%d envelopes", count)
	}
}

// model restates the package comment over the complete history.
type model struct {
	updates  [][]protocol.AdmissionUpdate
	verdicts map[protocol.Hash]protocol.Verdict
	decided  []protocol.Envelope
}

func (m *model) getVerdict(envelope protocol.Envelope, batch uint64) protocol.Verdict {
	registered, freeSlots := envelope.Key == protocoltest.DeriveKey("trader", int(envelope.Trader)).PublicKey(), quotaSlots
	for _, update := range slices.Concat(m.updates[:max(int(batch)-lag, 0)]...) {
		if update.Trader == envelope.Trader && update.Kind == protocol.AdmissionSetQuota {
			freeSlots = int(update.QuotaSlots)
		} else if update.Trader == envelope.Trader && update.Key == envelope.Key {
			registered = update.Kind == protocol.AdmissionAddKey
		}
	}
	id, nonceUsed := envelope.ID(network), false
	for _, other := range m.decided {
		if other.Trader == envelope.Trader {
			nonceUsed = nonceUsed || (other.Nonce == envelope.Nonce && other.ExpiryBatch >= batch)
			if m.verdicts[other.ID(network)] == (protocol.Verdict{Code: protocol.VerdictAdmitted, Batch: batch}) {
				freeSlots -= other.Slots()
			}
		}
	}
	verdict := protocol.Verdict{Code: protocol.VerdictAdmitted, Batch: batch}
	switch {
	case envelope.Signature == signature.Signature{}:
		verdict.Code = protocol.VerdictBadSignature
	case !registered:
		verdict.Code = protocol.VerdictUnknownKey
	case envelope.ExpiryBatch < batch:
		verdict.Code = protocol.VerdictExpired
	case envelope.ExpiryBatch > batch+maxExpiry:
		verdict.Code = protocol.VerdictExpiryTooFar
	case m.verdicts[id].Code != 0:
		return m.verdicts[id]
	case nonceUsed:
		verdict.Code = protocol.VerdictNonceReused
	case envelope.Slots() > freeSlots:
		verdict.Code = protocol.VerdictOverQuota
	}
	if verdict.Code.IsFinal() {
		m.verdicts[id], m.decided = verdict, append(m.decided, envelope)
	}
	return verdict
}

func (m *model) getVerdicts(envelopes []protocol.Envelope, batch uint64) (verdicts []protocol.Verdict) {
	for _, envelope := range slices.SortedFunc(slices.Values(envelopes), func(a, b protocol.Envelope) int {
		return cmp.Or(cmp.Compare(a.Nonce, b.Nonce), a.ID(network).Compare(b.ID(network)))
	}) {
		m.getVerdict(envelope, batch)
	}
	for _, envelope := range envelopes {
		verdicts = append(verdicts, m.getVerdict(envelope, batch))
	}
	return verdicts
}

func generateEnvelopes(random *rand.Rand, batch uint64, earlier []protocol.Envelope) (envelopes []protocol.Envelope) {
	for range 8 {
		trader := random.IntN(3)
		reveal := protocol.Reveal{Trader: protocol.TraderID(trader), Nonce: batch + random.Uint64N(12)}
		keyIndex := []int{trader, trader, trader, 3}[random.IntN(4)]
		envelopes = append(envelopes, sealEnvelope(reveal, keyIndex, batch-1+random.Uint64N(maxExpiry+3), uint8(random.IntN(3))))
		if len(earlier) > 0 && random.IntN(3) == 0 {
			envelopes = append(envelopes, earlier[max(len(earlier)-1-random.IntN(20), 0)], envelopes[0])
		}
	}
	envelopes[random.IntN(len(envelopes))].Signature = signature.Signature{}
	return envelopes
}

// The pipelined state learns each result as late as possible. The other state
// learns it at once and is replaced by each of its own snapshots.
func TestVerdictsAndSnapshotsMatchTheModel(t *testing.T) {
	codeCounts := map[protocol.VerdictCode]int{}
	for seed := range uint64(15) {
		random := rand.New(rand.NewPCG(seed, 0))
		pipelined, restored, model := newState(), newState(), &model{verdicts: map[protocol.Hash]protocol.Verdict{}}
		snapshots := map[uint64][]byte{}
		for batch := uint64(1); batch <= 30; batch++ {
			if cleared := batch - lag; batch > lag {
				if snapshot := pipelined.RecordResult(cleared, model.updates[cleared-1]); cleared%snapshotInterval == 0 {
					require.Equal(t, snapshots[cleared], snapshot.Append(nil), "seed %d", seed)
				}
			}
			envelopes := generateEnvelopes(random, batch, model.decided)
			expected, split := model.getVerdicts(envelopes, batch), random.IntN(len(envelopes))
			whole, divided := admit(restored, envelopes), admit(pipelined, envelopes[split:], envelopes[:split])
			require.Equal(t, expected, whole.BuildNotice(0, nil).Verdicts, "seed %d", seed)
			require.Equal(t, expected, slices.Concat(divided.BuildNotice(1, nil).Verdicts, divided.BuildNotice(0, nil).Verdicts))
			require.Equal(t, whole.Input, divided.Input)
			for _, verdict := range expected {
				codeCounts[verdict.Code]++
			}

			model.updates = append(model.updates, []protocol.AdmissionUpdate{{
				Kind: protocol.AdmissionUpdateKind(1 + random.IntN(3)), Trader: protocol.TraderID(random.IntN(3)),
				Key: protocoltest.DeriveKey("trader", 2+random.IntN(2)).PublicKey(), QuotaSlots: random.Uint32N(9),
			}})
			if snapshot := restored.RecordResult(batch, model.updates[batch-1]); snapshot != nil {
				snapshots[batch] = snapshot.Append(nil)
				var err error
				restored, err = verdict.Restore(network, snapshots[batch])
				require.NoError(t, err)
			}
		}
	}
	require.Len(t, codeCounts, int(protocol.VerdictExpiryTooFar), "every verdict code must occur")
}
