package clientcore

// envelopeCharges is what one envelope adds to its sender's creditAccount and quotaWindow.
// Each method changes both sides, so that the sender's totals stay the sums over its envelopes.
type envelopeCharges struct {
	queuedUnits, reserveUnits, quotaSlots int
}

func (c *envelopeCharges) setQueuedUnits(account *creditAccount, units int) {
	account.queuedUnits += units - c.queuedUnits
	c.queuedUnits = units
}

func (c *envelopeCharges) setReserveUnits(account *creditAccount, units int) {
	account.reserveUnits += units - c.reserveUnits
	c.reserveUnits = units
}

func (c *envelopeCharges) setQuotaSlots(window *quotaWindow, slots int) {
	window.usedSlots += slots - c.quotaSlots
	c.quotaSlots = slots
}
