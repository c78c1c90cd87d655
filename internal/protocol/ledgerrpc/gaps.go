package ledgerrpc

import (
	"math"
	"slices"

	"kiwara.example/kiwara/internal/protocol/codec"
)

// MaxReportedGaps bounds GapReport.Gaps and GapReport.Copies.
const MaxReportedGaps = 256

// GapReport lists batches that one log of a ledger node lacks.
type GapReport struct {
	// Shards lists the shards that the node serves from the log.
	Shards []int         `json:"shards"`
	Gaps   []ReportedGap `json:"gaps,omitempty"`
	// Copies covers the batches that the log may have, and those that the node has seen on another host and has yet to fetch.
	Copies []ReportedGap `json:"copies,omitempty"`
}

// HasUnreplicatedCopy reports whether a log of holder may have a batch of shard that a log of sibling counts as lost.
// The sibling's held batch passes such a batch, so it does not release the holder's data.
func HasUnreplicatedCopy(holder, sibling []GapReport, shard int) bool {
	for _, report := range SelectReports(sibling, shard) {
		for _, held := range SelectReports(holder, shard) {
			isCopied := func(gap ReportedGap) bool { return gap.IsLost && slices.ContainsFunc(held.Copies, gap.Overlaps) }
			// A full list may omit lost gaps.
			if len(report.Gaps) == MaxReportedGaps || slices.ContainsFunc(report.Gaps, isCopied) {
				return true
			}
		}
	}
	return false
}

// SelectReports returns the reports of the logs that serve shard.
func SelectReports(reports []GapReport, shard int) []GapReport {
	return slices.DeleteFunc(slices.Clone(reports), func(report GapReport) bool { return !slices.Contains(report.Shards, shard) })
}

// ReportedGap is Count consecutive batches of which neither a log nor any earlier process of its node has a copy.
// In GapReport.Copies it is only a range of batches.
type ReportedGap struct {
	FirstBatch uint64 `json:"first_batch"`
	Count      uint64 `json:"count"`
	// IsLost is set if every host of the log's shards has reported that.
	IsLost bool `json:"lost,omitempty"`
}

// Overlaps reports whether g and other have a batch in common.
func (g ReportedGap) Overlaps(other ReportedGap) bool {
	return g.Covers(other.FirstBatch, 1) || other.Covers(g.FirstBatch, 1)
}

// Covers reports whether g has each of the count batches from firstBatch.
func (g ReportedGap) Covers(firstBatch, count uint64) bool {
	return firstBatch >= g.FirstBatch && count <= g.Count && firstBatch-g.FirstBatch <= g.Count-count
}

// AppendGaps appends a list of at most MaxReportedGaps gaps.
func AppendGaps(buffer []byte, gaps []ReportedGap) []byte {
	buffer = codec.AppendCount(buffer, len(gaps))
	for _, gap := range gaps {
		buffer = codec.AppendBool(appendUvarints(buffer, gap.FirstBatch, gap.Count), gap.IsLost)
	}
	return buffer
}

// ReadGaps reads what AppendGaps has written.
func ReadGaps(decoder *codec.Decoder) (gaps []ReportedGap) {
	for range decoder.Int(MaxReportedGaps) {
		gaps = append(gaps, ReportedGap{decoder.Uvarint(), decoder.Uvarint(), decoder.Bool()})
	}
	return gaps
}

func appendGapReports(buffer []byte, reports []GapReport) []byte {
	buffer = codec.AppendCount(buffer, len(reports))
	for _, report := range reports {
		buffer = AppendGaps(AppendGaps(appendIDs(buffer, report.Shards), report.Gaps), report.Copies)
	}
	return buffer
}

func readGapReports(decoder *codec.Decoder) (reports []GapReport) {
	for range decoder.Int(math.MaxUint16) {
		reports = append(reports, GapReport{readIDs[int](decoder, math.MaxUint16), ReadGaps(decoder), ReadGaps(decoder)})
	}
	return reports
}
