package protocol

import "fmt"

// Preset names a set of timing parameters for a new network. The zero value means PresetSingleSite.
type Preset string

// The presets.
const (
	// PresetSingleSite suits round trips of a few milliseconds.
	PresetSingleSite Preset = "single-site"
	// PresetMultiSite suits round trips of up to 80 ms with some packet loss.
	PresetMultiSite Preset = "multi-site"
	// PresetLowLatency has 50 ms batches, for round trips of up to 10 ms.
	PresetLowLatency Preset = "low-latency"
)

const defaultBatchIntervalMS, lowLatencyIntervalMS = 200, 50

// BuildParameters returns DefaultParameters with the timing of p.
func (p Preset) BuildParameters() (Parameters, error) {
	parameters := DefaultParameters()
	switch p {
	case "", PresetSingleSite:
	case PresetMultiSite:
		parameters.SetMultiSiteTiming()
	case PresetLowLatency:
		parameters.shortenBatchInterval(lowLatencyIntervalMS)
	default:
		return parameters, fmt.Errorf("preset is %q, expected %s, %s or %s", string(p), PresetSingleSite, PresetMultiSite, PresetLowLatency)
	}
	return parameters, nil
}

// ScaleBatchCount returns count, or more batches if it takes more to last as long as count batches of the default interval.
func (p *Parameters) ScaleBatchCount(count uint64) uint64 {
	return max(count, count*defaultBatchIntervalMS/uint64(p.BatchIntervalMS))
}

// shortenBatchInterval keeps the duration of each parameter that counts batches. intervalMS must divide p.BatchIntervalMS.
func (p *Parameters) shortenBatchInterval(intervalMS int) {
	factor := uint64(p.BatchIntervalMS / intervalMS)
	p.BatchIntervalMS = intervalMS
	p.MaxUnsettledBatches *= factor
	p.MaxExpiryBatches *= factor
	p.SnapshotIntervalBatches *= factor
	p.WithholdingWindowBatches *= factor
}
