package protocol_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/protocol"
)

func TestScopedKeyFixtures(t *testing.T) {
	// The tests of the TypeScript SDK have the same values.
	scope := &protocol.KeyScope{FirstAccount: 100, LastAccount: 199, Instruments: []protocol.InstrumentID{1, 300}, MaxOrderValue: 5000, ExpiryMS: 1_800_000_000_000}
	operations := []protocol.Operation{
		{Kind: protocol.OperationAddKey, Key: protocol.PublicKey{7}, TradeOnly: true, Scope: scope},
		{Kind: protocol.OperationAddKey, Key: protocol.PublicKey{7}, ReadOnly: true, Scope: &protocol.KeyScope{LastAccount: protocol.MaxAccounts - 1}},
	}
	body := protocol.AppendBody(nil, operations...)
	fixture.CheckBytes(t, "body_scoped_keys", body)
	decoded, err := protocol.DecodeBody(nil, body)
	require.NoError(t, err)
	require.Equal(t, operations, decoded)
	require.Equal(t, protocol.Rules5, decoded[0].GetMinRules())
	key := protocol.TraderKey{Key: protocol.PublicKey{7}, TradeOnly: true, Scope: scope}
	checkRecordFixture(t, "record_scoped_key_added", protocol.SectionTrader, protocol.Record{Kind: protocol.RecordKeyAdded, Key: key})
}

func TestInvalidScopeDoesNotDecode(t *testing.T) {
	for message, scope := range map[string]protocol.KeyScope{
		"last account is 1":          {FirstAccount: 2, LastAccount: 1},
		"last account is 1073741824": {LastAccount: protocol.MaxAccounts},
		"instruments are [2 2]":      {Instruments: []protocol.InstrumentID{2, 2}},
		"instruments is 9":           {Instruments: []protocol.InstrumentID{1, 2, 3, 4, 5, 6, 7, 8, 9}},
		"max order value is -1":      {MaxOrderValue: -1},
		"expiry is":                  {ExpiryMS: math.MaxInt64},
	} {
		require.ErrorContains(t, scope.Validate(), message)
		_, err := protocol.DecodeBody(nil, protocol.AppendBody(nil, protocol.Operation{Kind: protocol.OperationAddKey, TradeOnly: true, Scope: &scope}))
		require.Error(t, err, message)
	}
}
