package history

import (
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// visitOrderEvents calls visit for each opening, fill, closure and rejection in a certified section.
func visitOrderEvents(reader *protocol.RecordReader, section *protocol.Section, visit func(clientOrderID uint64, record *protocol.Record)) {
	for reader.Reset(section); reader.Next(); {
		switch record := &reader.Record; record.Kind {
		case protocol.RecordPosting: // Only postings follow.
			return
		case protocol.RecordOrderOpened:
			visit(record.Order.ClientOrderID, record)
		case protocol.RecordFill:
			visit(record.Fill.ClientOrderID, record)
		case protocol.RecordOrderClosed:
			visit(record.Closure.ClientOrderID, record)
		case protocol.RecordOrderRejected:
			visit(record.Rejection.ClientOrderID, record)
		}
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
		visitOrderEvents(&reader, &sections.Section, func(clientOrderID uint64, record *protocol.Record) {
			switch {
			case clientOrderID != query.FirstOrderID:
			case query.Kind == ledgerrpc.QueryOrderEvents:
				records = record.Append(records)
			case isOrderEnd(record):
				records = record.Append(records[:0])
			}
		})
		if records != nil {
			selected = protocol.AppendSection(selected, sections.Kind, sections.ID, records)
		}
	}
	if selected == nil {
		return nil
	}
	return append(protocol.AppendSliceHeader(nil), selected...)
}
