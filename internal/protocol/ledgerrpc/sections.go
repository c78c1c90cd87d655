package ledgerrpc

import (
	"bytes"

	"kiwara.example/kiwara/internal/protocol"
)

// SelectSections returns a new slice with the selected sections of a certified slice.
func SelectSections(slice []byte, isSelected func(*protocol.Section) bool) (selected []byte, sectionCount int) {
	// Each part is a run of consecutive sections.
	parts := append(make([][]byte, 0, 64), protocol.AppendSliceHeader(nil))
	start := len(parts[0])
	end := start
	for sections := protocol.NewSliceReader(slice); sections.Next(); end += len(sections.Encoded) {
		if isSelected(&sections.Section) {
			sectionCount++
			continue
		}
		if start < end {
			parts = append(parts, slice[start:end])
		}
		start = end + len(sections.Encoded)
	}
	return bytes.Join(append(parts, slice[start:end]), nil), sectionCount
}
