// Package archive copies a matcher's inputs and some of its snapshots to object stores, and reads them
// again. docs/archive.md specifies it. The objects are:
//
//	inputs/FIRST               the finalized blocks, chunks and envelope keys of up to 10 batches from FIRST
//	inputs/FIRST.certificate   the result certificates of those batches, the last of which authenticates their replay
//	inputs/FIRST.finalization  the proof that the last of those blocks is finalized, which authenticates their live amendments
//	snapshots/BATCH            a certified snapshot
//	gaps/FIRST.matcher-N       a range of inputs that matcher N had to drop, as JSON
package archive

import (
	"fmt"

	"kiwara.example/kiwara/internal/protocol"
)

const (
	inputDirectory    = "inputs"
	snapshotDirectory = "snapshots"
	gapDirectory      = "gaps"
	maxSegmentBatches = 10

	certificateSuffix  = ".certificate"
	finalizationSuffix = ".finalization"
)

// Range is consecutive batches, both ends included.
type Range struct {
	FirstBatch uint64 `json:"first_batch"`
	LastBatch  uint64 `json:"last_batch"`
}

// Contains reports whether batch is in r.
func (r Range) Contains(batch uint64) bool { return batch >= r.FirstBatch && batch <= r.LastBatch }

// AppendRange appends next to the increasing ranges, or extends the last of them if next follows it.
func AppendRange(ranges []Range, next Range) []Range {
	if last := len(ranges) - 1; last >= 0 && ranges[last].LastBatch+1 == next.FirstBatch {
		ranges[last].LastBatch = next.LastBatch
		return ranges
	}
	return append(ranges, next)
}

// FindSegment returns the segment of inputs that contains batch. A segment starts after each snapshot batch.
func FindSegment(network *protocol.Network, batch uint64) Range {
	interval := network.Parameters.SnapshotIntervalBatches
	offset := (batch - 1) % interval
	firstBatch := batch - offset%maxSegmentBatches
	return Range{firstBatch, min(firstBatch+maxSegmentBatches, batch-offset+interval) - 1}
}

func formatName(directory string, batch uint64) string {
	return fmt.Sprintf("%s/%012d", directory, batch)
}

// Gap records inputs that one matcher dropped before any store had them. Another may have archived them.
type Gap struct {
	Range
	Matcher int    `json:"matcher"`
	Reason  string `json:"reason"`
}

func (g *Gap) formatName() string {
	return fmt.Sprintf("%s.matcher-%d", formatName(gapDirectory, g.FirstBatch), g.Matcher)
}
