package ledgerrpc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

func TestTraderRowHoldsAnyNumberOfKeys(t *testing.T) {
	trader := Trader{Accounts: []AccountRange{{First: 4, Count: 2}}, Limits: protocol.Limits{protocol.LimitUniqueOrderIDs: 9}}
	for i := range protocol.MaxKeysPerTrader {
		trader.Keys = append(trader.Keys, protocol.TraderKey{Key: protocol.PublicKey{byte(i)}, ReadOnly: true, Scope: &protocol.KeyScope{LastAccount: 4}})
		decoder := codec.NewDecoder(trader.Append(nil))
		require.Equal(t, trader, ReadTrader(decoder))
		require.NoError(t, decoder.Finish())
	}
}
