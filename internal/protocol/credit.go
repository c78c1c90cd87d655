package protocol

// EnvelopeCreditUnits is what an envelope costs apart from its slots. Its signature and its
// acknowledgment take about as much CPU time as three operations.
const EnvelopeCreditUnits = 3

// CreditUnits returns what e costs in a gateway's credit. Long escrow slots count by their bytes.
func (e *Envelope) CreditUnits() int {
	return EnvelopeCreditUnits + max(1, int(e.SlotBytes)/ShortSlotBytes)<<e.SizeClass
}
