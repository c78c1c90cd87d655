package snapshot

import (
	"slices"
	"sync"

	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/clearing/portfolio"
)

// balanceView is one trader's holdings at a snapshot. It shares the array of the live ones, whose keys never change, and
// logs the values that later batches replace. So a snapshot takes memory for what has changed since.
type balanceView struct {
	sponsoredCount int
	// mutex guards the other fields. A batch changes a holding only after it is in replaced, and readers skip those.
	mutex    sync.Mutex
	holdings []portfolio.Holding
	// replaced is oldest first.
	replaced []replacedHolding
}

type replacedHolding struct {
	balance int64
	sponsor portfolio.SponsorID
	index   uint32
}

// saveHolding precedes a change of live[index].
func (v *balanceView) saveHolding(live []portfolio.Holding, index uint32) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	switch {
	case &live[0] != &v.holdings[0] || int(index) >= len(v.holdings):
	case len(v.replaced) < len(v.holdings):
		v.replaced = append(v.replaced, replacedHolding{live[index].Balance, live[index].Sponsor, index})
	default:
		v.holdings, v.replaced = v.restoreHoldings(nil), nil
	}
}

// readHoldings returns the keys, balances and sponsors of the holdings, in the array of buffer if it is large enough.
// As in a portfolio.BalanceStore, the first is unused.
func (v *balanceView) readHoldings(buffer []portfolio.Holding) []portfolio.Holding {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.restoreHoldings(buffer)
}

func (v *balanceView) restoreHoldings(buffer []portfolio.Holding) []portfolio.Holding {
	const isReplaced = 1
	restored := container.ResizeZeroed(buffer, len(v.holdings))
	for _, saved := range slices.Backward(v.replaced) {
		h := &restored[saved.index]
		h.Balance, h.Sponsor, h.PostingNumber = saved.balance, saved.sponsor, isReplaced
	}
	for i := range restored {
		h, live := &restored[i], &v.holdings[i]
		h.Key = live.Key
		if h.PostingNumber != isReplaced {
			h.Balance, h.Sponsor = live.Balance, live.Sponsor
		}
	}
	return restored
}
