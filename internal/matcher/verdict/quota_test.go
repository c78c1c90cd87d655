package verdict_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const admitted, overQuota = protocol.VerdictAdmitted, protocol.VerdictOverQuota

// newStateWithQuota returns a state before batch lag + 1, in which trader 1 has the keys 1 to 3.
func newStateWithQuota(rules protocol.RulesVersion, slotCount uint32) *verdict.State {
	amended := newNetworkWithRules(protocol.Rules1)
	protocoltest.Amend(amended, lag+1, protocol.SetParameters("rules_version", fmt.Sprint(rules)))
	state := verdict.New(amended, protocoltest.NewGenesis())
	for range lag {
		getVerdicts(state)
	}
	state.RecordResult(1, []protocol.AdmissionUpdate{
		{Kind: protocol.AdmissionAddKey, Trader: 1, Key: protocoltest.DeriveKey("trader", 2).PublicKey()},
		{Kind: protocol.AdmissionAddKey, Trader: 1, Key: protocoltest.DeriveKey("trader", 3).PublicKey()},
		{Kind: protocol.AdmissionSetQuota, Trader: 1, QuotaSlots: slotCount},
	})
	return state
}

func TestEachKeyHasOneOperationBeyondTheQuota(t *testing.T) {
	var envelopes []protocol.Envelope
	for nonce, sent := range []struct {
		keyIndex  int
		sizeClass uint8
	}{{2, 2}, {2, 0}, {1, 1}, {1, 0}, {1, 0}, {3, 0}, {3, 0}} {
		envelopes = append(envelopes, sealEnvelope(protocol.Reveal{Trader: 1, Nonce: uint64(nonce)}, sent.keyIndex, lag+1, sent.sizeClass))
	}
	for rules, first := range map[protocol.RulesVersion]protocol.VerdictCode{protocol.Rules3: overQuota, protocol.Rules4: admitted} {
		expected := newVerdicts(lag+1, admitted, overQuota, overQuota, first, overQuota, first, overQuota)
		require.Equal(t, expected, getVerdicts(newStateWithQuota(rules, 4), envelopes...), "rules %d", rules)
	}
}

// An escrowed key operation takes three slots.
func TestEveryQuotaAdmitsAKeyOperation(t *testing.T) {
	envelope := newEnvelope(1, 0, 0)
	envelope.SlotBytes = protocol.MaxBodyBytesPerSlot
	require.Equal(t, 3, envelope.QuotaSlots())
	chunk := verdict.HashChunk(network, &protocol.Chunk{Envelopes: []protocol.Envelope{envelope}})
	chunk.AdoptSignatures(nil)
	for rules, expected := range map[protocol.RulesVersion]protocol.VerdictCode{protocol.Rules3: overQuota, protocol.Rules4: admitted} {
		cut := newStateWithQuota(rules, 1).Decide(verdict.Terms{}, []verdict.GatewayChunks{{Chunks: []*verdict.CheckedChunk{chunk}}})
		require.Equal(t, newVerdicts(lag+1, expected), cut.BuildNotice(0, nil).Verdicts, "rules %d", rules)
	}
}

func TestEachKeyHasOneSmallEnvelopeBeyondTheQuota(t *testing.T) {
	var envelopes []protocol.Envelope
	for nonce, sent := range []struct {
		keyIndex  int
		sizeClass uint8
	}{{1, 2}, {2, 2}, {1, 0}, {1, 0}, {2, 1}, {2, 0}, {3, 0}} {
		envelopes = append(envelopes, sealEnvelope(protocol.Reveal{Trader: 1, Nonce: uint64(nonce)}, sent.keyIndex, lag+1, sent.sizeClass))
	}
	for rules, expected := range map[protocol.RulesVersion][]protocol.VerdictCode{
		protocol.Rules5: {admitted, overQuota, overQuota, overQuota, overQuota, admitted, admitted},
		protocol.Rules6: {admitted, overQuota, admitted, overQuota, admitted, overQuota, admitted},
	} {
		require.Equal(t, newVerdicts(lag+1, expected...), getVerdicts(newStateWithQuota(rules, 4), envelopes...), "rules %d", rules)
	}
}
