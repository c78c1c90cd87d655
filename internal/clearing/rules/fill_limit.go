package rules

// Only rules 2 have a fill limit; journal/fill-limit.md says why. Each side of an auction may fill BaseFillLimit orders,
// plus FillLimitPerNewOrder for each new order. The auctions that need more are sweeps, and share sharedFillLimit equally.
const (
	BaseFillLimit        = 4
	FillLimitPerNewOrder = 2
	sharedFillLimit      = 1 << 14
)
