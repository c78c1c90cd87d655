package protocol

// From rules 6, a GoodTillTime order with an expiry in a reserved range is a call order: it expires after the auction that ends
// its market's call. The range is in the years 8307 to 8586, so that earlier clients can decode and format the order.
const (
	firstCallExpiryMS = 200_000_000_000_000
	callExpiryRangeMS = 1 << 43
)

// callGraceMS is how long an emulated call order waits for a late batch.
const callGraceMS = 2000

// ComputeCallExpiry returns the expiry of an order for the call whose published end is endMS.
func ComputeCallExpiry(endMS int64) int64 { return firstCallExpiryMS + min(endMS, callExpiryRangeMS-1) }

// IsCallExpiry reports whether expiryMS is a result of ComputeCallExpiry.
func IsCallExpiry(expiryMS int64) bool { return uint64(expiryMS-firstCallExpiryMS) < callExpiryRangeMS }

// EmulateCallExpiry converts a result of ComputeCallExpiry to a time after the batch that should end the call, for rules 5.
func EmulateCallExpiry(expiryMS, batchIntervalMS int64) int64 {
	return expiryMS - firstCallExpiryMS + batchIntervalMS + callGraceMS
}
