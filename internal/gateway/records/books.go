package records

import (
	"cmp"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// levelChangeBytes is what a changed level counts as.
const levelChangeBytes = 3

// findBookChanges returns nil unless batch was read for book streams. A book changes only in a batch that has
// its market data, so the changes need no section of their own.
func findBookChanges(batch *ledgerclient.Batch, instrument protocol.InstrumentID) *ledgerrpc.LevelChanges {
	switch {
	case batch.Books == nil:
		return nil
	case batch.Books.IsExpired:
		return &ledgerrpc.LevelChanges{IsOmitted: true}
	}
	return cmp.Or(batch.Books.Instruments[instrument], &ledgerrpc.LevelChanges{})
}

// countBytes returns the length by which m is priced.
func (m *market) countBytes() int {
	if m.book == nil {
		return len(m.records)
	}
	return len(m.records) + levelChangeBytes*m.book.Levels.CountLevels()
}

func convertBookChanges(changes *ledgerrpc.LevelChanges) *kiwarav1.BookChanges {
	switch {
	case changes == nil:
		return nil
	case changes.IsOmitted:
		return &kiwarav1.BookChanges{Omitted: true}
	}
	convertSide := func(side protocol.Side) []*kiwarav1.LevelChange {
		return ConvertEach(changes.Levels[side], func(level *ledgerrpc.RankedLevel) *kiwarav1.LevelChange {
			return &kiwarav1.LevelChange{Price: ledgerrpc.ComputeRank(side, level.Rank), AddedQuantity: level.Quantity}
		})
	}
	return &kiwarav1.BookChanges{Bids: convertSide(protocol.SideBuy), Asks: convertSide(protocol.SideSell)}
}

// ConvertMarketState returns the update that brings a client without any state to listing.
func ConvertMarketState(listing *ledgerrpc.Listing) *kiwarav1.MarketUpdate {
	latest := &listing.Latest
	return &kiwarav1.MarketUpdate{
		Instrument: uint32(listing.ID), Data: ConvertMarketData(&protocol.MarketData{Price: latest.Price, Bids: latest.Bids, Asks: latest.Asks}),
		Halted: new(listing.Halted), Band: ConvertBand(&listing.Band), Delisted: new(listing.Settings.Delisted),
		Phase: convertPhase(&listing.Settings.MarketPhase),
	}
}
