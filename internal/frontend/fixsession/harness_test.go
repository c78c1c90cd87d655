package fixsession

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/quickfix"
	"github.com/quickfixgo/tag"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/frontend/fix/fixtest"
)

const testPassword = "test-password"

// echoApplication answers each request with a report of the same ClOrdID.
type echoApplication struct {
	nextTarget, confirmedSequence int
	sent                          [][]byte
	queuedIDs, invalidIDs         []string
	flushCount                    int
	flushErr                      error
	maxRequestDelay               time.Duration
}

func (a *echoApplication) GetNextSenderSequence() int               { return len(a.sent) + 1 }
func (a *echoApplication) GetNextTargetSequence() int               { return a.nextTarget }
func (a *echoApplication) ReadMessage(sequence int) ([]byte, error) { return a.sent[sequence-1], nil }

func (a *echoApplication) SetNextTargetSequence(sequence int) error {
	a.nextTarget = sequence
	return nil
}

func (a *echoApplication) ConfirmMessages(lastSequence int) error {
	a.confirmedSequence = lastSequence
	return nil
}

func (a *echoApplication) ResetSequences() error {
	a.nextTarget, a.sent = 1, nil
	return nil
}

func (a *echoApplication) StoreMessage(_ int, encoded []byte) error {
	if a.sent = append(a.sent, encoded); bytes.Contains(encoded, []byte("\x0135=9\x01")) {
		a.queuedIDs = a.queuedIDs[1:]
	}
	return nil
}

func (a *echoApplication) PeekReports(maxCount int) (int, ReportBuilder) {
	return min(maxCount, len(a.queuedIDs)), func(index int, _ Message) Message {
		id := a.queuedIDs[index]
		return NewMessage(enum.MsgType_ORDER_CANCEL_REJECT, Field{tag.OrderID, "NONE"}, Field{tag.OrdStatus, "8"},
			Field{tag.OrigClOrdID, "X"}, Field{tag.CxlRejResponseTo, "1"}, Field{tag.ClOrdID, id}, Field{tag.Text, id})
	}
}

func (a *echoApplication) HandleRequest(request Message, arrivalTime time.Time) (quickfix.MessageRejectError, error) {
	id := request.GetValue(tag.ClOrdID)
	a.maxRequestDelay = max(a.maxRequestDelay, time.Since(arrivalTime))
	if id == "" {
		return quickfix.RequiredTagMissing(tag.ClOrdID), nil
	}
	a.queuedIDs = append(a.queuedIDs, id)
	a.nextTarget++
	return nil, nil
}

func (a *echoApplication) HandleInvalidMessage(message Message) error {
	a.invalidIDs = append(a.invalidIDs, message.GetValue(tag.ClOrdID))
	return nil
}

func newTestConfig(application Application, handler slog.Handler) Config {
	return Config{
		SenderCompID: "KIWARA", TargetCompID: "BROKER", Password: testPassword, Application: application,
		RequestTypes: []enum.MsgType{enum.MsgType_ORDER_SINGLE}, Logger: slog.New(handler),
	}
}

type pipeSocket struct{ net.Conn }

func (pipeSocket) CloseWrite() error { return nil }

// harness is the in-memory listener of an acceptor. Its simulated clock starts at 2000-01-01 00:00 UTC.
type harness struct {
	net.Listener
	t            *testing.T
	ctx          context.Context
	shutDown     context.CancelFunc
	application  *echoApplication
	sockets      chan net.Conn
	acceptErrors chan error
}

func runWithAcceptor(t *testing.T, test func(*testing.T, *harness), options ...func(*Config)) {
	synctest.Test(t, func(t *testing.T) {
		h := &harness{t: t, application: &echoApplication{nextTarget: 1}, sockets: make(chan net.Conn), acceptErrors: make(chan error)}
		h.ctx, h.shutDown = context.WithCancel(t.Context())
		var log bytes.Buffer
		var server sync.WaitGroup
		config := newTestConfig(h.application, slog.NewTextHandler(&log, nil))
		for _, option := range options {
			option(&config)
		}
		server.Go(func() { Serve(h.ctx, h, config) })
		t.Cleanup(func() {
			server.Wait()
			require.Contains(t, log.String(), "a FIX connection ended")
			require.NotContains(t, log.String(), testPassword)
		})
		test(t, h)
	})
}

func (h *harness) Close() error { return nil }

func (h *harness) Accept() (net.Conn, error) {
	select {
	case accepted := <-h.sockets:
		return pipeSocket{accepted}, nil
	case err := <-h.acceptErrors:
		return nil, err
	case <-h.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (h *harness) connectInitiator() *fixtest.RawInitiator {
	local, remote := net.Pipe()
	h.sockets <- remote
	return fixtest.NewRawInitiator(h.t, local, "BROKER")
}

// logOn leaves both sequence numbers at 2.
func (h *harness) logOn() *fixtest.RawInitiator {
	initiator := h.connectInitiator()
	initiator.RunScript("> " + fixtest.Logon + "; < 35=A 34=1 98=0 108=30")
	return initiator
}

func (h *harness) closeInitiator(initiator *fixtest.RawInitiator) {
	initiator.Close()
	time.Sleep(logoutTimeout)
	synctest.Wait()
}

func (a *echoApplication) HandleDisconnect() {}

func (a *echoApplication) PrepareFlush() func() error {
	a.flushCount++
	return func() error { return a.flushErr }
}
