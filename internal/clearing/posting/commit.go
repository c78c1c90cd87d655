package posting

import (
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/clearing/routing"
	"kiwara.example/kiwara/internal/clearing/state"
	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// Commit applies the last Run to the orders and the balances. An error means that an invariant is violated.
func (s *Step) Commit() error {
	if !s.hasCommittedParts {
		parallel.Low.Run(s.countCommitParts(), routing.CountWorkersFor(s.traderStep.Ranges), s.commitPart)
	}
	s.hasCommittedParts = false
	for _, task := range s.tasks {
		s.BalanceCount += task.addedBalanceCount
		for _, change := range task.sponsorshipChanges {
			s.Traders[change.Sponsor-1].SponsoringCount += change.Delta
		}
		for _, effects := range task.source.Effects {
			s.TrackIDLogs(effects.Sender)
		}
	}
	return s.joinViolations(nil)
}

func (s *Step) countCommitParts() int { return 1 + len(s.tasks) }

// commitPart commits the market data, or else a task. Calls for different indexes may be concurrent.
func (s *Step) commitPart(index int) {
	if index == 0 {
		s.auctionStep.CommitMarketData()
	} else {
		s.tasksByWeight[index-1].commit()
	}
}

const commitGroupSize = 2 * container.PrefetchGroupSize

// commit applies the new orders, the executions and the postings of the final result to the task's traders.
func (t *task) commit() {
	t.step.InsertOrders(t.source.RestingOrders)
	t.commitExecutions()
	t.commitPostings()
	for _, effects := range t.source.Effects {
		t.selectTrader(effects.Sender)
		t.trader.IDLogs[portfolio.MovementIDs].RemoveExpired(t.step.Header.TimeMS, 2*len(effects.UsedIDs[portfolio.MovementIDs]))
		for kind := range portfolio.IDKindCount {
			for _, used := range effects.UsedIDs[kind] {
				t.trader.AddUsedID(kind, used)
			}
		}
	}
}

// commitExecutions applies the fills of the lasting executions.
func (t *task) commitExecutions() {
	step := t.step
	var group fillGroup
	commitGroup := func() {
		step.PrefetchTargets(group.targets[:group.count])
		for i := range group.count {
			group.targets[i].Owner.CommitFill(&group.fills[i], &step.Instruments[group.fills[i].Instrument])
		}
		group.count = 0
	}
	for keys := t.executions.Keys; len(keys) > 0; {
		traderKeys, lastingBytes := t.measureFirstTrader(keys)
		owner := &step.Traders[t.executions.GetMessage(keys[0]).Trader]
		keys = keys[len(traderKeys):]
		if lastingBytes > step.Thresholds.SharedCommitBytes {
			t.commitSweep(owner, traderKeys)
		} else if lastingBytes > 0 {
			t.queueFills(&group, owner, traderKeys, commitGroup)
		}
	}
	commitGroup()
}

// measureFirstTrader returns the keys of the first trader in keys, and the length of its lasting executions' records.
func (t *task) measureFirstTrader(keys []uint64) (traderKeys []uint64, lastingBytes int) {
	id := t.executions.GetMessage(keys[0]).Trader
	for i, key := range keys {
		x := t.executions.GetMessage(key)
		if x.Trader != id {
			return keys[:i], lastingBytes
		}
		if x.IsLasting {
			lastingBytes += x.CountRecordBytes()
		}
	}
	return keys, lastingBytes
}

// fillGroup holds fills whose cache misses overlap.
type fillGroup struct {
	fills   [commitGroupSize]protocol.Fill
	targets [commitGroupSize]state.OrderTarget
	count   int
}

// queueFills adds the lasting fills of the executions under keys to group, and calls commit whenever that is full.
func (t *task) queueFills(group *fillGroup, owner *portfolio.Trader, keys []uint64, commit func()) {
	for _, key := range keys {
		x := t.executions.GetMessage(key)
		if !x.IsLasting {
			continue
		}
		for decoder := codec.NewDecoder(t.step.auctionStep.GetExecutionRecords(x)); decoder.Remaining() > 0; {
			decoder.Uint8() // The kind of record.
			fill, target := &group.fills[group.count], &group.targets[group.count]
			*fill = protocol.ReadFill(decoder)
			target.Owner, target.ClientOrderID = owner, fill.ClientOrderID
			group.count++
			if group.count == commitGroupSize {
				commit()
			}
		}
	}
}

// commitSweep is commitExecutions for one trader with many fills. All workers reduce the orders, which changes no index.
func (t *task) commitSweep(owner *portfolio.Trader, keys []uint64) {
	const partKeys = 256
	closedSlots := make([][]uint32, (len(keys)+partKeys-1)/partKeys)
	parallel.Low.Run(len(closedSlots), routing.CountWorkers(), func(part int) {
		var group fillGroup
		reduceOrders := func() {
			state.PrefetchOrders(group.targets[:group.count])
			closedSlots[part] = owner.ReduceOrders(closedSlots[part], group.fills[:group.count], t.step.Instruments)
			group.count = 0
		}
		t.queueFills(&group, owner, keys[part*partKeys:min((part+1)*partKeys, len(keys))], reduceOrders)
		reduceOrders()
	})
	owner.RemoveReducedOrders(slices.Concat(closedSlots...))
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
		step.MakeHoldingWritable(posted.trader, posted.holding)
		owner.Balances.AddBalance(posted.holding, posted.delta)
		t.addedBalanceCount += owner.Balances.CountBalances() - previousCount
		h := &owner.Balances.Holdings[posted.holding]
		t.sponsorshipChanges = owner.Balances.UpdateSponsor(h, posted.sponsor, t.sponsorshipChanges)
		// A partly filled buy may reserve one unit more than it can still cost.
		if h.Reserved < 0 || h.Reserved-max(0, h.Balance) > int64(owner.Orders.CountOrders()) {
			t.violation = fmt.Errorf("account %d has balance %d and reservation %d of asset %d", h.Key.Account(), h.Balance, h.Reserved, h.Key.Asset())
		}
		isLastOfOwner := i+1 == len(t.postings) || t.postings[i+1].trader != posted.trader
		if isLastOfOwner && owner.HasExcessEmptyHoldings(step.Version) {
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
