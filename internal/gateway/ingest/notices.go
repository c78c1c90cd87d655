package ingest

import (
	"encoding/binary"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

const (
	// maxQueuedNotices and maxQueuedNoticeBytes bound one matcher's unverified notices.
	maxQueuedNotices     = 128
	maxQueuedNoticeBytes = 8 << 20
)

// noticeVerifier verifies cut notices one at a time, so the first valid copy of a batch's
// notice makes the others redundant. Each names its own chunks, so batches may be
// handled in any order, and a lost notice delays no later one.
type noticeVerifier struct {
	environment node.Environment
	config      Config
	chain       *chain
	// onCut receives chunks that have left the chain.
	onCut func(cut *acknowledgedCut, chunks []*pendingChunk, receivedAt time.Duration)
	// onIdle is called when every received notice has been handled.
	onIdle func()

	queue   node.Queue
	busy    bool
	waiting []queuedNotice
	// senders is indexed by matcher.
	senders []noticeSender
	// nextMatcher rotates the requests for lost notices.
	nextMatcher int
}

type noticeSender struct {
	queuedCount, queuedBytes int
	// hasAnswered is set by the first notice from the matcher.
	hasAnswered bool
}

type queuedNotice struct {
	matcher    int
	payload    []byte
	receivedAt time.Duration
}

func newNoticeVerifier(environment node.Environment, config Config, chain *chain, onCut func(*acknowledgedCut, []*pendingChunk, time.Duration), onIdle func()) *noticeVerifier {
	return &noticeVerifier{
		environment: environment, config: config, chain: chain, onCut: onCut, onIdle: onIdle,
		queue: environment.NewQueue(), senders: make([]noticeSender, len(config.Network.Matchers)),
	}
}

// requestNotices expects every retained notice, with the verdicts of this process's envelopes. Until
// the matcher has answered, it also expects those of an earlier process, whose load is unknown.
func (v *noticeVerifier) requestNotices(matcher int) {
	envelopeCount := v.chain.countEnvelopes()
	if !v.senders[matcher].hasAnswered {
		envelopeCount += protocol.RetainedNoticeBatches * v.config.Network.Parameters.GatewayBatchEnvelopes
	}
	v.environment.PeerLimits().ExpectMessages(node.Matcher(matcher), node.KindCutNotice, protocol.RetainedNoticeBatches, protocol.MaxVerdictBytes*envelopeCount)
	payload := binary.BigEndian.AppendUint64(nil, v.chain.getFirstMissingBatch())
	v.environment.Send(node.Matcher(matcher), node.Message{Kind: node.KindCutNoticeRequest, Payload: payload})
}

func (v *noticeVerifier) requestNoticesInRotation() {
	v.nextMatcher = (v.nextMatcher + 1) % len(v.senders)
	v.requestNotices(v.nextMatcher)
}

func (v *noticeVerifier) addNotice(matcher int, payload []byte) {
	sender := &v.senders[matcher]
	sender.hasAnswered = true
	if sender.queuedCount == maxQueuedNotices || sender.queuedBytes+len(payload) > maxQueuedNoticeBytes {
		return
	}
	sender.queuedCount++
	sender.queuedBytes += len(payload)
	v.waiting = append(v.waiting, queuedNotice{matcher, payload, v.environment.Now()})
	v.verifyNextNotice()
}

func (v *noticeVerifier) verifyNextNotice() {
	for !v.busy && len(v.waiting) > 0 {
		queued := v.waiting[0]
		v.waiting = slices.Delete(v.waiting, 0, 1)
		sender := &v.senders[queued.matcher]
		sender.queuedCount--
		sender.queuedBytes -= len(queued.payload)
		v.verifyNotice(queued)
	}
	if !v.busy {
		v.onIdle()
	}
}

// verifyNotice starts the verification of queued, unless it tells nothing new.
func (v *noticeVerifier) verifyNotice(queued queuedNotice) {
	decoder := codec.NewDecoder(queued.payload)
	proof := protocol.ReadGatewayProof(decoder)
	if err := decoder.Err(); err != nil {
		v.rejectNotice(queued, err)
		return
	}
	chunks := v.chain.findChunks(&proof.Cut)
	if proof.Certificate.Header.Batch <= v.chain.cutBatch && len(chunks) == 0 {
		return
	}
	v.busy = true
	for _, chunk := range chunks {
		chunk.isInVerification = true
	}
	var cut *acknowledgedCut
	var err error
	v.queue.Run(func() { cut, err = verifyCut(v.config, queued.payload, chunks) }, func() {
		v.busy = false
		if v.chain.endVerification(err == nil); err != nil {
			v.rejectNotice(queued, err)
		} else {
			cut.matcher = queued.matcher
			v.onCut(cut, chunks, queued.receivedAt)
		}
		v.verifyNextNotice()
	})
}

func (v *noticeVerifier) rejectNotice(queued queuedNotice, err error) {
	node.RejectMessage(v.environment, node.Matcher(queued.matcher), err)
}
