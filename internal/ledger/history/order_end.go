package history

import (
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// visitOrderEvents calls visit for each fill, closure and rejection in a certified section.
func visitOrderEvents(records []byte, visit func(clientOrderID uint64, record *protocol.Record)) {
	var reader protocol.RecordReader
	for reader.Reset(&protocol.Section{Kind: protocol.SectionTrader, Records: records}); reader.Next(); {
		switch record := &reader.Record; record.Kind {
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
		return true
	}
}

// selectOrderEnd returns a slice with the last record that ends the order of query, or nil.
func selectOrderEnd(slice []byte, query *ledgerrpc.Query) (selected []byte) {
	for sections := protocol.NewSliceReader(slice); sections.Next(); {
		if !query.SelectsSection(&sections.Section) {
			continue
		}
		visitOrderEvents(sections.Records, func(clientOrderID uint64, record *protocol.Record) {
			if clientOrderID == query.FirstOrderID && isOrderEnd(record) {
				selected = protocol.AppendSection(protocol.AppendSliceHeader(nil), sections.Kind, sections.ID, record.Append(nil))
			}
		})
	}
	return selected
}
