package history

import (
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// getOrderID returns the order that an opening, fill, refund, closure or rejection names.
func getOrderID(record *protocol.Record) (clientOrderID uint64, isOrderEvent bool) {
	switch record.Kind {
	case protocol.RecordOrderOpened:
		return record.Order.ClientOrderID, true
	case protocol.RecordFill:
		return record.Fill.ClientOrderID, true
	case protocol.RecordFeeRefund:
		return record.Refund.ClientOrderID, true
	case protocol.RecordOrderClosed:
		return record.Closure.ClientOrderID, true
	case protocol.RecordOrderRejected:
		return record.Rejection.ClientOrderID, true
	default:
		return 0, false
	}
}

func isOrderEnd(record *protocol.Record) bool {
	switch record.Kind {
	case protocol.RecordFill:
		return record.Fill.Remaining == 0
	case protocol.RecordOrderRejected:
		return record.Rejection.Operation != protocol.OperationCancelOrder
	default:
		return record.Kind == protocol.RecordOrderClosed
	}
}

// selectOrderEvents returns a slice with the records of the order that query asks for, or nil.
func selectOrderEvents(slice []byte, query *ledgerrpc.Query) []byte {
	var selected []byte
	var reader protocol.RecordReader
	for sections := protocol.NewSliceReader(slice); sections.Next(); {
		if !query.SelectsSection(&sections.Section) {
			continue
		}
		var records []byte
		for reader.Reset(&sections.Section); reader.Next(); {
			record := &reader.Record
			switch clientOrderID, isOrderEvent := getOrderID(record); {
			case !isOrderEvent || clientOrderID != query.FirstOrderID:
			case query.Kind == ledgerrpc.QueryOrderEvents:
				records = record.Append(records)
			case isOrderEnd(record):
				records = record.Append(records[:0])
			}
		}
		if records != nil {
			selected = protocol.AppendSection(selected, sections.Kind, sections.ID, records)
		}
	}
	if selected == nil {
		return nil
	}
	return append(protocol.AppendSliceHeader(nil), selected...)
}
