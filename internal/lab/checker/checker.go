// Package checker tests a recorded client history against Kiwara's promises.
//
// It rebuilds each batch's input from the envelopes that clients sent, clears
// it with an independent model, and compares every record, result and balance
// that a client saw with the model's. The history must therefore cover every
// trader from the genesis state on. Memory use follows the exchange's state and
// the batches that are not yet checked, not the length of the history.
//
// It reports:
//   - P1: An outcome that is missing, after the expiry or against its acknowledgment. A nonce that takes effect twice, or a refused or
//     forged envelope that does at all. A wrong verdict or rejection. An outcome after a later envelope with the same client_id was
//     admitted. An escrowed envelope that is unrevealed, or malformed with a correct ciphertext.
//   - P2: A missing or wrong fill, order event, fee or watched market data. A trader's records in the wrong order, except among
//     movements, among postings, and among the fills and closures of different orders between two operations. A batch time that
//     decreases.
//   - P3: A missing or wrong posting, an asset that does not sum to zero, or a negative balance other than an issuer's.
//   - P4: Batches out of order, and a stale or wrong read.
//   - P5: Two versions of a batch. A lost batch shows as wrong later records or reads.
//   - P6: A body that is revealed before its acknowledgment or despite escrow, or applied without a reveal. An envelope that joins an
//     acknowledged batch, or one of another mode.
//   - P7: An unrevealed envelope whose batch settled within the reveal window, or whose trader's next reveal, sent right behind it and
//     not repeated, counted. On a local cluster, over 10 of 50 batches that reject a reveal from the window's first half.
//   - P8: A refusal after an acknowledgment. Acknowledgments beyond the backlog limit for over 10 s.
package checker

import (
	"fmt"
	"time"

	"kiwara.example/kiwara/internal/lab/checker/model"
	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/protocol"
)

// Checker checks one history. It is not safe for concurrent use.
type Checker struct {
	// HasLosslessLinks states that only the onset of a stall or a fault can lose a timely reveal,
	// as on loopback. Frequent losses are then a violation.
	HasLosslessLinks bool

	genesis *protocol.Genesis
	network *protocol.Network
	model   *model.Model
	report  Report

	// mode is the reveal mode of the last checked batch.
	mode protocol.RevealMode
	// timeMS is the time of the last checked batch that a client saw.
	timeMS int64
	// pending holds what clients saw of the batches that are not yet checked.
	pending map[uint64]*observedBatch
	// lastSettled holds the last batch that each connection saw.
	lastSettled map[uint32]uint64
	// clientAdmissions may have entries that are older than max_expiry_batches.
	clientAdmissions map[clientKey]clientAdmission
	// nonces is indexed by trader.
	nonces     []nonceTable
	unanswered []history.Envelope
	// forwarded holds the unexpired envelopes that one gateway refused and that
	// the sender also gave to another, and the untracked ones.
	forwarded map[protocol.EnvelopeIDPrefix]history.Envelope
	// firstSeenAt holds when a client first saw each recently checked batch.
	firstSeenAt map[uint64]time.Duration
	// lossBatches lists the recent batches that rejected a timely reveal.
	lossBatches []uint64
}

// observedBatch points into the segments that mention one batch.
type observedBatch struct {
	number      uint64
	envelopes   []*history.Envelope
	settlements []*history.Settlement
	reads       []*history.Read
	// marketBatches also has the messages of later batches whose streams skipped this one.
	marketBatches []*history.MarketBatch
}

// New returns a Checker for a history that starts from genesis. network must have each live
// amendment by the time that its effective batch is checked.
func New(genesis *protocol.Genesis, network *protocol.Network) *Checker {
	return &Checker{
		genesis:          genesis,
		network:          network,
		model:            model.New(genesis, network),
		pending:          map[uint64]*observedBatch{},
		lastSettled:      map[uint32]uint64{},
		clientAdmissions: map[clientKey]clientAdmission{},
		forwarded:        map[protocol.EnvelopeIDPrefix]history.Envelope{},
		firstSeenAt:      map[uint64]time.Duration{},
	}
}

// Add takes the next segment of one process, and retains it until its batches are checked.
func (c *Checker) Add(segment *history.Segment) {
	for index := range segment.Envelopes {
		c.addEnvelope(&segment.Envelopes[index])
	}
	for index := range segment.Settlements {
		c.addSettlement(&segment.Settlements[index])
	}
	for index := range segment.MarketBatches {
		c.addMarketBatch(&segment.MarketBatches[index])
	}
	for index := range segment.Reads {
		c.addRead(&segment.Reads[index])
	}
}

// CheckThrough checks the batches up to lastBatch, through which the history of
// every process must be complete.
func (c *Checker) CheckThrough(lastBatch uint64) {
	for c.report.CheckedBatches < lastBatch {
		batch := c.ensureBatch(c.report.CheckedBatches + 1)
		c.checkBatch(batch)
		delete(c.pending, batch.number)
		c.report.CheckedBatches++
	}
}

// Report returns the findings so far.
func (c *Checker) Report() Report { return c.report }

// Finish ends the history and returns the findings. Batches above the last
// CheckThrough stay unchecked.
func (c *Checker) Finish() Report {
	for index := range c.unanswered {
		c.checkUnanswered(&c.unanswered[index])
	}
	c.unanswered = nil
	return c.report
}

func (c *Checker) ensureBatch(number uint64) *observedBatch {
	batch := c.pending[number]
	if batch == nil {
		batch = &observedBatch{number: number}
		c.pending[number] = batch
	}
	return batch
}

func (c *Checker) checkBatch(batch *observedBatch) {
	c.adoptForwardedCopies(batch)
	c.checkBatchTime(batch)
	input, previousControls := c.buildInput(batch), c.encodeControls(batch)
	marketChanges := c.startMarketChanges(batch)
	// The checks that do not need the model run beside it, since one heavy trader leaves most cores idle.
	applied := make(chan error)
	go func() { applied <- c.model.ApplyBatch(input) }()
	c.checkRevealMode(batch)
	c.checkMembershipWasFinal(batch)
	c.checkBacklog(batch)
	c.checkUnrevealed(batch)
	deliveries := digestDeliveries(batch)
	if err := <-applied; err != nil {
		c.addViolation(PromiseAtomicSettlement, batch.number, "%v", err)
	}
	c.checkResults(batch)
	c.checkTraderRecords(batch.number, deliveries)
	c.checkMarketData(batch, previousControls)
	c.checkMarketUpdates(batch, marketChanges)
	for _, read := range batch.reads {
		c.checkBalances(read)
	}
}

func (c *Checker) addViolation(promise Promise, batch uint64, format string, arguments ...any) {
	c.report.ViolationCount++
	if len(c.report.Violations) < MaxViolations {
		c.report.Violations = append(c.report.Violations, Violation{promise, batch, fmt.Sprintf(format, arguments...)})
	}
}
