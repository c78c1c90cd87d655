package clientcore

import (
	"fmt"
	"time"

	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// Silence is counted in ticks, so that a pause of the client's own process is not taken for a
// stalled gateway.
const (
	ticksPerStallTimeout = 3
	// busyProbeTicks is the lowest count that implies one whole tick of silence.
	busyProbeTicks    = 2
	idleProbeTicks    = 6
	standbyProbeTicks = 40
	// handshakeTimeoutTicks allows for the many handshakes that follow the loss of a gateway.
	handshakeTimeoutTicks = 3 * ticksPerStallTimeout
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

	// silentTicks counts the ticks since the last frame, and probeTicks those since a probe became due.
	silentTicks, probeTicks int
	// wasBusy is whether work was pending at the last tick that could have probed.
	wasBusy bool
	// probedAt is the time of the unanswered probe, and zero if there is none.
	probedAt  time.Time
	roundTrip roundTrip
	// cutBatch is the last cut that Hello or a probe's reply named.
	cutBatch uint64
	// hasDroppedEnvelopes is set if the gateway answered probes, but lost envelopes or reveals.
	hasDroppedEnvelopes bool
}

func (l *link) canSend() bool { return l != nil && l.phase >= phaseAuthenticating }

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

func (l *link) close() {
	if l != nil && l.phase != phaseClosed {
		l.phase = phaseClosed
		l.connection.Close()
	}
}

func (l *link) HandleFrame(encoded []byte) {
	l.silentTicks, l.probeTicks = 0, 0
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

// sendProbe asks for the gateway's progress, unless it has an unanswered probe of the last tick interval.
func (l *link) sendProbe() {
	if !l.canSend() {
		return
	}
	now := l.owner.clock.Now()
	if l.probedAt.IsZero() {
		l.probedAt = now
	} else if now.Sub(l.probedAt) < l.owner.tickInterval {
		return
	}
	l.sendMessage(&kiwarav1.ClientMessage{
		RequestId: probeIDFlag | uint64(now.Sub(l.openedAt).Microseconds()),
		Body:      &kiwarav1.ClientMessage_GetProgress{GetProgress: &kiwarav1.GetProgress{Certificate: true}},
	})
}

func (l *link) observeProbeReply(requestID uint64, now time.Time) (sentAt time.Time) {
	l.probedAt = time.Time{}
	ageUS := now.Sub(l.openedAt).Microseconds()
	// The result derives from now, whose wall clock includes any suspension of the machine since openedAt.
	return now.Add(-time.Duration(max(ageUS-int64(requestID&^probeIDFlag), 0)) * time.Microsecond)
}

// countTick probes a gateway that has been silent for idleTicks, or less while isBusy, and fails
// the link if it stays silent.
func (l *link) countTick(isBusy bool, idleTicks int) {
	if l == nil || l.phase == phaseClosed {
		return
	}
	isStalled := false
	switch l.silentTicks++; {
	case l.phase != phaseReady:
		isStalled = l.silentTicks > handshakeTimeoutTicks
	case l.probeTicks > 0:
		l.probeTicks++
		isStalled = l.probeTicks >= ticksPerStallTimeout
	default:
		l.probeIfSilent(isBusy, idleTicks)
	}
	if isStalled {
		l.HandleDisconnect(fmt.Errorf("gateway sent nothing for %s", time.Duration(l.silentTicks-1)*l.owner.tickInterval))
	}
}

func (l *link) probeIfSilent(isBusy bool, idleTicks int) {
	wasBusy := l.wasBusy
	if l.wasBusy = isBusy; l.silentTicks < idleTicks && (!isBusy || l.silentTicks < busyProbeTicks) {
		return
	}
	if l.probeTicks = 1; wasBusy || !isBusy {
		l.sendProbe()
		return
	}
	// The silence began before the work did, whose answer usually makes the probe unnecessary.
	l.owner.clock.schedule(l.owner.tickInterval/2, func() {
		if l.probeTicks > 0 {
			l.sendProbe()
		}
	})
}
