// Package promisecheck trades on real processes through the public SDK while nodes fail, records
// what the clients send and receive, and checks that record against each promise.
//
// Its logic follows the documents alone. It must import neither the clearing code nor the history
// checker, so that an error in those cannot hide itself here.
//
// It checks:
//   - P1: Each envelope has one definite outcome, in its acknowledged batch and by its expiry. A refused or expired one has none. Each
//     result code is true. Nonces follow the order of submission. An admitted escrowed envelope is applied, and is compact only from
//     rules 3 on. Exactly those acknowledged in a batch that a recovery skips expire with BATCH_LOST.
//   - P2: One price per instrument, within every limit; the largest volume, in price priority, leaving no better limit unfilled; exact
//     fees. The audit recomputes the same results.
//   - P3: Postings equal the fills and transfers, sum to zero and leave no balance negative.
//   - P4: Streams increase. A read is not stale, and equals the balances, reserved funds, open orders or depth at its batch. So do a
//     proof of balances and each version of a streamed book.
//   - P5: Replays and histories after the restart repeat the streams byte for byte, half of the replays with proofs. Nothing new
//     settles without a quorum. A skipped batch has no records, and the next batch closes every order.
//   - P6: No reveal precedes its acknowledgment, no file holds a withheld body, and no envelope joins an acknowledged batch. No batch
//     mixes modes, and no escrowed envelope is revealed.
//   - P7: No early cut or close. Every client trades during a tolerable fault.
//   - P8: No refusal follows an acknowledgment. At most max_unsettled_batches are cut without a quorum. The SDK keeps within the quota.
//   - P9: No charge without an unrevealed envelope, and none for an honest trader.
package promisecheck

import (
	"fmt"
	"iter"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
)

// Record is what the clients of one run sent and received. Bodies and settlements stay encoded.
type Record struct {
	parameters  protocol.Parameters
	traderCount int
	// usesEscrow is set if some batches must have had reveal mode escrow.
	usesEscrow bool
	// firstRules2Batch and firstRules3Batch are 0 unless the network started under rules 1.
	firstRules2Batch, firstRules3Batch uint64
	// lastBatch is the batch up to which every stream and every replay is complete.
	lastBatch uint64
	sessions  []*sessionRecord
	faults    []faultInterval
	// skippedRanges lists the batches that each recovery of the matchers has skipped, in increasing order.
	skippedRanges []skippedRange
	// loadStart and loadEnd bound the time in which operations were sent.
	loadStart, loadEnd time.Time
	// onlyTolerableFaults is set if no fault of the run may affect an honest trader.
	onlyTolerableFaults bool
	// leakPaths lists the nodes' files that contain the plaintext of a withheld body.
	leakPaths []string
	// fix is nil unless a FIX client traded.
	fix *fixRecord
	// rest is nil unless a REST client traded.
	rest *restRecord
}

// sessionRecord is the record of one client. Each trader belongs to one session.
type sessionRecord struct {
	sentOperationCount int
	// creditRefusalCount is the number of honest operations that the SDK refused without an envelope.
	creditRefusalCount int
	// failedReadCount is the number of queries that failed during the load.
	failedReadCount int
	envelopes       envelopeLog
	// compactCounts has the number of admitted compact envelopes by batch.
	compactCounts map[uint64]int
	// books has the versions of one streamed book.
	reads, books []readRecord
	// stream arrived during the run. replay and histories were read after the final restart, and went through hashRecords.
	stream, replay []*client.Settlement
	histories      map[client.TraderID][]*client.Settlement
}

// faultInterval is a time throughout which fault was in effect.
type faultInterval struct {
	fault
	start, end time.Time
}

// iterateEnvelopes yields envelopes as envelopeLog.iterateBatch does.
func (r *Record) iterateEnvelopes() iter.Seq[*client.Envelope] {
	return func(yield func(*client.Envelope) bool) {
		for _, session := range r.sessions {
			for envelope := range session.envelopes.iterateEnvelopes() {
				if !yield(envelope) {
					return
				}
			}
		}
	}
}

func isAcknowledged(envelope *client.Envelope) bool { return !envelope.AcknowledgedAt.IsZero() }

func describeEnvelope(envelope *client.Envelope) string {
	return fmt.Sprintf("envelope with nonce %d of trader %d (%s, batch %d)", envelope.Nonce, envelope.Trader, envelope.Status, envelope.Batch)
}

// Report is the result of Check.
type Report struct {
	BatchCount            uint64 `json:"batch_count"`
	FaultCount            int    `json:"fault_count"`
	FillCount             int    `json:"fill_count"`
	ReadCount             int    `json:"read_count"`
	EscrowedEnvelopeCount int    `json:"escrowed_envelope_count"`
	CompactEnvelopeCount  int    `json:"compact_envelope_count"`
	FIXRequestCount       int    `json:"fix_request_count,omitempty"`
	FIXFillCount          int    `json:"fix_fill_count,omitempty"`
	FIXRestoreCount       int    `json:"fix_restore_count,omitempty"`
	// RESTReplyCounts is keyed by server and HTTP status, which is 0 without a reply.
	RESTReplyCounts map[string]int `json:"rest_reply_counts,omitempty"`
	// OperationCounts has the operations of honest traders by envelope status and refusal code.
	OperationCounts map[string]int `json:"operation_counts"`
	// HonestMisses and WithheldMisses count the unrevealed envelopes of honest and of withholding traders.
	HonestMisses   MissCounts `json:"honest_misses"`
	WithheldMisses MissCounts `json:"withheld_misses"`
	// Violations is keyed by the name of a check, which starts with its promise.
	Violations map[string]*Violation `json:"violations"`
}

// Violation summarizes the failures of one check.
type Violation struct {
	Count        int    `json:"count"`
	FirstMessage string `json:"first_message"`
}

func (r *Report) addViolation(check, format string, arguments ...any) {
	if r.Violations[check] == nil {
		r.Violations[check] = &Violation{FirstMessage: fmt.Sprintf(format, arguments...)}
	}
	r.Violations[check].Count++
}

// Check checks record against each promise. withTimeLimits adds the checks that hold only while no
// client or correct node is short of CPU.
func Check(record *Record, withTimeLimits bool) *Report {
	report := &Report{
		BatchCount: record.lastBatch, FaultCount: len(record.faults),
		OperationCounts: map[string]int{}, Violations: map[string]*Violation{},
	}
	checkStatuses(record, report)
	checkRecoveries(record, report)
	checkQueueOrder(record, report)
	checkStreams(record, report)
	checkBatches(record, report)
	checkCuts(record, report)
	checkFaults(record, report, withTimeLimits)
	checkTraderReveals(record, report)
	checkEscrow(record, report)
	checkCompactEnvelopes(record, report)
	if record.fix != nil {
		checkFIX(record.fix, report)
	}
	if record.rest != nil {
		checkREST(record.rest, report)
	}
	if withTimeLimits {
		checkTimeLimits(record, report)
		checkExcusedShare(report)
	}
	if report.FillCount == 0 || report.ReadCount == 0 {
		report.addViolation("coverage", "the record has %d fills and %d reads, expected at least 1 of each", report.FillCount, report.ReadCount)
	}
	return report
}
