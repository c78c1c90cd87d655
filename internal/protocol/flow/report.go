package flow

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// The formats of a node.KindCapacity message. Gateways of release 0.4.0 ignore the second.
const reportVersion, arrivalRateVersion = 1, 2

// Report is what a matcher or a ledger node tells the gateways after each batch.
type Report struct {
	// Utilization is the share of the time since the previous Report in which the busiest Stage had work.
	Utilization float32
	// CutUnits is the total of a matcher's latest cut.
	CutUnits uint32
}

// Encode returns the payload of a node.KindCapacity message.
func (r Report) Encode() []byte {
	return binary.BigEndian.AppendUint32([]byte{reportVersion, uint8(r.Utilization * math.MaxUint8)}, r.CutUnits)
}

// encodeArrivalRate returns the payload in which a matcher states the units per batch interval that have arrived since its last cut.
func encodeArrivalRate(rate uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{arrivalRateVersion}, rate)
}

type receivedReport struct {
	Report
	expiresAt time.Duration
}

// RecordReport takes an encoded Report or arrival rate. It ignores another format, such as that of release 0.3.0.
func (c *Controller) RecordReport(now time.Duration, sender node.ID, payload []byte) {
	if len(payload) == len(encodeArrivalRate(0)) && payload[0] == arrivalRateVersion {
		c.arrivalRates[sender] = float64(binary.BigEndian.Uint32(payload[1:]))
		return
	}
	decoder := codec.NewDecoder(payload)
	decoder.Version(reportVersion)
	report := Report{float32(decoder.Uint8()) / math.MaxUint8, decoder.Uint32()}
	if decoder.Finish() == nil {
		c.reports[sender] = receivedReport{report, now + historyBatches*c.GetGrant().Interval}
	}
}

// takeReports returns the values of the nodes that complete the quorums, which faulty matchers cannot
// move beyond the correct ones' range. A silent node counts as idle, and Report.CutUnits counts once.
func (c *Controller) takeReports(now time.Duration, batch uint64) (utilization, cutUnits float64) {
	maps.DeleteFunc(c.reports, func(_ node.ID, report receivedReport) bool { return now >= report.expiresAt })
	var utilizations, units []float64
	for matcher := range c.network.Matchers {
		report := c.reports[node.Matcher(matcher)]
		utilizations, units = append(utilizations, float64(report.Utilization)), append(units, float64(report.CutUnits))
		c.reports[node.Matcher(matcher)] = receivedReport{Report{Utilization: report.Utilization}, report.expiresAt}
	}
	utilization = selectLowest(utilizations, c.network.Quorum())
	for _, hosts := range c.network.PlacementAt(batch).Hosts {
		utilizations = utilizations[:0]
		for _, host := range hosts {
			utilizations = append(utilizations, float64(c.reports[node.Ledger(host)].Utilization))
		}
		utilization = max(utilization, selectLowest(utilizations, c.network.ReplicaQuorum()))
	}
	return utilization, selectLowest(units, len(units)/2+1)
}

// computeArrivalRate returns the mean per gateway of what a majority of the matchers has stated since the last cut.
func (c *Controller) computeArrivalRate() float64 {
	rates := make([]float64, len(c.network.Matchers))
	for matcher := range rates {
		rates[matcher] = c.arrivalRates[node.Matcher(matcher)]
	}
	return selectLowest(rates, len(rates)/2+1) / float64(c.network.CountGateways())
}

// selectLowest sorts values, and returns the one at rank, which starts at 1.
func selectLowest(values []float64, rank int) float64 {
	slices.Sort(values)
	return values[rank-1]
}
