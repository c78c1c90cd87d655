package posting

import (
	"fmt"

	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/clearing/state"
	"kiwara.example/kiwara/internal/clearing/trading"
	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
)

// Commit applies the last Run to the orders and the balances. An error means that an invariant is violated.
func (s *Step) Commit() error {
	s.traderStep.RunTasksWith(s.auctionStep.CommitMarketData, func(source *trading.Task) { s.tasksByWeight[source.Rank].commit() })
	for _, task := range s.tasks {
		s.BalanceCount += task.addedBalanceCount
		for _, change := range task.sponsorshipChanges {
			s.Traders[change.Sponsor-1].SponsoringCount += change.Delta
		}
		for _, effects := range task.source.Effects {
			s.TrackMovementLog(effects.Sender)
		}
	}
	return s.joinViolations(nil)
}

const commitGroupSize = 2 * container.PrefetchGroupSize

// commit applies the new orders, the executions and the postings of the final result to the task's traders.
func (t *task) commit() {
	t.step.InsertOrders(t.source.RestingOrders)
	t.commitExecutions()
	t.commitPostings()
	for _, effects := range t.source.Effects {
		t.selectTrader(effects.Sender)
		t.trader.MovementIDs.RemoveExpired(t.step.Header.TimeMS, 2*len(effects.UsedMovementIDs))
		for _, used := range effects.UsedMovementIDs {
			t.trader.AddMovementID(used)
		}
	}
}

// commitExecutions applies the fills of the lasting executions.
func (t *task) commitExecutions() {
	step := t.step
	var fills [commitGroupSize]protocol.Fill
	targets := make([]state.OrderTarget, 0, commitGroupSize)
	commitGroup := func() {
		step.PrefetchTargets(targets)
		for i := range targets {
			targets[i].Owner.CommitFill(&fills[i], &step.Instruments[fills[i].Instrument])
		}
		targets = targets[:0]
	}
	for _, key := range t.executions.Keys {
		x := t.executions.GetMessage(key)
		if !x.IsLasting {
			continue
		}
		step.auctionStep.VisitFills(x, func(fill protocol.Fill) {
			fills[len(targets)] = fill
			targets = append(targets, state.OrderTarget{Owner: &step.Traders[x.Trader], ClientOrderID: fill.ClientOrderID})
			if len(targets) == commitGroupSize {
				commitGroup()
			}
		})
	}
	commitGroup()
}

// commitPostings must follow every change of a reservation, because it checks that each balance covers its own.
func (t *task) commitPostings() {
	step := t.step
	t.addedBalanceCount, t.sponsorshipChanges = 0, t.sponsorshipChanges[:0]
	for i, posted := range t.postings {
		if i%container.PrefetchGroupSize == 0 {
			step.prefetchPostings(t.postings[i:min(i+container.PrefetchGroupSize, len(t.postings))])
		}
		owner := &step.Traders[posted.trader]
		previousCount := owner.Balances.CountBalances()
		owner.Balances.AddBalance(posted.holding, posted.delta)
		t.addedBalanceCount += owner.Balances.CountBalances() - previousCount
		h := &owner.Balances.Holdings[posted.holding]
		t.sponsorshipChanges = owner.Balances.UpdateSponsor(h, posted.sponsor, t.sponsorshipChanges)
		// A partly filled buy may reserve one unit more than it can still cost.
		if h.Reserved < 0 || h.Reserved-max(0, h.Balance) > int64(owner.Orders.CountOrders()) {
			t.violation = fmt.Errorf("account %d has balance %d and reservation %d of asset %d", h.Key.Account(), h.Balance, h.Reserved, h.Key.Asset())
		}
		if i+1 == len(t.postings) || t.postings[i+1].trader != posted.trader {
			owner.FreeEmptyHoldings()
		}
	}
}

func (s *Step) prefetchPostings(group []netPosting) {
	for _, posted := range group {
		memory.Prefetch(&s.Traders[posted.trader].Balances)
	}
	for _, posted := range group {
		memory.Prefetch(&s.Traders[posted.trader].Balances.Holdings[posted.holding])
	}
}
