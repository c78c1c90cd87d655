package ledgerrpc

import (
	"math"

	"kiwara.example/kiwara/internal/protocol/codec"
)

// MaxReportedGaps bounds GapReport.Gaps.
const MaxReportedGaps = 256

// GapReport lists batches that one log of a ledger node lacks.
type GapReport struct {
	// Shards lists the shards that the node serves from the log.
	Shards []int
	Gaps   []ReportedGap
}

// ReportedGap is Count consecutive batches of which neither a log nor any earlier process of its node has a copy.
type ReportedGap struct {
	FirstBatch, Count uint64
	// IsLost is set if every host of the log's shards has reported that.
	IsLost bool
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
		buffer = AppendGaps(appendIDs(buffer, report.Shards), report.Gaps)
	}
	return buffer
}

func readGapReports(decoder *codec.Decoder) (reports []GapReport) {
	for range decoder.Int(math.MaxUint16) {
		reports = append(reports, GapReport{readIDs[int](decoder, math.MaxUint16), ReadGaps(decoder)})
	}
	return reports
}
