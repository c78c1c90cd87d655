package sequencer

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// ReportSet holds each matcher's latest verified report for the markers that
// are not finalized, up to MaxUnsettledBatches ahead. It also holds those for the
// last finalized cut, which name the chunks that too few matchers had.
type ReportSet struct {
	network   *protocol.Network
	finalized State
	// reports holds, for each marker, its reports in increasing signer order.
	reports map[MarkerID][]*Report
}

// NewReportSet returns an empty set at the zero State.
func NewReportSet(network *protocol.Network) *ReportSet {
	return &ReportSet{network: network, reports: map[MarkerID][]*Report{}}
}

// IsExpected reports whether s would store a report for id.
func (s *ReportSet) IsExpected(id MarkerID) bool {
	isPending := !s.finalized.HasApplied(id) && id.Batch <= s.finalized.CutBatch+s.network.Parameters.MaxUnsettledBatches
	return isPending || id == CutOf(s.finalized.CutBatch)
}

// Add stores a verified report that IsExpected, replacing the signer's earlier one.
func (s *ReportSet) Add(report *Report) {
	reports := s.reports[report.MarkerID]
	index, exists := slices.BinarySearchFunc(reports, report, func(a, b *Report) int { return int(a.Signer) - int(b.Signer) })
	if exists {
		reports[index] = report
	} else {
		s.reports[report.MarkerID] = slices.Insert(reports, index, report)
	}
}

// Advance removes the reports that are no longer expected at the finalized state.
func (s *ReportSet) Advance(finalized State) {
	s.finalized = finalized
	maps.DeleteFunc(s.reports, func(id MarkerID, _ []*Report) bool { return !s.IsExpected(id) })
}

// CountReports returns the number of matchers that have reported id.
func (s *ReportSet) CountReports(id MarkerID) int { return len(s.reports[id]) }

// IsMarkerDue reports whether a quorum has reported a marker that can follow parent.
func (s *ReportSet) IsMarkerDue(parent State) bool {
	quorum := s.network.Quorum()
	return s.CountReports(CutOf(parent.CutBatch+1)) >= quorum ||
		(parent.ClosedBatch < parent.CutBatch && s.CountReports(CloseOf(parent.ClosedBatch+1)) >= quorum)
}

// BuildMarkers returns the markers that can follow parent. A close uses only
// reports whose chunks are all in pool, which excludes invented chunks. A cut may
// use any reports, because a correct matcher holds each chunk that f + 1 list.
func (s *ReportSet) BuildMarkers(parent State, pool *Pool) []Marker {
	var markers []Marker
	if marker := s.buildMarker(CutOf(parent.CutBatch+1), pool); marker != nil {
		markers = append(markers, marker)
	}
	for batch := parent.ClosedBatch + 1; batch <= parent.CutBatch; batch++ {
		marker := s.buildMarker(CloseOf(batch), pool)
		if marker == nil {
			break
		}
		markers = append(markers, marker)
	}
	return markers
}

func (s *ReportSet) buildMarker(id MarkerID, pool *Pool) Marker {
	quorum := s.network.Quorum()
	if s.CountReports(id) < quorum {
		return nil
	}
	var marker Marker
	for _, report := range s.reports[id] {
		if id.Phase == PhaseClose && slices.ContainsFunc(report.Chunks, pool.IsMissing) {
			continue
		}
		if marker = append(marker, report); len(marker) == quorum {
			return marker
		}
	}
	return nil
}

// VerifyMarkers checks the signature of each report in markers that s does not hold.
func (s *ReportSet) VerifyMarkers(markers []Marker) error {
	for _, report := range slices.Concat(markers...) {
		isEqual := func(held *Report) bool { return bytes.Equal(held.Encoded, report.Encoded) }
		if slices.ContainsFunc(s.reports[report.MarkerID], isEqual) {
			continue
		}
		if err := report.Verify(s.network); err != nil {
			return err
		}
	}
	return nil
}

// List returns the reports in order of batch, phase and signer.
func (s *ReportSet) List() []*Report {
	reports := slices.Concat(slices.Collect(maps.Values(s.reports))...)
	slices.SortFunc(reports, func(a, b *Report) int {
		return cmp.Or(cmp.Compare(a.Batch, b.Batch), cmp.Compare(a.Phase, b.Phase), cmp.Compare(a.Signer, b.Signer))
	})
	return reports
}
