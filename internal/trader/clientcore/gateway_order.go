package clientcore

import (
	"slices"
	"time"
)

// failureMemory is the time without a failure after which the configured order applies again. If the
// order only rotated, a rolling restart would move every client to one gateway.
const failureMemory = 15 * time.Second

// gatewayOrder chooses among Config.Gateways: in their order, with those that failed recently last.
type gatewayOrder struct {
	configured, current []int
	// includesAll is set if gateways that an amendment adds are used too.
	includesAll bool
	failedAt    time.Time
}

func newGatewayOrder(gateways []int, includesAll bool) gatewayOrder {
	return gatewayOrder{configured: slices.Clone(gateways), current: slices.Clone(gateways), includesAll: includesAll}
}

func (o *gatewayOrder) extendTo(gatewayCount int) {
	for added := len(o.configured); o.includesAll && added < gatewayCount; added++ {
		o.configured, o.current = append(o.configured, added), append(o.current, added)
	}
}

func (o *gatewayOrder) recordFailure(gateway int, now time.Time) {
	o.forgetOldFailures(now)
	index := slices.Index(o.current, gateway)
	o.current, o.failedAt = append(slices.Delete(o.current, index, index+1), gateway), now
}

// selectGateway returns the first gateway other than excluded, or excluded if there is none.
func (o *gatewayOrder) selectGateway(excluded int, now time.Time) int {
	o.forgetOldFailures(now)
	return o.current[max(0, slices.IndexFunc(o.current, func(gateway int) bool { return gateway != excluded }))]
}

func (o *gatewayOrder) forgetOldFailures(now time.Time) {
	if now.Sub(o.failedAt) > failureMemory {
		copy(o.current, o.configured)
	}
}
