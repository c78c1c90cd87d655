package checker

import "fmt"

// MaxViolations bounds Report.Violations.
const MaxViolations = 20

// Promise names one of the guarantees that Kiwara gives its clients.
type Promise string

// The promises that a client history can contradict.
const (
	// PromiseDefiniteOutcome: an envelope takes effect at most once, in the batch
	// that its acknowledgment names, or is rejected for a true reason.
	PromiseDefiniteOutcome Promise = "P1"
	// PromiseClearingRule: a batch's result is the one that the market rules define.
	PromiseClearingRule Promise = "P2"
	// PromiseAtomicSettlement: a batch settles entirely, and each asset sums to zero.
	PromiseAtomicSettlement Promise = "P3"
	// PromiseOrderedReads: batches are seen in order, and a read reflects one
	// settled batch that is not older than what the client has seen.
	PromiseOrderedReads Promise = "P4"
	// PromiseDurability: a settled batch is never lost or changed.
	PromiseDurability Promise = "P5"
	// PromiseSealing: nothing is revealed before a batch's membership is final,
	// and nothing joins the batch afterwards.
	PromiseSealing Promise = "P6"
	// PromiseTimelyReveals: no batch closes early, and no timely reveal is rejected as withheld.
	PromiseTimelyReveals Promise = "P7"
	// PromiseBoundedBacklog: the backlog is bounded, and overload is refused
	// before the acknowledgment.
	PromiseBoundedBacklog Promise = "P8"
)

// Violation is one observation that contradicts a promise.
type Violation struct {
	Promise Promise `json:"promise"`
	Batch   uint64  `json:"batch"`
	Detail  string  `json:"detail"`
}

func (v Violation) String() string {
	return fmt.Sprintf("%s, batch %d: %s", v.Promise, v.Batch, v.Detail)
}

// Report says what a Checker examined and found.
type Report struct {
	ViolationCount int `json:"violation_count"`
	// Violations holds the first MaxViolations. The model never adopts a wrong
	// result, so later entries may be consequences of earlier ones.
	Violations []Violation `json:"violations"`
	// CheckedBatches is the number of the last checked batch.
	CheckedBatches    uint64 `json:"checked_batches"`
	CheckedOperations int    `json:"checked_operations"`
	CheckedReads      int    `json:"checked_reads"`
	// CheckedMarketUpdates counts the changes of an instrument that streams delivered.
	CheckedMarketUpdates int `json:"checked_market_updates"`
}
