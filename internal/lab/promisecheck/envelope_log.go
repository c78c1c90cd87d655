package promisecheck

import (
	"iter"
	"math"
	"time"

	"kiwara.example/kiwara/client"
)

// envelopeLog stores envelopes without a pointer per envelope, so the garbage collector need not scan it.
// A collection of millions of pointers stalls the clients for longer than a reveal window.
type envelopeLog struct {
	// batches is indexed by Envelope.Batch.
	batches []envelopeBatch
	// firstErrors has the first error of each describeStatus, at the index in errorIndexes.
	firstErrors  []error
	errorIndexes map[string]int
}

// envelopeBatch has the lists of its envelopes concatenated, in the order of headers.
type envelopeBatch struct {
	headers []envelopeHeader
	bodies  []byte
	tags    []int64
	results []client.ResultCode
}

const idPrefixBytes = len(client.Outcome{}.IDPrefix)

// envelopeHeader has the fixed-size fields of a client.Envelope that the checks use.
type envelopeHeader struct {
	idPrefix                                     [idPrefixBytes]byte
	nonce, expiryBatch                           uint64
	verdict                                      client.Verdict
	sealedAt, acknowledgedAt, revealedAt, doneAt timeOffset
	trader                                       client.TraderID
	epoch, bodyBytes                             uint32
	tagCount, resultCount                        uint16
	// errorNumber is 1 plus an index in firstErrors, or 0.
	errorNumber          uint16
	status               client.Status
	sizeClass, slotBytes uint8
}

// timeOffset is a monotonic time relative to timeOrigin.
type timeOffset time.Duration

const zeroTimeOffset = math.MinInt64

var timeOrigin = time.Now()

func encodeTime(instant time.Time) timeOffset {
	if instant.IsZero() {
		return zeroTimeOffset
	}
	return timeOffset(instant.Sub(timeOrigin))
}

func (t timeOffset) decodeTime() time.Time {
	if t == zeroTimeOffset {
		return time.Time{}
	}
	return timeOrigin.Add(time.Duration(t))
}

func (l *envelopeLog) appendEnvelope(envelope *client.Envelope) {
	for uint64(len(l.batches)) <= envelope.Batch {
		l.batches = append(l.batches, envelopeBatch{})
	}
	batch := &l.batches[envelope.Batch]
	batch.headers = append(batch.headers, envelopeHeader{
		idPrefix: [idPrefixBytes]byte(envelope.ID[:]), nonce: envelope.Nonce, expiryBatch: envelope.ExpiryBatch, verdict: envelope.Verdict,
		sealedAt: encodeTime(envelope.SealedAt), acknowledgedAt: encodeTime(envelope.AcknowledgedAt),
		revealedAt: encodeTime(envelope.RevealedAt), doneAt: encodeTime(envelope.DoneAt),
		trader: envelope.Trader, epoch: envelope.Epoch, status: envelope.Status, sizeClass: envelope.SizeClass, slotBytes: envelope.SlotBytes,
		bodyBytes: uint32(len(envelope.Body)), tagCount: uint16(len(envelope.Tags)), resultCount: uint16(len(envelope.Results)),
		errorNumber: l.internError(envelope),
	})
	batch.bodies = append(batch.bodies, envelope.Body...)
	batch.tags = append(batch.tags, envelope.Tags...)
	batch.results = append(batch.results, envelope.Results...)
}

func (l *envelopeLog) internError(envelope *client.Envelope) (errorNumber uint16) {
	if envelope.Err == nil {
		return 0
	}
	if l.errorIndexes == nil {
		l.errorIndexes = map[string]int{}
	}
	status := describeStatus(envelope)
	if _, exists := l.errorIndexes[status]; !exists {
		l.errorIndexes[status] = len(l.firstErrors)
		l.firstErrors = append(l.firstErrors, envelope.Err)
	}
	return uint16(l.errorIndexes[status] + 1)
}

// iterateBatch yields the envelopes whose Batch is batch. The next one overwrites each, but not its lists.
func (l *envelopeLog) iterateBatch(batch uint64) iter.Seq[*client.Envelope] {
	return func(yield func(*client.Envelope) bool) {
		if batch >= uint64(len(l.batches)) {
			return
		}
		var envelope client.Envelope
		remaining := l.batches[batch]
		for i := range remaining.headers {
			header := &remaining.headers[i]
			envelope = client.Envelope{
				Batch: batch, Nonce: header.nonce, ExpiryBatch: header.expiryBatch, Verdict: header.verdict,
				SealedAt: header.sealedAt.decodeTime(), AcknowledgedAt: header.acknowledgedAt.decodeTime(),
				RevealedAt: header.revealedAt.decodeTime(), DoneAt: header.doneAt.decodeTime(),
				Trader: header.trader, Epoch: header.epoch, Status: header.status, SizeClass: header.sizeClass, SlotBytes: header.slotBytes,
				Body:    takePrefix(&remaining.bodies, int(header.bodyBytes)),
				Tags:    takePrefix(&remaining.tags, int(header.tagCount)),
				Results: takePrefix(&remaining.results, int(header.resultCount)),
			}
			copy(envelope.ID[:], header.idPrefix[:])
			if header.errorNumber > 0 {
				envelope.Err = l.firstErrors[header.errorNumber-1]
			}
			if !yield(&envelope) {
				return
			}
		}
	}
}

// iterateEnvelopes is iterateBatch for every batch in increasing order.
func (l *envelopeLog) iterateEnvelopes() iter.Seq[*client.Envelope] {
	return func(yield func(*client.Envelope) bool) {
		for batch := range l.batches {
			for envelope := range l.iterateBatch(uint64(batch)) {
				if !yield(envelope) {
					return
				}
			}
		}
	}
}

func takePrefix[Item any](items *[]Item, count int) []Item {
	prefix := (*items)[:count:count]
	*items = (*items)[count:]
	return prefix
}
