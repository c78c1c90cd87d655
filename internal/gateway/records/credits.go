package records

import "kiwara.example/kiwara/internal/protocol"

// creditWeight is the ratio of the bytes that a credit can cause to its own: it can also cause a posting, which is shorter.
const creditWeight = 2

// MeasureCreditShare returns the part of selected, from 0 to 1, that movements into its traders' accounts have caused.
// Their senders have paid for those, and nothing bounds what one trader receives.
func (v *View) MeasureCreditShare(selected *Selection) float64 {
	var reader protocol.RecordReader
	creditBytes, totalBytes := 0, 0
	for _, trader := range selected.Traders {
		v.visitSections(trader, func(index int32) {
			totalBytes += len(v.sections[index].records)
			// The Encoder reports an invalid section.
			reader.Reset(&protocol.Section{Kind: protocol.SectionTrader, Records: v.sections[index].records})
			for offset := 0; reader.Next(); offset = reader.Offset() {
				if reader.Kind == protocol.RecordMovement && reader.Movement.Amount > 0 {
					creditBytes += reader.Offset() - offset
				}
			}
		})
	}
	if creditBytes == 0 {
		return 0
	}
	for _, instrument := range selected.Instruments {
		if changed := v.markets[instrument]; changed != nil {
			totalBytes += len(changed.records)
		}
	}
	return min(float64(creditWeight*creditBytes)/float64(totalBytes), 1)
}
