package records

import (
	"math"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// GetUnknownKinds returns the Selection.ExcludedKinds of a request's last_record_kind.
func GetUnknownKinds(lastKind uint32) uint64 {
	if lastKind >= uint32(protocol.GetLastRecordKind()) {
		return 0
	}
	return math.MaxUint64 << (max(lastKind, uint32(protocol.RecordPosting)) + 1)
}

// The nominal CPU time to look up an ID, and to send a byte of a slice.
const (
	idCost            = 20 * time.Nanosecond
	copiedByteCost    = time.Nanosecond
	filteredByteCost  = 3 * time.Nanosecond
	convertedByteCost = 20 * time.Nanosecond
	// marketByteCost allows for the growth of market data in protobuf.
	marketByteCost = 4 * time.Nanosecond
	// tickerBytes is what a ticker counts as.
	tickerBytes = 4
)

// The nominal CPU time, at the gateway, to read a page of history.
const (
	pageCost         = 100 * time.Microsecond
	scannedBatchCost = 5 * time.Microsecond
	pageByteCost     = 2 * time.Nanosecond
)

// FreeCopyCount is the number of streams that get a trader's records as its own settlements.
const FreeCopyCount = 3

// Selection is the part of each batch that a client has requested. It is immutable.
type Selection struct {
	// Traders and Instruments are strictly increasing.
	Traders     []protocol.TraderID
	Instruments []protocol.InstrumentID
	// ExcludedKinds has bit k set if the traders' records or extensions of kind k are omitted.
	ExcludedKinds                 uint64
	Tickers, Canonical, Fragments bool
	// Proofs needs batches that were read with ledgerclient.HistoryQuery.Proofs, unless they have none of Traders.
	Proofs bool
	// RefusesUnknownProofs makes a proven section with one of ExcludedKinds an error, since nothing can be omitted from it. It needs Proofs.
	RefusesUnknownProofs bool
	// Certificate adds the result certificate, as Proofs does.
	Certificate bool
	// Account, if set, omits the records that do not name it.
	Account *protocol.AccountID
	// Restrictions has the key of each trader whose records are limited to a scope. It must be empty with Proofs.
	Restrictions map[protocol.TraderID]*protocol.TraderKey
}

// SortIDs returns a strictly increasing copy of ids.
func SortIDs[ID ~uint32 | ~uint64, Raw uint32 | uint64](ids []Raw) []ID {
	sorted := ConvertEach(ids, func(id *Raw) ID { return ID(*id) })
	slices.Sort(sorted)
	return slices.Clone(slices.Compact(sorted))
}

// CountIDs returns the number of traders and instruments.
func (s *Selection) CountIDs() int { return len(s.Traders) + len(s.Instruments) }

// GetLookupCost returns what s costs for each batch, whatever the batch holds.
func (s *Selection) GetLookupCost() time.Duration { return idCost * time.Duration(s.CountIDs()) }

// AddToFilter makes filter cover s, and reports whether that changed it.
func (s *Selection) AddToFilter(filter *ledgerrpc.Filter) (isChanged bool) {
	for _, trader := range s.Traders {
		isChanged = filter.Traders.Add(uint32(trader)) || isChanged
	}
	for _, instrument := range s.Instruments {
		isChanged = filter.Instruments.Add(uint32(instrument)) || isChanged
	}
	if s.Tickers && !filter.AllInstruments {
		filter.AllInstruments, isChanged = true, true
	}
	return isChanged
}

// HasOnlyOutcomes reports whether s excludes every other kind of a trader's records.
func (s *Selection) HasOnlyOutcomes() bool {
	return s.ExcludedKinds|protocol.ExtensionKindMask == ^uint64(1<<protocol.RecordOutcome)
}

func (s *Selection) copiesSections() bool {
	return s.Canonical && s.ExcludedKinds == 0 && s.Account == nil && len(s.Restrictions) == 0
}

func (s *Selection) getRecordByteCost() time.Duration {
	switch {
	case s.copiesSections():
		return copiedByteCost
	case s.Canonical:
		return filteredByteCost
	}
	return convertedByteCost
}

// GetPageCost returns the cost of having read page.
func GetPageCost(page *ledgerclient.HistoryPage) time.Duration {
	return page.Cost + pageCost + scannedBatchCost*time.Duration(len(page.Batches)) + pageByteCost*time.Duration(CountSliceBytes(page.Batches...))
}

// Meter prices the selections of one batch before anything is encoded.
type Meter struct {
	view *View
	// copyCounts is indexed like View.sections.
	copyCounts []uint8
}

// NewMeter returns a Meter that has priced nothing of view.
func NewMeter(view *View) *Meter { return &Meter{view, make([]uint8, len(view.sections))} }

// MeasureSelection returns the cost of encoding selected. ownCost is for the records that fewer
// than FreeCopyCount earlier selections had, and extraCost for the rest and for market data.
func (m *Meter) MeasureSelection(selected *Selection) (ownCost, extraCost time.Duration) {
	byteCost := selected.getRecordByteCost()
	for _, trader := range selected.Traders {
		m.view.visitSections(trader, func(index int32) {
			if cost := byteCost * time.Duration(len(m.view.sections[index].records)); m.copyCounts[index] < FreeCopyCount {
				ownCost += cost
				m.copyCounts[index]++
			} else {
				extraCost += cost
			}
		})
	}
	for _, instrument := range selected.Instruments {
		if changed := m.view.markets[instrument]; changed != nil {
			extraCost += marketByteCost * time.Duration(changed.countBytes())
		}
	}
	if selected.Tickers {
		extraCost += marketByteCost * tickerBytes * time.Duration(len(m.view.markets))
	}
	return ownCost, extraCost
}
