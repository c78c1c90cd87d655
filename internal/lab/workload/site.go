package workload

import (
	"fmt"
	"time"

	"kiwara.example/kiwara/internal/protocol"
)

const (
	// MatcherCount is the number of matchers that run a workload.
	MatcherCount = 7

	maxSiteCount   = 64
	maxRoundTripMS = 10_000
)

// CountSites returns the number of sites, which is 1 without site_round_trips_ms.
func (w *Workload) CountSites() int { return max(len(w.SiteRoundTripsMS), 1) }

// GetSiteRoundTrip returns the round trip between the sites of two nodes or connections, given their indexes.
func (w *Workload) GetSiteRoundTrip(firstIndex, secondIndex int) time.Duration {
	if len(w.SiteRoundTripsMS) == 0 {
		return 0
	}
	return convertSeconds(w.SiteRoundTripsMS[firstIndex%w.CountSites()][secondIndex%w.CountSites()] / 1000)
}

func (w *Workload) validateSites() error {
	matrix := w.SiteRoundTripsMS
	if err := protocol.CheckRange("the length of site_round_trips_ms", len(matrix), 0, maxSiteCount); err != nil {
		return err
	}
	for from, row := range matrix {
		if len(row) != len(matrix) {
			return fmt.Errorf("site_round_trips_ms[%d] has %d entries, expected %d", from, len(row), len(matrix))
		}
		if row[from] != 0 {
			return fmt.Errorf("site_round_trips_ms[%d][%d] is %v, expected 0", from, from, row[from])
		}
		for to, roundTripMS := range row[:from] {
			field := fmt.Sprintf("site_round_trips_ms[%d][%d]", from, to)
			if roundTripMS != matrix[to][from] {
				return fmt.Errorf("%s is %v, expected %v as in the opposite direction", field, roundTripMS, matrix[to][from])
			}
			if err := protocol.CheckRange(field, roundTripMS, 0, maxRoundTripMS); err != nil {
				return err
			}
		}
	}
	for i, fault := range w.Faults {
		if fault.Target.Kind == TargetSite && fault.Target.Index >= len(matrix) {
			return fmt.Errorf("faults[%d]: target is %s, but site_round_trips_ms has %d sites", i, fault.Target, len(matrix))
		}
	}
	return nil
}
