package model

import (
	"cmp"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// candidate is a tick with its demand and supply.
type candidate struct {
	price, demand, supply int64
}

func (c candidate) volume() int64  { return min(c.demand, c.supply) }
func (c candidate) surplus() int64 { return c.demand - c.supply }

// compareCandidates ranks by larger volume, then by smaller absolute surplus.
func compareCandidates(x, y candidate) int {
	return cmp.Or(cmp.Compare(x.volume(), y.volume()), cmp.Compare(max(y.demand, y.supply), max(x.demand, x.supply)))
}

// listCandidates returns, in increasing order, the first and last tick of each
// range with a positive volume on which demand and supply are constant.
func (b *book) listCandidates() []candidate {
	bids, asks := b.sides[protocol.SideBuy], b.sides[protocol.SideSell]
	if len(bids) == 0 || len(asks) == 0 {
		return nil
	}
	bestBid, bestAsk := bids[len(bids)-1].rank, -asks[len(asks)-1].rank
	var ticks []int64
	var current candidate
	nextBid, nextAsk := len(bids), len(asks)-1
	for ; nextBid > 0 && bids[nextBid-1].rank >= bestAsk; nextBid-- {
		bid := bids[nextBid-1]
		ticks = append(ticks, bid.rank, min(bid.rank+1, bestBid))
		current.demand += bid.quantity
	}
	for index := nextAsk; index >= 0 && -asks[index].rank <= bestBid; index-- {
		ticks = append(ticks, -asks[index].rank, max(-asks[index].rank-1, bestAsk))
	}
	slices.Sort(ticks)

	var candidates []candidate
	for _, current.price = range slices.Compact(ticks) {
		for ; bids[nextBid].rank < current.price; nextBid++ {
			current.demand -= bids[nextBid].quantity
		}
		for ; nextAsk >= 0 && -asks[nextAsk].rank <= current.price; nextAsk-- {
			current.supply += asks[nextAsk].quantity
		}
		candidates = append(candidates, current)
	}
	return candidates
}

// findClearingPrice sets lastPrice, volume and imbalance if the book crosses.
func (b *book) findClearingPrice() {
	candidates := b.listCandidates()
	if len(candidates) == 0 {
		return
	}
	best := slices.MaxFunc(candidates, compareCandidates)
	kept := slices.DeleteFunc(candidates, func(c candidate) bool { return compareCandidates(c, best) != 0 })
	// With one sign on all kept ticks, low and high meet at the highest or lowest.
	low, high := kept[0], kept[len(kept)-1]
	for _, c := range kept {
		if c.surplus() > 0 {
			low = c
		} else if c.surplus() < 0 {
			high = c
			break
		}
	}
	if b.lastPrice == 0 {
		b.lastPrice = low.price + (high.price-low.price)/2
	}
	b.lastPrice = min(max(b.lastPrice, low.price), high.price)
	b.volume, b.imbalance = best.volume(), high.surplus()
	if b.lastPrice == low.price {
		b.imbalance = low.surplus()
	}
}
