package fixfeed

import (
	"bytes"
	"context"
	"fmt"

	"kiwara.example/kiwara/internal/frontend/fixsession"
	"kiwara.example/kiwara/internal/frontend/trading"
)

const (
	// maxQueuedReports makes the requests wait for an initiator that does not read.
	maxQueuedReports = 1024
	// maxStoredBytes bounds the latest messages, which a ResendRequest can name.
	maxStoredBytes = 16 << 20
)

// application implements fixsession.Application. Its other goroutines use only reports, reportQueued and requests.
type application struct {
	service   *trading.Service
	hasTrader bool
	requests  *requestTable

	reports      chan fixsession.Message
	reportQueued chan struct{}
	// peeked has the reports that have left reports, and have no sequence number yet.
	peeked []fixsession.Message

	nextSenderSequence, nextTargetSequence int
	// stored ends with the message before nextSenderSequence.
	stored      [][]byte
	storedBytes int
}

func newApplication(service *trading.Service, hasTrader bool) *application {
	return &application{
		service: service, hasTrader: hasTrader, requests: newRequestTable(), reports: make(chan fixsession.Message, maxQueuedReports),
		reportQueued: make(chan struct{}, 1), nextSenderSequence: 1, nextTargetSequence: 1,
	}
}

// queueReport waits for room in the queue.
func (a *application) queueReport(ctx context.Context, report fixsession.Message) error {
	select {
	case a.reports <- report:
	case <-ctx.Done():
		return ctx.Err()
	}
	select {
	case a.reportQueued <- struct{}{}:
	default:
	}
	return ctx.Err()
}

func (a *application) PeekReports(maxCount int) (int, fixsession.ReportBuilder) {
	for len(a.peeked) < maxCount && len(a.reports) > 0 {
		a.peeked = append(a.peeked, <-a.reports)
	}
	reports := a.peeked
	return min(len(reports), maxCount), func(index int, _ fixsession.Message) fixsession.Message { return reports[index] }
}

// StoreMessage recognizes a report by its type, which the session's own messages never have.
func (a *application) StoreMessage(sequence int, encoded []byte) error {
	_, fromType, _ := bytes.Cut(encoded, []byte("\x0135="))
	if len(a.peeked) > 0 && bytes.HasPrefix(fromType, []byte(a.peeked[0].GetType()+"\x01")) {
		a.peeked = a.peeked[1:]
	}
	a.stored, a.storedBytes, a.nextSenderSequence = append(a.stored, encoded), a.storedBytes+len(encoded), sequence+1
	for a.storedBytes > maxStoredBytes {
		a.storedBytes -= len(a.stored[0])
		a.stored[0], a.stored = nil, a.stored[1:]
	}
	return nil
}

// ReadMessage ends the connection instead of a gap fill, which would hide missing fills.
func (a *application) ReadMessage(sequence int) ([]byte, error) {
	firstSequence := a.nextSenderSequence - len(a.stored)
	if sequence < firstSequence {
		return nil, fmt.Errorf("only the messages from %d on are kept", firstSequence)
	}
	return a.stored[sequence-firstSequence], nil
}

func (a *application) ResetSequences() error {
	a.nextSenderSequence, a.nextTargetSequence, a.stored, a.storedBytes = 1, 1, nil, 0
	return nil
}

func (a *application) HandleDisconnect() {
	a.requests.endRequests()
	for len(a.reports) > 0 {
		<-a.reports
	}
	a.peeked = nil
	_ = a.ResetSequences() // It cannot fail.
}

func (a *application) GetNextSenderSequence() int { return a.nextSenderSequence }

func (a *application) GetNextTargetSequence() int { return a.nextTargetSequence }

func (a *application) SetNextTargetSequence(sequence int) error {
	a.nextTargetSequence = sequence
	return nil
}

func (a *application) ConfirmMessages(int) error { return nil }

func (a *application) HandleInvalidMessage(fixsession.Message) error { return nil }

func (a *application) PrepareFlush() func() error { return func() error { return nil } }
