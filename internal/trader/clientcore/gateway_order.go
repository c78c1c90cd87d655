package clientcore

import (
	"cmp"
	"slices"
	"time"
)

// failureMemory is the time without a failure after which the configured order applies again. If the
// order only rotated, a rolling restart would move every client to one gateway.
const failureMemory = 15 * time.Second

// gatewayOrder chooses among Config.Gateways: in their order, with those that failed recently last.
// If the caller gave no order, the sites whose Hello arrives first lead it.
type gatewayOrder struct {
	configured []int
	getSite    func(gateway int) string
	// listServing is Core.ListServingGateways, or nil.
	listServing func() []int
	// isDefault is set if the order is random. Gateways that an amendment adds are then used too.
	isDefault bool
	// nearSites holds the sites of the first two links, in the order of their Hello.
	nearSites []string
	// failed is in the order of the failures, of which the last was at failedAt.
	failed   []int
	failedAt time.Time
}

func (o *gatewayOrder) extendTo(gatewayCount int) {
	for added := len(o.configured); o.isDefault && added < gatewayCount; added++ {
		o.configured = append(o.configured, added)
	}
}

// gatewayRoles says what a client may use its gateways for.
type gatewayRoles struct {
	// usable holds the gateways that may have a link, in the order of preference. It is never empty.
	usable []int
	// witnesses holds the gateways whose denial of an outcome counts, each once.
	witnesses []int
}

// deriveRoles gives both roles to the configured gateways that are neither pending nor revoked. If there is none, the
// others stay usable, because a revocation can be announced before a successor serves, but they are no witnesses.
func (o *gatewayOrder) deriveRoles() gatewayRoles {
	usable := slices.Clone(o.configured)
	if o.listServing != nil {
		serving := o.listServing()
		usable = slices.DeleteFunc(usable, func(gateway int) bool { return !slices.Contains(serving, gateway) })
	}
	if len(usable) == 0 {
		return gatewayRoles{usable: slices.Clone(o.configured)}
	}
	witnesses := slices.Clone(usable)
	slices.Sort(witnesses)
	return gatewayRoles{usable: usable, witnesses: slices.Compact(witnesses)}
}

func (o *gatewayOrder) listUsable() []int { return o.deriveRoles().usable }

// listRacedGateways returns the gateways to dial first: one of each site, or the caller's first choice.
func (o *gatewayOrder) listRacedGateways() []int {
	usable := o.listUsable()
	raced := []int{usable[0]}
	for _, gateway := range usable {
		if o.isDefault && len(raced) < maxDialCount && !o.sharesSite(gateway, raced) {
			raced = append(raced, gateway)
		}
	}
	return raced
}

func (o *gatewayOrder) sharesSite(gateway int, others []int) bool {
	return slices.ContainsFunc(others, func(other int) bool { return o.getSite(other) == o.getSite(gateway) })
}

func (o *gatewayOrder) recordHello(gateway int) {
	const rankedSiteCount = 2
	site := o.getSite(gateway)
	if !o.isDefault || len(o.nearSites) == rankedSiteCount || slices.Contains(o.nearSites, site) {
		return
	}
	o.nearSites = append(o.nearSites, site)
	getRank := func(gateway int) uint { return uint(slices.Index(o.nearSites, o.getSite(gateway))) } // Other sites wrap around to the highest.
	slices.SortStableFunc(o.configured, func(a, b int) int { return cmp.Compare(getRank(a), getRank(b)) })
}

func (o *gatewayOrder) isPreferred(gateway, other int) bool {
	return slices.Index(o.configured, gateway) < slices.Index(o.configured, other)
}

func (o *gatewayOrder) recordFailure(gateway int, now time.Time) {
	o.forgetOldFailures(now)
	o.failed = append(slices.DeleteFunc(o.failed, func(other int) bool { return other == gateway }), gateway)
	o.failedAt = now
}

// selectGateway returns the best gateway outside linked, or noGateway. It prefers another site, which fails separately.
func (o *gatewayOrder) selectGateway(linked []int, now time.Time) int {
	o.forgetOldFailures(now)
	candidates := slices.DeleteFunc(o.listUsable(), func(gateway int) bool { return slices.Contains(linked, gateway) })
	if len(candidates) == 0 {
		return noGateway
	}
	getRank := func(gateway int) int {
		if index := slices.Index(o.failed, gateway); index >= 0 {
			return 2 + index
		}
		if o.sharesSite(gateway, linked) {
			return 1
		}
		return 0
	}
	return slices.MinFunc(candidates, func(a, b int) int { return cmp.Compare(getRank(a), getRank(b)) })
}

// isAtHome reports whether gateway is at the site of the first choice.
func (o *gatewayOrder) isAtHome(gateway int) bool { return o.sharesSite(gateway, o.listUsable()[:1]) }

func (o *gatewayOrder) selectHomeGateway(now time.Time) int {
	return o.selectGateway(slices.DeleteFunc(slices.Clone(o.configured), o.isAtHome), now)
}

func (o *gatewayOrder) forgetOldFailures(now time.Time) {
	if now.Sub(o.failedAt) > failureMemory {
		o.failed = nil
	}
}
