package trading

import (
	"cmp"
	"context"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/platform/batchrange"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// StateOpen is the state of a market that trades.
const StateOpen = "open"

// MarketUpdate is a market after one batch. Price is that of the last auction that traded, and Volume that of Batch.
type MarketUpdate struct {
	Batch     uint64  `json:"batch"`
	Price     *string `json:"price"`
	Volume    string  `json:"volume"`
	Imbalance string  `json:"imbalance"`
	Bid       *string `json:"bid"`
	Ask       *string `json:"ask"`
}

// BookUpdate adds the best ten levels of each side.
type BookUpdate struct {
	MarketUpdate
	Bids []Level `json:"bids"`
	Asks []Level `json:"asks"`
}

func newBookUpdate(instrument *client.Instrument, batch uint64, data *kiwarav1.MarketData) BookUpdate {
	update := BookUpdate{Bids: formatLevels(instrument, data.Bids), Asks: formatLevels(instrument, data.Asks), MarketUpdate: MarketUpdate{
		Batch: batch, Price: formatUnlessZero(data.Price, instrument.FormatPrice),
		Volume: instrument.FormatQuantity(data.Volume), Imbalance: instrument.FormatQuantity(data.Imbalance),
	}}
	if len(update.Bids) > 0 {
		update.Bid = &update.Bids[0].Price
	}
	if len(update.Asks) > 0 {
		update.Ask = &update.Asks[0].Price
	}
	return update
}

// MarketStatus holds the conditions that stop a market's trading. In a resumed stream, a nil condition is as before the cursor.
type MarketStatus struct {
	Batch    uint64 `json:"batch"`
	Halted   *bool  `json:"halted"`
	Paused   *bool  `json:"paused"`
	Delisted *bool  `json:"delisted"`
	// Reopens is the end of the pause. It is set exactly if Paused is true.
	Reopens *string `json:"reopens"`
	Phase   *string `json:"phase"`
	PhaseSchedule
	// CallEnded is set only in the batch of that auction.
	CallEnded *CallEnd `json:"call_ended,omitempty"`
}

// PhaseSchedule is set if the end of a market's phase is scheduled.
type PhaseSchedule struct {
	PhaseEnds *string `json:"phase_ends,omitempty"`
	NextPhase *string `json:"next_phase,omitempty"`
}

// CallEnd is the auction that ended a call.
type CallEnd struct {
	Price         *string `json:"price"`
	Volume        string  `json:"volume"`
	OfficialClose bool    `json:"official_close"`
}

func (s *MarketStatus) setPhase(phase *kiwarav1.MarketPhase) {
	s.Phase, s.PhaseSchedule = new(client.Phase(phase.GetPhase()).String()), PhaseSchedule{}
	if phase.GetEndMs() != 0 {
		s.PhaseSchedule = PhaseSchedule{new(batchrange.FormatTime(phase.EndMs)), new(client.Phase(phase.Next).String())}
	}
}

func newMarketStatus(instrument *client.Instrument, market *kiwarav1.Market) MarketStatus {
	status := MarketStatus{Batch: market.Batch, Halted: new(instrument.Halted), Delisted: new(instrument.Delisted)}
	status.setPause(market.Band)
	status.setPhase(market.Listing.GetPhase())
	return status
}

func (s *MarketStatus) setPause(band *kiwarav1.Band) {
	s.Reopens = formatUnlessZero(band.GetReopeningTimeMs(), batchrange.FormatTime)
	s.Paused = new(s.Reopens != nil)
}

// GetState names the strongest condition of s, which has no nil one.
func (s *MarketStatus) GetState() string {
	switch {
	case *s.Delisted:
		return "delisted"
	case *s.Halted:
		return "halted"
	case *s.Phase != client.PhaseContinuous.String():
		return *s.Phase
	case *s.Paused:
		return "paused"
	default:
		return StateOpen
	}
}

// applyUpdate reports whether update has changed a condition of s, or set a nil one.
func (s *MarketStatus) applyUpdate(instrument *client.Instrument, batch uint64, update *kiwarav1.MarketUpdate) (hasChanged bool) {
	previous := *s
	s.Batch, s.Halted, s.Delisted = batch, cmp.Or(update.Halted, s.Halted), cmp.Or(update.Delisted, s.Delisted)
	if update.Band != nil {
		s.setPause(update.Band)
	}
	if update.Phase != nil {
		s.setPhase(update.Phase)
	}
	s.CallEnded = nil
	if end := update.CallEnded; end != nil {
		s.CallEnded = &CallEnd{formatUnlessZero(end.Price, instrument.FormatPrice), instrument.FormatQuantity(end.Volume), end.OfficialClose}
	}
	hasNewPhase := s.CallEnded != nil || !isEqual(s.Phase, previous.Phase) || !isEqual(s.PhaseEnds, previous.PhaseEnds) || !isEqual(s.NextPhase, previous.NextPhase)
	return hasNewPhase || !isEqual(s.Halted, previous.Halted) || !isEqual(s.Delisted, previous.Delisted) || !isEqual(s.Paused, previous.Paused) || !isEqual(s.Reopens, previous.Reopens)
}

func isEqual[T comparable](left, right *T) bool {
	return left == right || left != nil && right != nil && *left == *right
}

// GetMarketSnapshot returns the book and the status of instrument at one batch. The book has no volume, which may belong to an earlier batch.
func (s *Service) GetMarketSnapshot(ctx context.Context, instrument *client.Instrument) (BookUpdate, MarketStatus, error) {
	catalog, market, err := s.readAtOneBatch(ctx, instrument.ID)
	if err != nil {
		return BookUpdate{}, MarketStatus{}, err
	}
	instrument, err = catalog.FindInstrument(instrument.Symbol)
	if err != nil {
		return BookUpdate{}, MarketStatus{}, err
	}
	data := &kiwarav1.MarketData{Price: market.Data.GetPrice(), Bids: market.Data.GetBids(), Asks: market.Data.GetAsks()}
	return newBookUpdate(instrument, market.Batch, data), newMarketStatus(instrument, market), nil
}

// MarketEvent is what one batch has changed. At least one of Book and Status is set.
type MarketEvent struct {
	Batch  uint64
	Book   *BookUpdate
	Status *MarketStatus
}

// WatchMarket calls visit for each batch after status.Batch that changes instrument, until it returns false or ctx ends.
// status holds the conditions that the caller knows. The others stay nil in the events until a batch sets them.
func (s *Service) WatchMarket(ctx context.Context, instrument *client.Instrument, status MarketStatus, visit func(MarketEvent) bool) error {
	for batch, err := range s.Client.WatchMarkets(ctx, client.MarketQuery{Instruments: []client.InstrumentID{instrument.ID}, AfterBatch: new(status.Batch)}) {
		if err != nil {
			return err
		}
		if len(batch.Markets) == 0 {
			continue
		}
		update, event := batch.Markets[0], MarketEvent{Batch: batch.Batch}
		if update.Data != nil {
			event.Book = new(newBookUpdate(instrument, batch.Batch, update.Data))
		}
		if status.applyUpdate(instrument, batch.Batch, update) {
			event.Status = new(status)
		}
		if (event.Book != nil || event.Status != nil) && !visit(event) {
			break
		}
	}
	return nil
}
