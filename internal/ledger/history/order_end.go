package history

import (
	"encoding/binary"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// visitOrderEvents calls visit for each fill, closure and rejection in a certified section.
func visitOrderEvents(records []byte, visit func(clientOrderID uint64, record []byte)) {
	for len(records) > 0 {
		length := protocol.MeasureRecord(records)
		if length == 0 {
			return
		}
		switch protocol.RecordKind(records[0]) {
		case protocol.RecordFill, protocol.RecordOrderClosed, protocol.RecordOrderRejected:
			clientOrderID, _ := binary.Uvarint(records[1:])
			visit(clientOrderID, records[:length])
		}
		records = records[length:]
	}
}

func isOrderEnd(record []byte) bool {
	switch protocol.RecordKind(record[0]) {
	case protocol.RecordFill:
		return protocol.ReadFill(codec.NewDecoder(record[1:])).Remaining == 0
	case protocol.RecordOrderRejected:
		return protocol.ReadOrderRejection(codec.NewDecoder(record[1:])).Operation != protocol.OperationCancelOrder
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
		visitOrderEvents(sections.Records, func(clientOrderID uint64, record []byte) {
			if clientOrderID == query.FirstOrderID && isOrderEnd(record) {
				selected = protocol.AppendSection(protocol.AppendSliceHeader(nil), sections.Kind, sections.ID, record)
			}
		})
	}
	return selected
}
