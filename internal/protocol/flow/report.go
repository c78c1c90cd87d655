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

const reportVersion = 1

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

type receivedReport struct {
	Report
	expiresAt time.Duration
}

// RecordReport takes an encoded Report. It ignores another format, such as that of release 0.3.0.
func (c *Controller) RecordReport(now time.Duration, sender node.ID, payload []byte) {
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

// selectLowest sorts values, and returns the one at rank, which starts at 1.
func selectLowest(values []float64, rank int) float64 {
	slices.Sort(values)
	return values[rank-1]
}
