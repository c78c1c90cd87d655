package trading

import (
	"context"

	"kiwara.example/kiwara/client"
)

// BookChange is what one batch has changed in a book, at any depth.
type BookChange struct {
	// IsSnapshot is set if Bids and Asks replace the whole book. Otherwise each level replaces the one at its price, and a quantity of 0 removes it.
	IsSnapshot bool `json:"snapshot"`
	// Price is that of the last auction that traded, and Volume that of this batch.
	Price  *string `json:"price"`
	Volume string  `json:"volume"`
	Bids   []Level `json:"bids"`
	Asks   []Level `json:"asks"`
	// MarketStatus has every condition.
	MarketStatus
}

// WatchBook calls visit with a snapshot, and then for each batch that changes instrument, until it returns false or ctx ends.
func (s *Service) WatchBook(ctx context.Context, instrument *client.Instrument, visit func(BookChange) bool) error {
	format := func(levels []client.Level) []Level {
		formatted := make([]Level, len(levels))
		for i, level := range levels {
			formatted[i] = Level{instrument.FormatPrice(level.Price), instrument.FormatQuantity(level.Quantity)}
		}
		return formatted
	}
	var status MarketStatus
	for event, err := range s.Client.WatchBooks(ctx, instrument.ID) {
		if err != nil {
			return err
		}
		book := event.Books[0]
		status.applyUpdate(instrument, event.Batch, book.Update)
		if !visit(BookChange{
			IsSnapshot: event.IsSnapshot, Price: formatUnlessZero(book.LastPrice, instrument.FormatPrice), Volume: instrument.FormatQuantity(book.Update.Data.GetVolume()),
			Bids: format(book.ChangedBids), Asks: format(book.ChangedAsks), MarketStatus: status,
		}) {
			break
		}
	}
	return nil
}

// GetBookState is MarketStatus.GetState for book.
func GetBookState(book *client.Book) string {
	status := MarketStatus{Halted: &book.Halted, Delisted: &book.Delisted, Phase: new(book.Phase.String())}
	status.setPause(book.Band)
	return status.GetState()
}
