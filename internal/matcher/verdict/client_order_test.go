package verdict_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func newClientEnvelope(trader int, clientID uint32, nonce, expiryBatch uint64) protocol.Envelope {
	envelope := protocol.Envelope{Trader: protocol.TraderID(trader), IsGatewayBound: true, ClientID: clientID, Nonce: nonce, ExpiryBatch: expiryBatch}
	envelope.SignForGateway(network, protocoltest.DeriveKey("trader", trader), 0)
	return envelope
}

func TestOrderExpiresOnceItsCancelIsAdmitted(t *testing.T) {
	state := newState()
	order, cancel := newClientEnvelope(1, 7, 10, 5), newClientEnvelope(1, 7, 11, 5)
	require.Equal(t, newVerdicts(1, protocol.VerdictAdmitted), getVerdicts(state, cancel))
	cut := admit(state, []protocol.Envelope{order, order})
	require.Equal(t, newVerdicts(2, protocol.VerdictExpired, protocol.VerdictExpired), cut.BuildNotice(0, nil).Verdicts)
	require.Empty(t, cut.Input.Envelopes)

	others := []protocol.Envelope{newClientEnvelope(1, 8, 9, 5), newClientEnvelope(1, 0, 8, 5), newClientEnvelope(2, 7, 10, 5)}
	require.Equal(t, newVerdicts(3, protocol.VerdictAdmitted, protocol.VerdictAdmitted, protocol.VerdictAdmitted), getVerdicts(state, others...))
}

func TestSnapshotKeepsAClientsOrder(t *testing.T) {
	for name, rules := range map[string]protocol.RulesVersion{"snapshot_client_id": protocol.Rules4, "snapshot_v3": protocol.Rules5} {
		encoded := buildClientSnapshot(rules)
		fixture.CheckBytes(t, name, encoded)
		restored, err := verdict.Restore(newNetworkWithRules(rules), encoded)
		require.NoError(t, err)
		require.Equal(t, newVerdicts(3, protocol.VerdictExpired), getVerdicts(restored, newClientEnvelope(1, 7, 10, 6)), "the later envelope has expired")
	}
}

func buildClientSnapshot(rules protocol.RulesVersion) []byte {
	state := verdict.New(newNetworkWithRules(rules), protocoltest.NewGenesis())
	getVerdicts(state, newClientEnvelope(1, 7, 11, 1))
	getVerdicts(state)
	state.RecordResult(1, nil)
	return state.RecordResult(2, nil).Append(nil)
}

// Copies are delayed and repeated at random. Each gets the verdict that its client's order requires, also after a restore.
func TestNoEnvelopeIsAdmittedAfterALaterOneOfItsClient(t *testing.T) {
	type client struct {
		trader protocol.TraderID
		id     uint32
	}
	rules4Network, random := newNetworkWithRules(protocol.Rules4), rand.New(rand.NewPCG(3, 4))
	continuous, restored := verdict.New(rules4Network, protocoltest.NewGenesis()), verdict.New(rules4Network, protocoltest.NewGenesis())
	var sealed []protocol.Envelope
	highestNonces, isDecided, overtakenCount := map[client]uint64{}, map[uint64]bool{}, 0
	for batch := uint64(1); batch <= 200; batch++ {
		for range 5 {
			id := random.Uint32N(4)
			const clockOffset = 100_000
			sealed = append(sealed, newClientEnvelope(1+random.IntN(2), id, uint64(id)*clockOffset+uint64(len(sealed)), batch+random.Uint64N(maxExpiry+1)))
		}
		var sent []protocol.Envelope
		for _, envelope := range sealed {
			if envelope.ExpiryBatch >= batch && random.IntN(3) == 0 {
				sent = append(sent, envelope)
			}
		}
		verdicts := getVerdicts(continuous, sent...)
		require.Equal(t, verdicts, getVerdicts(restored, sent...), "batch %d", batch)
		for i, envelope := range sent {
			isOvertaken := envelope.ClientID != 0 && !isDecided[envelope.Nonce] && envelope.Nonce < highestNonces[client{envelope.Trader, envelope.ClientID}]
			require.Equal(t, isOvertaken, verdicts[i].Code == protocol.VerdictExpired, "batch %d, nonce %d", batch, envelope.Nonce)
			if isOvertaken {
				overtakenCount++
			}
		}
		for i, envelope := range sent {
			isDecided[envelope.Nonce] = verdicts[i].Code.IsFinal()
			if key := (client{envelope.Trader, envelope.ClientID}); verdicts[i].Code == protocol.VerdictAdmitted {
				highestNonces[key] = max(highestNonces[key], envelope.Nonce)
			}
		}
		expected, actual := continuous.RecordResult(batch, nil), restored.RecordResult(batch, nil)
		if expected != nil {
			require.Equal(t, expected.Append(nil), actual.Append(nil), "batch %d", batch)
			var err error
			restored, err = verdict.Restore(rules4Network, actual.Append(nil))
			require.NoError(t, err)
		}
	}
	require.Greater(t, overtakenCount, 50)
}

func TestClientIDDoesNotExtendTheUseOfANonce(t *testing.T) {
	rules4Network := newNetworkWithRules(protocol.Rules4)
	continuous := verdict.New(rules4Network, protocoltest.NewGenesis())
	getVerdicts(continuous, newClientEnvelope(1, 7, 11, 2))
	getVerdicts(continuous)
	continuous.RecordResult(1, nil)
	restored, err := verdict.Restore(rules4Network, continuous.RecordResult(2, nil).Append(nil))
	require.NoError(t, err)
	for _, state := range []*verdict.State{continuous, restored} {
		verdicts := getVerdicts(state, newClientEnvelope(1, 7, 10, 6), newClientEnvelope(1, 0, 11, 6))
		require.Equal(t, newVerdicts(3, protocol.VerdictExpired, protocol.VerdictAdmitted), verdicts)
	}
}

// The client IDs vary the order of the three envelope IDs.
func TestOvertakenCopyDoesNotUseItsNonce(t *testing.T) {
	for clientID := uint32(1); clientID <= 20; clientID++ {
		state := newState()
		getVerdicts(state, newClientEnvelope(1, clientID, 11, 5))
		overtaken, first, second := newClientEnvelope(1, clientID, 10, 5), newClientEnvelope(1, 100+clientID, 10, 5), newClientEnvelope(1, 0, 10, 5)
		if first.ID(network).Compare(second.ID(network)) > 0 {
			first, second = second, first
		}
		expected := newVerdicts(2, protocol.VerdictExpired, protocol.VerdictExpired, protocol.VerdictAdmitted, protocol.VerdictNonceReused)
		require.Equal(t, expected, getVerdicts(state, overtaken, overtaken, first, second), "client ID %d", clientID)
	}
}
