// Package fixsession is the acceptor's side of the FIX 4.4 session protocol, for one session.
//
// A connection has no access to the session before its first message has authenticated it. From then on one goroutine
// receives, numbers and sends all messages, so no report is numbered after a Logout.
//
// The initiator confirms the messages up to a TestRequest by answering it. A Logout confirms nothing, because it may
// have been sent before they were read. The application keeps unconfirmed reports across a sequence reset.
package fixsession

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/quickfix"
)

const (
	logonTimeout = 10 * time.Second
	// maxPendingLogons bounds the connections that have not logged on. One more closes the oldest.
	maxPendingLogons    = 16
	acceptRetryInterval = 100 * time.Millisecond
	// The session alternates between these. An order has at least two reports, so under overload the requests wait in
	// the socket instead of the reports in memory.
	maxRequestsPerBurst = 512
	maxReportsPerRound  = 2048
	// A round is what one sync makes durable. It ends when the previous one has been flushed, or at maxRequestsPerRound.
	maxRequestsPerRound = 4096
	// maxReportRounds full rounds of reports precede the next request, which a settlement leaves most of a batch to wait.
	maxReportRounds = 8
	// reconnectTimeout is how long a logon waits for the previous connection to end.
	reconnectTimeout = logoutTimeout + time.Second
)

// Application holds the session's durable state, and handles its requests. Its methods are not called concurrently.
// An error ends the connection.
type Application interface {
	GetNextSenderSequence() int
	GetNextTargetSequence() int
	SetNextTargetSequence(sequence int) error
	// StoreMessage consumes an outgoing sequence number. If encoded is a report, it also dequeues that report.
	StoreMessage(sequence int, encoded []byte) error
	// ReadMessage returns a message that was stored since the last reset.
	ReadMessage(sequence int) ([]byte, error)
	// ConfirmMessages records that the initiator has received the messages up to lastSequence.
	ConfirmMessages(lastSequence int) error
	// ResetSequences sets both sequence numbers to 1, and queues the unconfirmed reports again.
	ResetSequences() error
	// PeekReports returns the number of the first queued reports, at most maxCount, and a function that builds each.
	PeekReports(maxCount int) (count int, build ReportBuilder)
	// HandleRequest consumes the incoming sequence number, unless it returns a rejection or an error.
	HandleRequest(request Message, arrivalTime time.Time) (quickfix.MessageRejectError, error)
	// HandleInvalidMessage reports a message that the session rejects instead of passing it to HandleRequest.
	HandleInvalidMessage(message Message) error
	// PrepareFlush returns a function that makes the changes so far durable, and then acts on their requests. No
	// message is written before it has succeeded. These functions run in order, concurrently with the other methods.
	PrepareFlush() func() error
	// HandleDisconnect reports that an authenticated connection has ended, with or without a logout.
	HandleDisconnect()
}

// ReportBuilder appends the fields of the report at index to buffer, which is empty. Its calls may overlap.
type ReportBuilder func(index int, buffer Message) Message

// Config describes the session.
type Config struct {
	// SenderCompID names the acceptor, and TargetCompID the initiator.
	SenderCompID, TargetCompID string
	// Password must be in Password (554) of each logon.
	Password    string
	Application Application
	// RequestTypes lists the messages that Application handles. Others get a BusinessMessageReject.
	RequestTypes []enum.MsgType
	// ReportQueued signals that PeekReports may have a new result.
	ReportQueued <-chan struct{}
	Logger       *slog.Logger

	// The following functions are optional.

	// OnLogon precedes the requests that follow a valid logon. It is called like a method of Application.
	OnLogon func() error
	// OnClosing reports a Logout or the end of a connection at once, while its last requests may still await their
	// handling or their flush. It is called once before Application.HandleDisconnect, on any goroutine.
	OnClosing func()
	// PrepareRequest precedes each call of Application.HandleRequest, and must not block. Unless done is nil, the
	// session waits for it until deadline, or less if a message of UrgentTypes follows.
	PrepareRequest func(request Message, arrivalTime time.Time) (done <-chan struct{}, deadline time.Time)
	UrgentTypes    []enum.MsgType
}

type acceptor struct {
	Config
	// logonSemaphore has one element while a connection is logged on.
	logonSemaphore chan struct{}
	// applicationMutex is held from a connection's logon until it is closed.
	applicationMutex sync.Mutex
}

// Serve accepts connections from a TCP or TLS listener until ctx ends. It then closes listener and logs out.
func Serve(ctx context.Context, listener net.Listener, config Config) {
	a := &acceptor{Config: config, logonSemaphore: make(chan struct{}, 1)}
	context.AfterFunc(ctx, func() { listener.Close() })
	var handlers sync.WaitGroup
	defer handlers.Wait()
	var pending []pendingLogon
	for ctx.Err() == nil {
		accepted, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			a.Logger.Warn("cannot accept a FIX connection", "error", err)
			time.Sleep(acceptRetryInterval)
			continue
		}
		if pending = slices.DeleteFunc(pending, func(p pendingLogon) bool { return p.Err() != nil }); len(pending) == maxPendingLogons {
			pending[0].cancel()
		}
		var logon pendingLogon
		logon.Context, logon.cancel = context.WithTimeout(ctx, logonTimeout)
		pending = append(pending, logon)
		handlers.Go(func() {
			defer accepted.Close()
			err := a.serveSocket(ctx, logon, accepted.(socket))
			a.Logger.Info("a FIX connection ended", "address", accepted.RemoteAddr(), "reason", err)
		})
	}
}

// pendingLogon ends when a connection's first message has arrived, or must no longer be waited for.
type pendingLogon struct {
	context.Context
	cancel context.CancelFunc
}

func (p pendingLogon) readMessage(s socket, scanner *bufio.Scanner) (Message, error) {
	defer p.cancel()
	stopClosing := context.AfterFunc(p, func() { s.Close() })
	hasFrame := scanner.Scan()
	if !stopClosing() {
		return nil, errors.New("no logon arrived in time")
	} else if !hasFrame {
		return nil, cmp.Or(scanner.Err(), io.EOF)
	}
	return parseMessage(scanner.Bytes())
}

// serveSocket returns why the connection ended. It sends nothing to a peer that is not authenticated or is a duplicate,
// because a reply would consume one of the session's sequence numbers.
func (a *acceptor) serveSocket(ctx context.Context, pending pendingLogon, s socket) error {
	scanner := newFrameScanner(s)
	logon, err := pending.readMessage(s, scanner)
	if err != nil {
		return err
	}
	if err := a.authenticateLogon(logon); err != nil {
		return err
	}
	select {
	case a.logonSemaphore <- struct{}{}:
	case <-time.After(reconnectTimeout):
		return errors.New("the session is logged on through another connection")
	}
	a.applicationMutex.Lock()
	defer a.applicationMutex.Unlock()

	c := startConnection(s, scanner, &a.Config)
	current := newSession(&a.Config, c.addRound)
	current.hasInputEnded = c.hasInputEnded.Load
	if a.PrepareRequest != nil {
		current.prepareRequest = func(request Message, arrivalTime time.Time) { current.waitForPreparation(ctx, c, request, arrivalTime) }
	}
	current.handleLogon(logon)
	runSession(ctx, current, c)
	flushErr := c.finishRounds()
	a.Application.HandleDisconnect()
	<-a.logonSemaphore
	c.close()
	return cmp.Or(flushErr, current.err)
}

// runSession passes events to s until it ends. A burst shares the disk sync of one round.
func runSession(ctx context.Context, s *session, c *connection) {
	ticker := time.NewTicker(timerResolution)
	defer ticker.Stop()
	defer s.flushMessages()
	defer c.reportClosing()
	for shutdown := ctx.Done(); s.err == nil; {
		s.sendDueOutput(c)
		if s.err != nil {
			return
		}
		select { // After a report, written ends the wait.
		case m, isOpen := <-c.incoming:
			if isOpen {
				handleBurst(s, c, m)
			} else {
				s.handleReadError(cmp.Or(c.readErr, io.EOF))
			}
		case <-ticker.C:
			s.checkTimers()
		case <-shutdown:
			shutdown = nil
			s.sendOrderlyLogout("the acceptor is shutting down")
		case <-s.ReportQueued:
		case <-c.flushed:
		case <-c.written:
		}
	}
}

// sendDueOutput sends the queued reports, and ends the round if it is due.
func (s *session) sendDueOutput(c *connection) {
	if s.logoutSequence != 0 {
		c.reportClosing()
	}
	for round := 0; round < maxReportRounds && c.hasReportCapacity(); round++ {
		sentCount := s.sendReports()
		if sentCount != maxReportsPerRound {
			break
		}
		s.flushMessages()
	}
	// While a sync runs, the next round grows. Many small ones would fill the queue, and stop the session.
	hasChanges := len(s.unflushed) > 0 || s.unflushedInputCount > 0
	if hasChanges && c.roundCount.Load() == 0 || s.unflushedInputCount >= maxRequestsPerRound {
		s.flushMessages()
	}
}

// handleBurst handles m and the messages that wait behind it, until a report is queued.
func handleBurst(s *session, c *connection, m receivedMessage) {
	for count := 1; ; count++ {
		s.idleSince, s.isProbing = time.Now(), false
		if m.isUrgent {
			c.urgentCount.Add(-1)
		}
		s.dispatchMessage(c, m)
		s.unflushedInputCount++
		if count == maxRequestsPerBurst || len(c.incoming) == 0 || len(s.ReportQueued) > 0 || s.err != nil {
			return
		}
		m = <-c.incoming
	}
}

// dispatchMessage makes the answer to a session-level message, such as a Logout, follow the reports of the requests before it.
func (s *session) dispatchMessage(c *connection, m receivedMessage) {
	if sessionMessages[m.GetType()] != nil && c.hasReportCapacity() {
		s.sendReports()
	}
	s.handleMessage(m)
}
