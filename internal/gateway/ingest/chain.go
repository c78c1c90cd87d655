package ingest

import (
	"encoding/binary"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/backoff"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// From minSpacedChunks pending chunks on, the next one waits for 1/spacingDivisor of the time that they span.
	minSpacedChunks = 24
	spacingDivisor  = 16
	// The delay between two resends doubles between these numbers of batch intervals.
	minResendIntervals = 2
	maxResendIntervals = 8
	// maxResentChunks and maxResentBytes bound one resend.
	maxResentChunks = 32
	maxResentBytes  = 4 * protocol.MaxChunkBytes
	// maxNoticeRequests bounds the requests for the lost notice of an included chunk.
	maxNoticeRequests = 14
	// maxExcludedCuts is the number of cuts in a row after which a chunk that none included counts as
	// unacceptable to the matchers. It would block every later chunk. A higher max_expiry_batches replaces it, so that its envelopes have expired.
	maxExcludedCuts = 50
)

// chain is the gateway's sequence of commit chunks.
type chain struct {
	environment node.Environment
	config      Config
	matchers    *matcherLinks
	// onAbandon receives each chunk that will never be acknowledged.
	onAbandon func(*pendingChunk)

	// cutBatch is the highest batch of adoptHead.
	cutBatch uint64
	// next is the header of the next chunk. Its Incarnation is 0 before the first notice.
	next protocol.ChunkHeader
	// includedSequence is the sequence number below which every chunk is known to be included.
	includedSequence uint64
	// resendAt is the earliest time of the next resend. Each rise of includedSequence postpones it,
	// because a late chunk is then only queued, and a copy would delay the others.
	resendAt time.Duration
	// resendCount counts the resends since includedSequence last rose, and excludedCutCount the cuts that left a chunk out.
	resendCount      int
	excludedCutCount uint64
	// chunks holds the unacknowledged chunks by increasing sequence number.
	chunks []*pendingChunk

	// buffer holds the accepted envelopes that are in no chunk yet.
	buffer      []*Submission
	bufferBytes int
	// envelopes and envelopeIDs are scratch space for sendChunk.
	envelopes   []protocol.Envelope
	envelopeIDs []protocol.Hash
}

// pendingChunk is a commit chunk whose envelopes are not acknowledged. Only its
// last group of fields changes.
type pendingChunk struct {
	sequence    uint64
	encoded     []byte
	submissions []*Submission
	units       int
	sentAt      time.Duration
	// firstBatch is the lowest batch that can include the chunk.
	firstBatch uint64

	noticeRequestCount int
	// isInVerification is set while a notice that includes the chunk is being verified.
	isInVerification bool
}

func (c *chain) appendSubmission(accepted *Submission) {
	envelopeBytes := accepted.envelope.EncodedBytes()
	if len(c.buffer) == protocol.MaxChunkEnvelopes || protocol.ChunkOverheadBytes+c.bufferBytes+envelopeBytes > protocol.MaxChunkBytes {
		c.sendChunk()
	}
	c.buffer, c.bufferBytes = append(c.buffer, accepted), c.bufferBytes+envelopeBytes
}

func (c *chain) flushBuffer() {
	if len(c.buffer) > 0 {
		c.sendChunk()
	}
}

// getEarliestFlush returns the time before which no further chunk may be sent. Each chunk costs the matchers the same
// however small it is, so slow matchers get larger ones: their number grows with the logarithm of the delay.
func (c *chain) getEarliestFlush() time.Duration {
	if len(c.chunks) < minSpacedChunks {
		return 0
	}
	firstSentAt, lastSentAt := c.chunks[0].sentAt, c.chunks[len(c.chunks)-1].sentAt
	return lastSentAt + (lastSentAt-firstSentAt)/spacingDivisor
}

// sendChunk moves the buffer, even an empty one, to a new chunk.
func (c *chain) sendChunk() {
	now := c.environment.Now()
	pending := &pendingChunk{sequence: c.next.Sequence, submissions: slices.Clone(c.buffer), sentAt: now, firstBatch: c.cutBatch + 1}
	for _, accepted := range c.buffer {
		c.envelopes, pending.units = append(c.envelopes, accepted.envelope), pending.units+accepted.envelope.CreditUnits()
		c.envelopeIDs = append(c.envelopeIDs, accepted.id)
		accepted.envelope.Ciphertext = nil // It would keep the client's frame in memory.
	}
	chunk := protocol.NewCommitChunkWithIDs(c.config.Network, c.config.Key, c.next, c.envelopes, c.envelopeIDs)
	pending.encoded, c.chunks = chunk.Encoded, append(c.chunks, pending)
	c.next.Sequence, c.next.Previous = chunk.Sequence+1, chunk.Digest
	c.matchers.expectVerdicts(len(c.buffer))
	c.environment.Metrics().AddCounter("forwarded_envelopes", uint64(len(c.buffer)))
	clear(c.buffer)
	clear(c.envelopes)
	c.buffer, c.bufferBytes, c.envelopes, c.envelopeIDs = c.buffer[:0], 0, c.envelopes[:0], c.envelopeIDs[:0]
	c.matchers.broadcastChunk(chunk.Encoded)
}

// findChunks returns the chunks that cut includes. There are none if cut has those of
// another incarnation, or was already acknowledged.
func (c *chain) findChunks(cut *protocol.GatewayCut) []*pendingChunk {
	firstSequence := cut.Head.NextSequence - uint64(cut.ChunkCount)
	start := slices.IndexFunc(c.chunks, func(chunk *pendingChunk) bool { return chunk.sequence == firstSequence })
	if cut.Head.Incarnation != c.next.Incarnation || start < 0 || uint64(cut.ChunkCount) > uint64(len(c.chunks)-start) {
		return nil
	}
	return slices.Clone(c.chunks[start : start+int(cut.ChunkCount)])
}

// removeChunks takes a result of findChunks whose chunks are all still in c.
func (c *chain) removeChunks(acknowledged []*pendingChunk) {
	if len(acknowledged) > 0 {
		start := slices.Index(c.chunks, acknowledged[0])
		c.chunks = slices.Delete(c.chunks, start, start+len(acknowledged))
	}
}

func isInVerification(chunk *pendingChunk) bool { return chunk.isInVerification }

func setInVerification(chunks []*pendingChunk, isInVerification bool) {
	for _, chunk := range chunks {
		chunk.isInVerification = isInVerification
	}
}

// findExcludedChunk returns the first chunk that no known cut includes, or nil.
func (c *chain) findExcludedChunk() *pendingChunk {
	if index := slices.IndexFunc(c.chunks, func(chunk *pendingChunk) bool { return chunk.sequence >= c.includedSequence }); index >= 0 {
		return c.chunks[index]
	}
	return nil
}

// countEnvelopes counts the envelopes of the unacknowledged chunks.
func (c *chain) countEnvelopes() (envelopeCount int) {
	for _, chunk := range c.chunks {
		envelopeCount += len(chunk.submissions)
	}
	return envelopeCount
}

// getFirstMissingBatch returns the lowest batch whose notice may be needed.
func (c *chain) getFirstMissingBatch() uint64 {
	if len(c.chunks) > 0 && c.chunks[0].sequence < c.includedSequence {
		return c.chunks[0].firstBatch
	}
	return c.cutBatch + 1
}

// adoptHead takes the certified position of the gateway's chain after batch, and reports
// whether that is in this incarnation. If it belongs to a later one, or none was started
// yet, it starts one above it. It also starts a new one if the chain is blocked.
func (c *chain) adoptHead(batch uint64, head protocol.ChainHead) (isOwn bool) {
	if batch > c.cutBatch {
		c.cutBatch = batch
		c.excludedCutCount++
	}
	if c.next.Incarnation == 0 || head.Incarnation > c.next.Incarnation {
		c.startIncarnation(head.Incarnation)
	}
	if isOwn = head.Incarnation == c.next.Incarnation; isOwn && head.NextSequence > c.includedSequence {
		c.includedSequence, c.resendCount, c.excludedCutCount = head.NextSequence, 0, 0
		c.resendAt = c.environment.Now() + c.getResendPolicy().Initial
	}
	if c.findExcludedChunk() == nil {
		c.excludedCutCount = 0
	}
	if c.excludedCutCount > max(maxExcludedCuts, c.config.Network.Parameters.MaxExpiryBatches) {
		c.environment.Logger().Warn("starting a new chain, because no cut includes a chunk", "sequence", c.includedSequence, "cut_count", c.excludedCutCount)
		c.startIncarnation(c.next.Incarnation)
		return false
	}
	return isOwn
}

// startIncarnation abandons the unacknowledged chunks, and starts a chain that supersedes that of previous.
func (c *chain) startIncarnation(previous uint64) {
	for _, chunk := range c.chunks {
		c.onAbandon(chunk)
	}
	// The random half keeps this chain distinct from that of an earlier process
	// that saw the same head, without a disk or a clock.
	var suffix [4]byte
	c.environment.FillRandom(suffix[:])
	incarnation := (previous>>32+1)<<32 | uint64(binary.BigEndian.Uint32(suffix[:]))
	c.next = protocol.ChunkHeader{Gateway: uint16(c.config.Index), Incarnation: incarnation}
	c.chunks, c.includedSequence, c.resendCount, c.excludedCutCount = nil, 0, 0, 0
}

func (c *chain) getResendPolicy() backoff.Policy {
	interval := c.config.Network.ParametersAt(c.cutBatch + 1).BatchInterval()
	return backoff.Policy{Initial: minResendIntervals * interval, Max: maxResendIntervals * interval}
}

// resendOverdueChunks resends only the first excluded chunks, because no later one can be included before them.
func (c *chain) resendOverdueChunks() (hasResent bool) {
	now, policy := c.environment.Now(), c.getResendPolicy()
	if now < c.resendAt {
		return false
	}
	chunkCount, byteCount := 0, 0
	for _, chunk := range c.chunks {
		if chunk.sequence < c.includedSequence {
			continue
		}
		byteCount += len(chunk.encoded)
		if chunkCount == maxResentChunks || byteCount > maxResentBytes || now < chunk.sentAt+policy.Initial {
			break
		}
		chunkCount++
		c.matchers.broadcastChunk(chunk.encoded)
	}
	if chunkCount == 0 {
		return false
	}
	c.environment.Metrics().AddCounter("resent_chunks", uint64(chunkCount))
	c.resendCount++
	// Jitter would let envelopes expire between two resends. The times of their chunks already set the gateways apart.
	c.resendAt = now + policy.ComputeMinDelay(c.resendCount)
	return true
}

// retryChunks resends the overdue chunks, and reports whether a notice may have been lost.
func (c *chain) retryChunks() (needsNotice bool) {
	needsNotice = c.resendOverdueChunks()
	for _, chunk := range c.chunks {
		if chunk.sequence < c.includedSequence {
			chunk.noticeRequestCount++
			needsNotice = true
		}
	}
	for len(c.chunks) > 0 && c.chunks[0].noticeRequestCount > maxNoticeRequests && !c.chunks[0].isInVerification {
		c.onAbandon(c.chunks[0])
		c.chunks = slices.Delete(c.chunks, 0, 1)
	}
	return needsNotice
}

func (c *chain) resendChunks(matcher int) {
	for _, chunk := range c.chunks {
		c.matchers.sendChunk(matcher, chunk.encoded)
	}
}
