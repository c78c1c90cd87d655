package exchange

import "kiwara.example/kiwara/internal/protocol"

// A balance of one unit costs its sender almost nothing, so only a limit bounds the memory that balances take. These
// constants are part of the market rules.
const (
	baseBalanceLimit       = 1 << 25
	balanceLimitPerAccount = 16
	// Orders of a trader with fewer than guaranteedTraderBalances balances are not subject to the limit.
	guaranteedTraderBalances = 1 << 16
)

// countBalances returns the number of non-zero balances.
func (s *balanceStore) countBalances() int { return len(s.holdings) - 1 - s.emptyCount }

func (e *Exchange) countBalances() (count int) {
	for id := range e.traders {
		count += e.traders[id].balances.countBalances()
	}
	return count
}

func (e *Exchange) isAtBalanceLimit() bool {
	return e.balanceCount >= baseBalanceLimit && (e.balanceCount-baseBalanceLimit)/balanceLimitPerAccount >= len(e.owners)
}

// isOrderOverBalanceLimit reports whether the limit forbids the balance that a fill of request would create.
func (t *traderTask) isOrderOverBalanceLimit(request *protocol.Order) bool {
	e, balances := t.exchange, &t.trader.balances
	return e.isAtBalanceLimit() && balances.countBalances() >= guaranteedTraderBalances &&
		balances.getBalance(request.Account, e.instruments[request.Instrument].reservedAsset(request.Side.Opposite())) == 0
}

// isTransferOverBalanceLimit reports whether the limit forbids the balance that a transfer to destination would create.
// Step 1 may call it for an account of another task, because no balance changes before Commit.
func (e *Exchange) isTransferOverBalanceLimit(destination protocol.AccountID, asset protocol.AssetID) bool {
	if !e.isAtBalanceLimit() {
		return false
	}
	e.holdingsMutex.RLock()
	defer e.holdingsMutex.RUnlock()
	return e.traders[e.owners[destination]].balances.getBalance(destination, asset) == 0
}

// truncateHoldings removes the holdings of id from index length on. Step 1 may call it for a trader of its task.
func (e *Exchange) truncateHoldings(id protocol.TraderID, length int) {
	if balances := &e.traders[id].balances; length < len(balances.holdings) {
		e.holdingsMutex.Lock()
		defer e.holdingsMutex.Unlock()
		balances.truncate(length)
	}
}
