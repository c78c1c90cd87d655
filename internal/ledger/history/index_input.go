package history

import (
	"sync"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// IndexInput is what the index needs of one batch. The commit path collects it while it validates, which saves decoding the batch again.
type IndexInput struct {
	batch    uint64
	sections []indexedSection
	// orderIDs holds the client order ID of each order event, in section order.
	orderIDs []uint64
	// lastSection is the first byte of the last of sections.
	lastSection *byte
}

type indexedSection struct {
	trader protocol.TraderID
	isPart bool
	// firstEvent is an index in IndexInput.orderIDs.
	firstEvent int
}

// idleInputs holds *IndexInput.
var idleInputs = sync.Pool{New: func() any { return &IndexInput{} }}

// NewIndexInput returns the input of batch, which needs AddRecord for each record of protocol.VisitRecords. Indexing consumes it.
func NewIndexInput(batch uint64) *IndexInput {
	input := idleInputs.Get().(*IndexInput)
	input.batch = batch
	return input
}

func (x *IndexInput) release() {
	*x = IndexInput{sections: x.sections[:0], orderIDs: x.orderIDs[:0]}
	idleInputs.Put(x)
}

// CollectIndexInput decodes a certified entry.
func CollectIndexInput(entry *ledgerrpc.Entry) *IndexInput {
	input := NewIndexInput(entry.Batch())
	for _, slice := range entry.Slices {
		_ = protocol.VisitRecords(slice.Data, input.AddRecord) // Validation reports a malformed slice.
	}
	return input
}

// AddRecord takes the next record.
func (x *IndexInput) AddRecord(section *protocol.Section, record *protocol.Record) {
	if !section.Kind.IsTraderHistory() {
		return
	}
	if x.lastSection != &section.Encoded[0] {
		x.lastSection = &section.Encoded[0]
		x.sections = append(x.sections, indexedSection{protocol.TraderID(section.ID), section.Kind == protocol.SectionTraderPart, len(x.orderIDs)})
	}
	if clientOrderID, isOrderEvent := getOrderID(record); isOrderEvent {
		x.orderIDs = append(x.orderIDs, clientOrderID)
	}
}

// AddInput consumes the input of the batch's next slices.
func (x *IndexInput) AddInput(next *IndexInput) {
	for _, section := range next.sections {
		section.firstEvent += len(x.orderIDs)
		x.sections = append(x.sections, section)
	}
	x.orderIDs = append(x.orderIDs, next.orderIDs...)
	next.release()
}

func (x *IndexInput) getOrderIDs(sectionIndex int) []uint64 {
	if sectionIndex+1 == len(x.sections) {
		return x.orderIDs[x.sections[sectionIndex].firstEvent:]
	}
	return x.orderIDs[x.sections[sectionIndex].firstEvent:x.sections[sectionIndex+1].firstEvent]
}
