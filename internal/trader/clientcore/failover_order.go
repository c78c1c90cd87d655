package clientcore

// failoverOrder chooses among Config.Gateways. A client that loses a working fallback returns to
// its first choice. If it only rotated, a rolling restart would move every client to one gateway.
type failoverOrder struct {
	// index is the current index in Config.Gateways, and rotationIndex the last one reached by rotation.
	index, rotationIndex int
}

func (o *failoverOrder) advance(gatewayCount int, wasWorking bool) {
	if wasWorking && o.index != 0 {
		o.index = 0
		return
	}
	if o.rotationIndex = (o.rotationIndex + 1) % gatewayCount; o.rotationIndex == o.index {
		o.rotationIndex = (o.rotationIndex + 1) % gatewayCount
	}
	o.index = o.rotationIndex
}
