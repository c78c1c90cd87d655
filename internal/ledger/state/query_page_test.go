package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestPagesOfOneBatchAgreeWithTheModelWhileBatchesAreApplied(t *testing.T) {
	generator := ledgertest.NewGenerator(t, protocoltest.NewGenesis(), 3)
	state := New(Config{Genesis: generator.Genesis, Shards: allShards})
	// A read outlasts the versions that are kept without one.
	readPage := func(query *ledgerrpc.Query) ledgerrpc.Reply {
		for range settledVersionCount - 5 {
			require.NoError(t, state.Apply(generator.GenerateBatch()))
		}
		reply := state.AnswerQuery(query)
		require.Equal(t, ledgerrpc.StatusOK, reply.Status)
		require.LessOrEqual(t, len(reply.Balances)+len(reply.Orders), query.Limit)
		return reply
	}
	for trader := range protocol.TraderID(protocoltest.TraderCount) {
		accounts := []protocol.AccountID{protocol.AccountID(2 * trader), protocol.AccountID(2*trader + 1)}
		query := ledgerrpc.Query{Kind: ledgerrpc.QueryBalances, Batch: state.Batch(), Trader: trader, Accounts: accounts, Limit: 2}
		var balances []ledgerrpc.Balance
		for reply := readPage(&query); ; reply = readPage(&query) {
			if balances = append(balances, reply.Balances...); !reply.HasMore {
				break
			}
			query.Accounts, query.FirstAsset = accounts[reply.NextBalance.Account-accounts[0]:], reply.NextBalance.Asset
		}
		require.Equal(t, generator.ComputeBalances(query.Batch, accounts), balances)

		query = ledgerrpc.Query{Kind: ledgerrpc.QueryOpenOrders, Batch: state.Batch(), Trader: trader, Limit: 1}
		var orders []ledgerrpc.OpenOrder
		for reply := readPage(&query); ; reply = readPage(&query) {
			if orders = append(orders, reply.Orders...); !reply.HasMore {
				break
			}
			query.FirstOrderID = reply.Orders[0].ClientOrderID + 1
		}
		require.Equal(t, generator.ComputeOpenOrders(query.Batch, trader), orders)
	}
}

func TestStateStaysReadableForTheSameTimeWithShorterBatches(t *testing.T) {
	const pageInterval, pageCount = 4800 * time.Millisecond, 12
	for _, intervalMS := range []int{200, 50} {
		genesis := protocoltest.NewGenesis()
		genesis.Parameters.BatchIntervalMS = intervalMS
		generator, state := ledgertest.NewGenerator(t, genesis, 4), New(Config{Genesis: genesis, Shards: allShards})
		for page := range pageCount {
			for range pageInterval / genesis.Parameters.BatchInterval() {
				require.NoError(t, state.Apply(generator.GenerateBatch()))
			}
			require.Equal(t, ledgerrpc.StatusOK, state.AnswerQuery(&ledgerrpc.Query{Kind: ledgerrpc.QueryTrader}).Status, "page %d with batches of %d ms", page, intervalMS)
		}
	}
}

func TestReadsKeepABoundedNumberOfVersions(t *testing.T) {
	generator := ledgertest.NewGenerator(t, protocoltest.NewGenesis(), 4)
	state := New(Config{Genesis: generator.Genesis, Shards: allShards})
	for batch := 1; batch <= maxLeasedVersionCount+1; batch++ {
		require.NoError(t, state.Apply(generator.GenerateBatch()))
		require.Equal(t, batch <= maxLeasedVersionCount, state.AnswerQuery(&ledgerrpc.Query{Kind: ledgerrpc.QueryTrader}).Status == ledgerrpc.StatusOK)
	}
	require.Len(t, state.undoLogs, state.minVersionCount)
}
