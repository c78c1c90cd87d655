package trading

import (
	"context"
	"iter"
	"slices"
	"strings"

	"github.com/shopspring/decimal"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// execution sums the fills of an order and of the orders that it replaced under the same ID.
type execution struct {
	fillSum
	// order is the latest of those orders, once hasOpening is set.
	order      client.Order
	hasOpening bool
}

type fillSum struct {
	// feeUnits is net of refunds.
	filledLots, feeUnits int64
	// tickLots sums each fill's price times its quantity, which can exceed 64 bits.
	tickLots decimal.Decimal
}

func (f *fillSum) addFill(fill *client.Fill) {
	f.filledLots, f.feeUnits = f.filledLots+fill.Quantity, f.feeUnits+fill.Fee
	f.tickLots = f.tickLots.Add(decimal.NewFromInt(fill.Price).Mul(decimal.NewFromInt(fill.Quantity)))
}

// formatAveragePrice has the digits of a price, and up to averageDigits more. f has a fill.
func (f *fillSum) formatAveragePrice(instrument listing, base *client.Asset) string {
	const averageDigits = 4
	_, fraction, _ := strings.Cut(instrument.FormatPrice(1), ".")
	priceDigits := int32(len(fraction))
	quoteAmount := f.tickLots.Mul(decimal.New(instrument.TickUnits, -int32(instrument.quote.Decimals)))
	baseAmount := decimal.NewFromInt(f.filledLots).Mul(decimal.New(instrument.LotUnits, -int32(base.Decimals)))
	average := quoteAmount.DivRound(baseAmount, priceDigits+averageDigits)
	if average.Equal(average.Round(priceDigits)) {
		return average.StringFixed(priceDigits)
	}
	return average.String()
}

// isReplacement reports whether the opening records[index] directly follows the replacement of an order with its ID.
// That proves that it replaced this order only if records has the openings and closures of all IDs.
func isReplacement(records []client.Record, index int) bool {
	if index == 0 {
		return false
	}
	previous := &records[index-1]
	return previous.Kind == client.RecordOrderClosed && previous.Closure.Reason == protocol.CloseReplaced &&
		previous.Closure.ClientOrderID == records[index].Order.ClientOrderID
}

// historyReader is the part of client.Client that readExecution uses.
type historyReader interface {
	ReadHistory(ctx context.Context, query client.HistoryQuery) iter.Seq2[*client.Settlement, error]
	GetHistory(ctx context.Context, query client.HistoryQuery) (*client.HistoryPage, error)
}

// readExecution leaves hasOpening unset unless the history has the first of the orders.
func (s *Service) readExecution(ctx context.Context, reader historyReader, id uint64, status *kiwarav1.OrderStatus) (result execution, err error) {
	query := client.HistoryQuery{Trader: s.Trader, LastBatch: status.StateBatch, NewestFirst: true, ClientOrderID: &id, Kinds: append(slices.Clip(orderEventKinds), client.RecordFeeRefund)}
	if status.Order != nil {
		query.LastBatch = status.Batch
	}
	// batches have apparent replacements, newest first. Only the first checkCount follow a fill, and need a check.
	var batches []uint64
	checkCount, hasFirstOrder := 0, false
	sumsSince := map[uint64]fillSum{}
scan:
	for settlement, readErr := range reader.ReadHistory(ctx, query) {
		if err = readErr; err != nil {
			break
		}
		records := listRecords(settlement)
		for index, record := range slices.Backward(records) {
			switch record.Kind {
			case client.RecordFill:
				result.addFill(&record.Fill)
				checkCount = len(batches)
			case client.RecordFeeRefund:
				result.feeUnits -= record.Refund.Amount
			case client.RecordOrderOpened:
				if !result.hasOpening {
					result.order, result.hasOpening = record.Order, true
				}
				if hasFirstOrder = !isReplacement(records, index); hasFirstOrder {
					break scan
				}
				batches, sumsSince[settlement.Batch] = append(batches, settlement.Batch), result.fillSum
			}
		}
	}
	reuseBatch, checkErr := s.findIDReuse(ctx, reader, id, batches[:checkCount])
	switch {
	case checkErr != nil:
		return result, checkErr
	case reuseBatch != 0: // The history before reuseBatch, and an error in reading it, concern another order.
		result.fillSum = sumsSince[reuseBatch]
		return result, nil
	case !hasFirstOrder:
		return execution{}, err
	}
	return result, nil
}

// findIDReuse returns the latest of batches that opened an order with id that did not replace one with id, or 0.
// A batch's fills follow its openings, so it does not matter which opening that is. batches is in descending order.
// Each page starts at the next unchecked batch, which skips a busy trader's other orders between distant replacements.
func (s *Service) findIDReuse(ctx context.Context, reader historyReader, id uint64, batches []uint64) (uint64, error) {
	kinds := []client.RecordKind{client.RecordOrderOpened, client.RecordOrderClosed}
	for len(batches) > 0 {
		query := client.HistoryQuery{Trader: s.Trader, FirstBatch: batches[len(batches)-1], LastBatch: batches[0], NewestFirst: true, Kinds: kinds}
		page, err := reader.GetHistory(ctx, query)
		if err != nil {
			return 0, err
		}
		for _, settlement := range page.Settlements {
			records := listRecords(settlement)
			for index, record := range records {
				if record.Kind == client.RecordOrderOpened && record.Order.ClientOrderID == id && !isReplacement(records, index) {
					return settlement.Batch, nil
				}
			}
		}
		if page.Next == nil {
			break
		}
		for len(batches) > 0 && batches[0] > page.Next.LastBatch {
			batches = batches[1:]
		}
	}
	return 0, nil
}
