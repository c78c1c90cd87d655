package auction

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// Order is one open order of a stand-alone auction. Price and Quantity must pass Instrument.CheckOrderSize.
type Order struct {
	Account  uint64
	Side     protocol.Side
	Price    int64
	Quantity int64
	// Batch is the batch in which the order was placed.
	Batch uint64
}

// Input is one instrument's whole book. Earlier entries of Orders are earlier operations.
type Input struct {
	Instrument     protocol.InstrumentID
	InputDigest    [sha256.Size]byte
	ReferencePrice int64
	Orders         []Order
}

// Clear runs one auction on an unsorted list of orders and returns the filled quantity of each, by index. The
// exchange keeps its books sorted and calls FindPrice and AllocateProRata directly.
func Clear(input *Input) (Clearing, []int64) {
	buys, sells := input.sortByPriority(protocol.SideBuy), input.sortByPriority(protocol.SideSell)
	clearing := FindPrice(input.aggregateLevels(buys), input.aggregateLevels(sells), input.ReferencePrice)
	filled := make([]int64, len(input.Orders))
	input.allocateSide(buys, clearing.Volume, filled)
	input.allocateSide(sells, clearing.Volume, filled)
	return clearing, filled
}

// sortByPriority returns one side's orders by better price, then older batch.
func (in *Input) sortByPriority(side protocol.Side) []Claim {
	var claims []Claim
	for index, order := range in.Orders {
		if order.Side == side {
			claims = append(claims, Claim{Account: order.Account, Quantity: order.Quantity, Index: index})
		}
	}
	slices.SortFunc(claims, in.comparePriority)
	return claims
}

func (in *Input) comparePriority(a, b Claim) int {
	first, second := &in.Orders[a.Index], &in.Orders[b.Index]
	byPrice := cmp.Compare(first.Price, second.Price)
	if first.Side == protocol.SideBuy {
		byPrice = -byPrice
	}
	return cmp.Or(byPrice, cmp.Compare(first.Batch, second.Batch))
}

func (in *Input) aggregateLevels(claims []Claim) []protocol.Level {
	var levels []protocol.Level
	for _, claim := range claims {
		if price := in.Orders[claim.Index].Price; len(levels) == 0 || levels[len(levels)-1].Price != price {
			levels = append(levels, protocol.Level{Price: price})
		}
		levels[len(levels)-1].Quantity += claim.Quantity
	}
	return levels
}

func (in *Input) allocateSide(claims []Claim, remainingLots int64, filled []int64) {
	for remainingLots > 0 {
		var groupLots int64
		end := 0
		for ; end < len(claims) && in.comparePriority(claims[0], claims[end]) == 0; end++ {
			groupLots += claims[end].Quantity
		}
		if groupLots > remainingLots {
			side := in.Orders[claims[0].Index].Side
			AllocateProRata(claims[:end], remainingLots, DeriveSeed(in.InputDigest, in.Instrument, side))
		}
		for _, claim := range claims[:end] {
			filled[claim.Index] = claim.Quantity
			remainingLots -= claim.Quantity
		}
		claims = claims[end:]
	}
}
