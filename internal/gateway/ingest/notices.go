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

// noticeVerifier verifies one copy of a batch's cut notice at a time, so the first valid one
// makes the others redundant. Each names its own chunks, so batches may be
// handled in any order, and a lost notice delays no later one.
//
// All waiting batches share one task. With a task for each, a gateway whose event loop takes more than a batch
// interval per round would fall further behind with each cut (bug 1901).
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
	waiting []*queuedNotice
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
	isHandled  bool
}

// noticeCheck is one verification. verifyGroup sets cut and err.
type noticeCheck struct {
	notice *queuedNotice
	batch  uint64
	chunks []*pendingChunk
	cut    *acknowledgedCut
	err    error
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
	v.waiting = append(v.waiting, &queuedNotice{matcher: matcher, payload: payload, receivedAt: v.environment.Now()})
	v.verifyNextGroup()
}

// verifyNextGroup starts the verification of the first waiting notice of each batch.
func (v *noticeVerifier) verifyNextGroup() {
	if v.busy {
		return
	}
	group := v.selectGroup()
	v.removeHandledNotices()
	if len(group) == 0 {
		v.onIdle()
		return
	}
	v.busy = true
	v.queue.Run(func() { verifyGroup(v.config, group) }, func() {
		v.applyGroup(group)
		v.busy = false
		v.verifyNextGroup()
	})
}

// selectGroup marks the notices that tell nothing new as handled. No two members of its result share a batch or a chunk.
func (v *noticeVerifier) selectGroup() (group []noticeCheck) {
	for _, queued := range v.waiting {
		if queued.isHandled {
			continue
		}
		decoder := codec.NewDecoder(queued.payload)
		proof := protocol.ReadGatewayProof(decoder)
		if err := decoder.Err(); err != nil {
			v.rejectNotice(queued, err)
			continue
		}
		check := noticeCheck{notice: queued, batch: proof.Certificate.Header.Batch, chunks: v.chain.findChunks(&proof.Cut)}
		queued.isHandled = v.isRedundant(check)
		if queued.isHandled || slices.ContainsFunc(group, check.hasSameBatch) || slices.ContainsFunc(check.chunks, isInVerification) {
			continue
		}
		setInVerification(check.chunks, true)
		group = append(group, check)
	}
	return group
}

func (v *noticeVerifier) isRedundant(check noticeCheck) bool {
	return check.batch <= v.chain.cutBatch && len(check.chunks) == 0
}

func (c noticeCheck) hasSameBatch(other noticeCheck) bool { return c.batch == other.batch }

// verifyGroup stops at an invalid notice, so that a faulty matcher delays a valid one only by those that arrived before it.
func verifyGroup(config Config, group []noticeCheck) {
	for index := range group {
		check := &group[index]
		check.cut, check.err = verifyCut(config, check.notice.payload, check.chunks)
		if check.err != nil {
			return
		}
	}
}

// applyGroup leaves the notices waiting that follow an invalid one, or the start of an incarnation, which abandons their chunks.
func (v *noticeVerifier) applyGroup(group []noticeCheck) {
	for _, check := range group {
		setInVerification(check.chunks, false)
	}
	incarnation := v.chain.next.Incarnation
	for _, check := range group {
		if v.chain.next.Incarnation != incarnation {
			return
		}
		if check.err != nil {
			v.rejectNotice(check.notice, check.err)
			return
		}
		check.notice.isHandled = true
		if !v.isRedundant(check) {
			v.chain.removeChunks(check.chunks)
			check.cut.matcher = check.notice.matcher
			v.onCut(check.cut, check.chunks, check.notice.receivedAt)
		}
	}
}

func (v *noticeVerifier) removeHandledNotices() {
	v.waiting = slices.DeleteFunc(v.waiting, func(queued *queuedNotice) bool {
		if queued.isHandled {
			sender := &v.senders[queued.matcher]
			sender.queuedCount--
			sender.queuedBytes -= len(queued.payload)
		}
		return queued.isHandled
	})
}

func (v *noticeVerifier) rejectNotice(queued *queuedNotice, err error) {
	queued.isHandled = true
	node.RejectMessage(v.environment, node.Matcher(queued.matcher), err)
}
