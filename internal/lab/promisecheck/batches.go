package promisecheck

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"kiwara.example/kiwara/client"
)

type envelopeKey struct {
	trader client.TraderID
	nonce  uint64
}

// batchChecker steps a model through the settled batches, and compares it with the record.
type batchChecker struct {
	model
	report     *Report
	quotaSlots int
	batch      uint64
	usesRules3 bool
	// unsettled holds the envelopes of batch whose outcome has not appeared in a stream yet.
	unsettled map[envelopeKey]*client.Envelope
}

// groupByBatch returns the records of all traders, indexed by batch.
func groupByBatch(record *Record) [][]client.TraderRecords {
	batches := make([][]client.TraderRecords, record.lastBatch+1)
	for _, session := range record.sessions {
		for _, settlement := range session.stream {
			if settlement.Batch <= record.lastBatch {
				batches[settlement.Batch] = append(batches[settlement.Batch], settlement.Traders...)
			}
		}
	}
	return batches
}

func checkBatches(record *Record, report *Report) {
	c := &batchChecker{
		model: newModel(record.traderCount), report: report, quotaSlots: int(record.parameters.TraderQuotaSlots),
		unsettled: map[envelopeKey]*client.Envelope{},
	}
	readsByBatch := map[uint64][]readRecord{}
	for _, session := range record.sessions {
		for _, read := range slices.Concat(session.reads, session.books) {
			readsByBatch[read.batch] = append(readsByBatch[read.batch], read)
		}
	}
	for batch, sections := range groupByBatch(record) {
		c.batch = uint64(batch)
		c.usesRules1, c.usesRules3 = c.batch < record.firstRules2Batch, c.batch >= record.firstRules3Batch
		if record.isSkipped(c.batch-1) && !record.isSkipped(c.batch) {
			c.resumeAfterRecovery()
		}
		c.loadEnvelopes(record)
		for _, section := range sections {
			c.checkOutcomes(section)
		}
		c.checkSettled()
		c.checkAuctions(sections)
		c.finishBatch()
		c.checkPostings(sections)
		for _, read := range readsByBatch[c.batch] {
			c.checkRead(read)
		}
	}
}

func (c *batchChecker) loadEnvelopes(record *Record) {
	for _, session := range record.sessions {
		for envelope := range session.envelopes.iterateBatch(c.batch) {
			if envelope.Status != client.StatusRefused && envelope.Status != client.StatusExpired {
				c.unsettled[envelopeKey{envelope.Trader, envelope.Nonce}] = new(*envelope)
			}
		}
	}
}

func (c *batchChecker) checkSettled() {
	for _, envelope := range c.unsettled {
		c.report.addViolation("P1 missing outcome", "%s is not in that batch", describeEnvelope(envelope))
	}
	clear(c.unsettled)
}

func (c *batchChecker) checkOutcomes(section client.TraderRecords) {
	var envelopes []*client.Envelope
	slotCount := 0
	for entry := range section.All() {
		if entry.Kind == client.RecordWithholdingCharge {
			c.moveUnits(client.AccountID(section.Trader), feeAccount, quoteAsset, entry.Charge.Paid)
		}
		if entry.Kind != client.RecordOutcome {
			continue
		}
		key := envelopeKey{section.Trader, entry.Outcome.Nonce}
		envelope := c.unsettled[key]
		if envelope == nil || !bytes.HasPrefix(envelope.ID[:], entry.Outcome.IDPrefix[:]) {
			c.report.addViolation("P1 unexpected outcome", "batch %d has %+v, which was refused, expired, settled in another batch or never sent", c.batch, key)
			continue
		}
		if envelope.Status != entry.Outcome.Status || !slices.Equal(envelope.Results, entry.Outcome.Results) {
			c.report.addViolation("P1 outcome", "%s differs from its outcome in batch %d: %+v", describeEnvelope(envelope), c.batch, entry.Outcome)
		}
		delete(c.unsettled, key)
		envelopes, slotCount = append(envelopes, envelope), slotCount+countQuotaSlots(envelope)
	}
	if c.usesRules3 && slotCount > c.quotaSlots {
		c.report.addViolation("P8 quota", "trader %d has %d slots in batch %d, expected its SDK to keep within %d", section.Trader, slotCount, c.batch, c.quotaSlots)
	}
	slices.SortFunc(envelopes, compareNonces)
	for _, envelope := range envelopes {
		if envelope.Status == client.StatusOverQuota && slotCount <= c.quotaSlots && !c.traders[section.Trader].hasReducedQuota {
			c.report.addViolation("P1 false status", "%s is within the quota of %d slots", describeEnvelope(envelope), c.quotaSlots)
		}
		if envelope.Status == client.StatusApplied {
			c.checkResults(envelope)
		}
	}
}

// countQuotaSlots follows docs/formats.md: an escrowed envelope uses a slot for each shortSlotBytes of its body.
func countQuotaSlots(envelope *client.Envelope) int {
	const shortSlotBytes = 32
	bodyBytes := max(int(envelope.SlotBytes), shortSlotBytes) << envelope.SizeClass
	return (bodyBytes + shortSlotBytes - 1) / shortSlotBytes
}

func (c *batchChecker) checkResults(envelope *client.Envelope) {
	var expected []client.ResultCode
	for _, operation := range envelope.AppendOperations(nil) {
		expected = append(expected, c.applyOperation(envelope.Trader, &operation))
	}
	if !slices.Equal(envelope.Results, expected) {
		c.report.addViolation("P1 result", "%s has the results %v, expected %v", describeEnvelope(envelope), envelope.Results, expected)
	}
}

// checkAuctions applies the recorded fills. It leaves the allocation within one limit price unchecked.
func (c *batchChecker) checkAuctions(sections []client.TraderRecords) {
	booksBefore := c.books
	var prices [instrumentCount]int64
	for _, section := range sections {
		for entry := range section.All() {
			if entry.Kind == client.RecordWithholdingCharge && entry.Charge.Paid < entry.Charge.Due {
				c.traders[section.Trader].hasReducedQuota = true
			}
			if entry.Kind == client.RecordFill {
				c.checkFill(section.Trader, entry.Fill, &prices)
			}
		}
	}
	for instrument, before := range booksBefore {
		if expected := before.removeMaxVolume(); c.books[instrument] != expected {
			c.report.addViolation("P2 volume", "batch %d leaves instrument %d with the lots %v, expected %v", c.batch, instrument, c.books[instrument], expected)
		}
		if price := prices[instrument]; c.usesRules3 && price != 0 && c.books[instrument].hasBetterLimit(price) {
			c.report.addViolation("P2 better limit", "batch %d clears instrument %d at %d, and leaves the lots %v", c.batch, instrument, price, c.books[instrument])
		}
	}
}

func (c *batchChecker) checkFill(trader client.TraderID, fill client.Fill, prices *[instrumentCount]int64) {
	c.report.FillCount++
	order := c.traders[trader].orders[fill.ClientOrderID]
	if order == nil || fill.Account != order.Account || fill.Instrument != order.Instrument || fill.Side != order.Side ||
		fill.Quantity < 1 || fill.Remaining < 0 || fill.Quantity+fill.Remaining != order.Quantity {
		c.report.addViolation("P2 fill", "batch %d has the fill %+v, and the open order is %+v", c.batch, fill, order)
		return
	}
	if prices[fill.Instrument] = cmp.Or(prices[fill.Instrument], fill.Price); prices[fill.Instrument] != fill.Price {
		c.report.addViolation("P2 price", "batch %d clears instrument %d at %d and at %d", c.batch, fill.Instrument, prices[fill.Instrument], fill.Price)
	}
	if !acceptsPrice(order.Order, fill.Price) {
		c.report.addViolation("P2 limit", "batch %d has the fill %+v, and the limit is %d", c.batch, fill, order.Price)
	}
	if fee := c.fillOrder(order, fill.Quantity, fill.Price); fee != fill.Fee {
		c.report.addViolation("P2 fee", "batch %d has the fill %+v, expected a fee of %d", c.batch, fill, fee)
	}
}

func (c *batchChecker) checkPostings(sections []client.TraderRecords) {
	var sums [assetCount]int64
	deltas := map[balanceKey]int64{}
	for _, section := range sections {
		for entry := range section.All() {
			if entry.Kind != client.RecordPosting {
				continue
			}
			posting := entry.Posting
			if posting.Account != client.AccountID(section.Trader) || posting.Asset >= assetCount ||
				posting.Balance != c.traders[section.Trader].balances[posting.Asset] || posting.Balance < 0 {
				c.report.addViolation("P3 balance", "batch %d gives trader %d the posting %+v, expected the non-negative balances %v",
					c.batch, section.Trader, posting, c.traders[section.Trader].balances)
				continue
			}
			deltas[balanceKey{posting.Account, posting.Asset}] += posting.Delta
			sums[posting.Asset] += posting.Delta
		}
	}
	if sums != [assetCount]int64{} {
		c.report.addViolation("P3 sum", "the postings of batch %d sum to %v", c.batch, sums)
	}
	if expected := c.takeDeltas(); !maps.Equal(deltas, expected) {
		c.report.addViolation("P3 postings", "the %d postings of batch %d differ from the %d that its fills and transfers imply", len(deltas), c.batch, len(expected))
	}
}
