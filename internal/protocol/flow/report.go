package flow

import (
	"encoding/binary"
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

// combineReports returns the values of the nodes that complete the quorums, which faulty
// matchers cannot move beyond the correct ones' range. A silent node counts as idle.
func (c *Controller) combineReports(now time.Duration) (utilization, cutUnits float64) {
	sortValues := func(role node.Role, indexes []int) (utilizations, units []float64) {
		for _, index := range indexes {
			report := c.reports[node.ID{Role: role, Index: index}]
			if now >= report.expiresAt {
				report = receivedReport{}
			}
			utilizations, units = append(utilizations, float64(report.Utilization)), append(units, float64(report.CutUnits))
		}
		slices.Sort(utilizations)
		slices.Sort(units)
		return utilizations, units
	}
	matchers := make([]int, len(c.network.Matchers))
	for index := range matchers {
		matchers[index] = index
	}
	utilizations, units := sortValues(node.RoleMatcher, matchers)
	utilization, cutUnits = utilizations[c.network.Quorum()-1], units[len(units)/2]
	for _, hosts := range c.network.LatestPlacement().Hosts {
		utilizations, _ = sortValues(node.RoleLedger, hosts)
		utilization = max(utilization, utilizations[c.network.ReplicaQuorum()-1])
	}
	return utilization, cutUnits
}
