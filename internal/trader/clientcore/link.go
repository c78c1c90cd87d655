package clientcore

import (
	"fmt"
	"time"

	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// probeIDFlag marks the request ID of a probe, whose other bits are the link's age in microseconds.
const probeIDFlag = 1 << 63

func isProbeID(requestID uint64) bool { return requestID&probeIDFlag != 0 }

type phase uint8

const (
	phaseClosed phase = iota
	// phaseConnecting waits for Hello.
	phaseConnecting
	// phaseAuthenticating may send. A primary waits for its settlement stream, and a standby for a probe's reply.
	phaseAuthenticating
	phaseReady
)

// sender is a destination of messages. It drops them while it cannot send.
type sender interface {
	canSend() bool
	sendMessage(message *kiwarav1.ClientMessage)
}

// link is one connection to a gateway, with what is known of its health. It implements Receiver.
type link struct {
	owner      *failover
	gateway    int
	connection Connection
	phase      phase
	openedAt   time.Time
	frameCount uint64
	// receivedAt is the time of the last frame.
	receivedAt time.Time

	// silence is the time since the last frame. busySilence and probeSilence are its latest parts with pending
	// work and with an unanswered probe. They add up heartbeats, so a pause of the client's process does not count.
	silence, busySilence, probeSilence time.Duration
	// isSuspected is set while a probe that a timeout caused is unanswered.
	isSuspected bool
	// needsCertificate is set if a batch awaits the certificate in the next probe's reply.
	needsCertificate bool
	// isStalled is set from a primary's stall timeout until its next frame.
	isStalled bool
	// isLimited is Credit.Limited of the gateway's last Credit.
	isLimited bool
	// probedAt is the time of the unanswered probe, and zero if there is none.
	probedAt  time.Time
	roundTrip roundTrip
	// cutBatch is the last cut that Hello or a probe's reply named, and settledBatch the last settled batch that the latter named.
	cutBatch, settledBatch uint64
	// dropPenalty is how long the client stays away, because the gateway answered probes but lost envelopes or reveals.
	dropPenalty time.Duration
	// queryIDs holds the queries that the gateway has not answered. It counts them even after the client has stopped waiting.
	queryIDs map[uint64]bool
	// readOnlyTraders holds the traders whose envelopes the gateway would refuse.
	readOnlyTraders map[*traderState]bool
	// hasDeliveredRecords is set once the settlement stream has advanced here by a batch with a trader's records.
	hasDeliveredRecords bool
	// hasRejectedKey is set once the gateway has rejected a credential for good.
	hasRejectedKey bool
	// seenCut is what the first probe has asked the gateway to compare.
	seenCut SeenCut
}

func (l *link) canSend() bool { return l != nil && l.phase >= phaseAuthenticating }

func (l *link) isKeyReadOnly(trader *traderState) bool { return l != nil && l.readOnlyTraders[trader] }

func (l *link) getFrameCount() uint64 {
	if l == nil {
		return 0
	}
	return l.frameCount
}

func (l *link) getShortestRoundTrip() time.Duration {
	if l == nil {
		return 0
	}
	return l.roundTrip.shortest
}

func (l *link) sendMessage(message *kiwarav1.ClientMessage) {
	if !l.canSend() {
		return
	}
	frame, err := (&kiwarav1.ClientFrame{Messages: []*kiwarav1.ClientMessage{message}}).MarshalVT()
	if err != nil {
		panic(fmt.Errorf("encode ClientFrame: %w", err)) // The generated encoder has no failing case.
	}
	l.connection.Send(frame)
}

// trySendQuery reports whether the gateway now has an unanswered copy of request. It keeps within MaxConnectionQueries.
func (l *link) trySendQuery(request *kiwarav1.ClientMessage) bool {
	if !l.canSend() {
		return false
	}
	if !l.queryIDs[request.RequestId] && len(l.queryIDs) < kiwarav1.MaxConnectionQueries {
		l.queryIDs[request.RequestId] = true
		l.sendMessage(request)
	}
	return l.queryIDs[request.RequestId]
}

func (l *link) close() {
	if l != nil && l.phase != phaseClosed {
		l.phase = phaseClosed
		l.connection.Close()
	}
}

func (l *link) HandleFrame(encoded []byte) {
	l.silence, l.busySilence, l.probeSilence = 0, 0, 0
	l.frameCount++
	l.receivedAt = l.owner.clock.Now()
	if l.isStalled && l.canSend() {
		l.owner.endStall()
	}
	var frame kiwarav1.ServerFrame
	err := frame.UnmarshalVT(encoded)
	for i := 0; err == nil && i < len(frame.Messages) && l.phase != phaseClosed; i++ {
		err = l.owner.handler.handleMessage(l, frame.Messages[i])
	}
	if err != nil {
		l.HandleDisconnect(err)
	}
}

func (l *link) HandleDisconnect(err error) {
	if l.phase != phaseClosed {
		l.close()
		l.owner.replaceLink(l, err)
	}
}

// sendProbe asks for the gateway's progress, unless a probe is unanswered.
func (l *link) sendProbe() {
	if l.canSend() && l.probedAt.IsZero() {
		l.sendProgressRequest(&kiwarav1.GetProgress{Certificate: true})
	}
}

// sendFirstProbe must precede every other message, which the gateway handles only after it has compared seen.
func (l *link) sendFirstProbe(seen SeenCut) {
	request := &kiwarav1.GetProgress{Certificate: true}
	if seen.Batch != 0 {
		l.seenCut, request.SeenCut = seen, &kiwarav1.SeenCut{Batch: seen.Batch, TimeMs: seen.TimeMS}
	}
	l.sendProgressRequest(request)
}

func (l *link) sendProgressRequest(request *kiwarav1.GetProgress) {
	l.probedAt = l.owner.clock.Now()
	l.sendMessage(&kiwarav1.ClientMessage{
		RequestId: probeIDFlag | uint64(l.probedAt.Sub(l.openedAt).Microseconds()),
		Body:      &kiwarav1.ClientMessage_GetProgress{GetProgress: request},
	})
}

func (l *link) probeAfterTimeout() {
	l.isSuspected = true
	l.sendProbe()
}

func (l *link) observeProbeReply(requestID uint64, now time.Time) (sentAt time.Time) {
	l.probedAt, l.isSuspected = time.Time{}, false
	ageUS := now.Sub(l.openedAt).Microseconds()
	// The result derives from now, whose wall clock includes any suspension of the machine since openedAt.
	return now.Add(-time.Duration(max(ageUS-int64(requestID&^probeIDFlag), 0)) * time.Microsecond)
}

func (l *link) addSilence(elapsed time.Duration, isBusy bool) {
	l.silence += elapsed
	l.busySilence += elapsed
	if !isBusy {
		l.busySilence = 0
	}
	if !l.probedAt.IsZero() {
		l.probeSilence += elapsed
	}
}

func (l *link) describeSilence() error { return fmt.Errorf("gateway sent nothing for %s", l.silence) }
