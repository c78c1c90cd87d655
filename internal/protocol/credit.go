package protocol

const (
	// EnvelopeCreditUnits is what an envelope costs apart from its slots. Its signature, its escrow
	// and its messages take about as much CPU time as three operations.
	EnvelopeCreditUnits = 3
	// DefaultCreditUnits is a trader's credit per batch interval, unless its gateway announces another.
	DefaultCreditUnits = 12288
	// DefaultCancelUnits bounds its unacknowledged cancels beyond that credit, on the same condition.
	DefaultCancelUnits = 2048
)

// CreditUnits returns what e costs in a gateway's credit. Long escrow slots count by their bytes.
func (e *Envelope) CreditUnits() int { return EnvelopeCreditUnits + e.QuotaSlots() }
