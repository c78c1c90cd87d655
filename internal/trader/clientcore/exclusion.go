package clientcore

import kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"

// ErrExclusionExpired is the cause of StatusRefused if Exclusion.ExpiryBatch was cut before the envelope could be sealed.
var ErrExclusionExpired = newError(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the last batch that could admit the envelope has been cut")

// Exclusion fixes an envelope's nonce and expiry. The matchers admit at most one of a trader's envelopes with equal
// values, whichever clients send them, and reject the others as nonce_reused.
type Exclusion struct {
	// Nonce also orders the envelope within its batch. A client may have only one pending envelope with it.
	Nonce uint64
	// ExpiryBatch may be at most Config.ExpiryBatches after the last cut.
	ExpiryBatch uint64
}
