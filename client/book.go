package client

import (
	"cmp"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// Level is the open quantity at one price, in lots and ticks.
type Level = protocol.Level

// Book is an instrument after one batch. It is never modified, so it may be kept.
type Book struct {
	Instrument InstrumentID
	Batch      uint64
	// Bids and Asks hold every level, best price first.
	Bids, Asks []Level
	// LastPrice is the latest clearing price, or 0.
	LastPrice        int64
	Halted, Delisted bool
	// Band has the band's reference and the end of a pause.
	Band *kiwarav1.Band
	// Phase lasts until the Unix time PhaseEndMS, unless that is 0. In a call, Bids and Asks can cross.
	Phase      Phase
	PhaseEndMS int64

	// ChangedBids and ChangedAsks hold the levels that Batch has changed, with a quantity of 0 for a removed one. In a snapshot they are Bids and Asks.
	ChangedBids, ChangedAsks []Level
	// Update has the auction and the other changes of Batch. In a snapshot it has the whole state, and no volume.
	Update *kiwarav1.MarketUpdate
}

func newBook(instrument InstrumentID, depth *kiwarav1.Depth) (*Book, error) {
	if depth.Market == nil {
		return nil, fmt.Errorf("the gateway sent the depth of instrument %d without its state; book streams need release 0.6.0", instrument)
	}
	convertLevels := func(levels []*kiwarav1.Level) []Level {
		converted := make([]Level, len(levels))
		for i, level := range levels {
			converted[i] = Level{Price: level.Price, Quantity: level.Quantity}
		}
		return converted
	}
	book := &Book{Instrument: instrument, Batch: depth.Batch, Bids: convertLevels(depth.Bids), Asks: convertLevels(depth.Asks)}
	book.ChangedBids, book.ChangedAsks = book.Bids, book.Asks
	book.setState(depth.Market)
	return book, nil
}

func (b *Book) setState(update *kiwarav1.MarketUpdate) {
	b.Update, b.Band = update, cmp.Or(update.Band, b.Band)
	b.Halted, b.Delisted = *cmp.Or(update.Halted, &b.Halted), *cmp.Or(update.Delisted, &b.Delisted)
	if update.Phase != nil {
		b.Phase, b.PhaseEndMS = Phase(update.Phase.Phase), update.Phase.EndMs
	}
	if update.Data != nil {
		b.LastPrice = update.Data.Price
	}
}

// applyUpdate returns the book after batch.
func (b *Book) applyUpdate(batch uint64, update *kiwarav1.MarketUpdate) (*Book, error) {
	next := *b
	next.Batch = batch
	next.setState(update)
	var bidErr, askErr error
	next.Bids, next.ChangedBids, bidErr = applyLevelChanges(Buy, b.Bids, update.Book.Bids)
	next.Asks, next.ChangedAsks, askErr = applyLevelChanges(Sell, b.Asks, update.Book.Asks)
	if err := cmp.Or(bidErr, askErr); err != nil {
		return nil, fmt.Errorf("the gateway's changes of instrument %d in batch %d: %w", b.Instrument, batch, err)
	}
	return &next, nil
}

// applyToSnapshot is applyUpdate for a book of a snapshot, and returns one.
func (b *Book) applyToSnapshot(batch uint64, update *kiwarav1.MarketUpdate) (*Book, error) {
	next, err := b.applyUpdate(batch, update)
	if err != nil {
		return nil, err
	}
	data := cmp.Or(update.Data, b.Update.Data)
	next.ChangedBids, next.ChangedAsks = next.Bids, next.Asks
	next.Update = &kiwarav1.MarketUpdate{
		Instrument: update.Instrument, Data: &kiwarav1.MarketData{Price: data.GetPrice(), Bids: data.GetBids(), Asks: data.GetAsks()},
		Halted: new(next.Halted), Delisted: new(next.Delisted), Band: next.Band, Phase: cmp.Or(update.Phase, b.Update.Phase),
	}
	return next, nil
}

// applyLevelChanges does not modify levels.
func applyLevelChanges(side Side, levels []Level, changes []*kiwarav1.LevelChange) (sums, changed []Level, err error) {
	if len(changes) == 0 {
		return levels, nil, nil
	}
	comparePrices := func(left, right int64) int {
		return cmp.Compare(ledgerrpc.ComputeRank(side, left), ledgerrpc.ComputeRank(side, right))
	}
	sums = make([]Level, 0, len(levels)+len(changes))
	for i, change := range changes {
		if i > 0 && comparePrices(changes[i-1].Price, change.Price) >= 0 {
			return nil, nil, fmt.Errorf("the %s price %d follows %d, expected the best price first", side, change.Price, changes[i-1].Price)
		}
		index, isFound := slices.BinarySearchFunc(levels, change.Price, func(level Level, price int64) int { return comparePrices(level.Price, price) })
		sums, levels = append(sums, levels[:index]...), levels[index:]
		sum := Level{Price: change.Price, Quantity: change.AddedQuantity}
		if isFound {
			sum.Quantity, levels = sum.Quantity+levels[0].Quantity, levels[1:]
		}
		if sum.Quantity < 0 {
			return nil, nil, fmt.Errorf("the %s level at %d ticks has %d lots, expected at least 0", side, sum.Price, sum.Quantity)
		}
		changed = append(changed, sum)
		if sum.Quantity > 0 {
			sums = append(sums, sum)
		}
	}
	return append(sums, levels...), changed, nil
}
