package exchange

import "kiwara.example/kiwara/internal/protocol"

// These sizes are part of the market rules. Each is about what one item costs a matcher, with its indexes and a snapshot.
const (
	orderStateBytes      = 512
	balanceStateBytes    = 64
	accountStateBytes    = 8
	movementIDStateBytes = 128
)

// guaranteedLimits is the part of the state that each trader may always use: 62 KiB.
var guaranteedLimits = protocol.Limits{
	protocol.LimitOpenOrders:        64,
	protocol.LimitAccounts:          256,
	protocol.LimitBalances:          256,
	protocol.LimitSponsoredBalances: 64,
	protocol.LimitMovementIDs:       64,
}

// computeStateBytes must not be called after step 1 has started.
func (e *Exchange) computeStateBytes() int64 {
	orderCount := 0
	for id := range e.books {
		orderCount += e.books[id].countOrders()
	}
	return orderStateBytes*int64(orderCount) + balanceStateBytes*int64(e.balanceCount) +
		accountStateBytes*int64(len(e.owners)) + movementIDStateBytes*int64(e.movementLogs.entryCount)
}

// applyStateLimit lowers the running batch's default limits to guaranteedLimits if the state is at its limit.
func (e *Exchange) applyStateLimit() {
	e.batch.stateBytes = e.computeStateBytes()
	if e.batch.stateBytes < e.batch.parameters.GetStateLimitBytes() {
		return
	}
	for _, guaranteed := range guaranteedLimits.ListSet() {
		e.batch.defaultLimits[guaranteed.Kind] = min(e.batch.defaultLimits[guaranteed.Kind], guaranteed.Value)
	}
}
