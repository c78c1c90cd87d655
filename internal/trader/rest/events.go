package rest

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/trader/cli"
)

const (
	eventsPath        = "/v1/events"
	heartbeatInterval = 15 * time.Second
	eventWriteTimeout = 30 * time.Second
)

// eventSource serves server-sent events. Each stream reads the ledger's history, so a slow one buffers nothing.
type eventSource struct {
	lifetime   context.Context
	connection *cli.Connection
	// settled is closed and replaced when a batch with records of the trader has settled.
	settled atomic.Pointer[chan struct{}]
}

func newEventSource(lifetime context.Context) *eventSource {
	source := &eventSource{lifetime: lifetime}
	source.settled.Store(new(make(chan struct{})))
	return source
}

func (s *eventSource) handleSettlement(settlement *client.Settlement) {
	if len(settlement.Traders) > 0 {
		close(*s.settled.Swap(new(make(chan struct{}))))
	}
}

func (s *eventSource) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	query, queryErr := url.ParseQuery(request.URL.RawQuery)
	text := cmp.Or(request.Header.Get("Last-Event-ID"), query.Get("after_batch"), fmt.Sprint(s.connection.Client.SettledBatch()))
	afterBatch, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		err = fmt.Errorf("after_batch or Last-Event-ID is %.64q, expected a batch number", text)
	}
	if err := cmp.Or(queryErr, err, checkFields(query, []string{"after_batch"})); err != nil {
		describeError(err).writeTo(response)
		return
	}
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	defer context.AfterFunc(s.lifetime, cancel)()
	response.Header().Set("Content-Type", "text/event-stream")
	if err := s.streamEvents(ctx, response, afterBatch); ctx.Err() == nil {
		_ = writeEvent(response, "event: error", describeError(err)) // The caller may have left.
	}
}

func (s *eventSource) streamEvents(ctx context.Context, response http.ResponseWriter, afterBatch uint64) error {
	heartbeat := time.NewTimer(heartbeatInterval)
	writeBatch := func(batch uint64, events []map[string]any) error {
		heartbeat.Reset(heartbeatInterval)
		return writeEvent(response, fmt.Sprint("id: ", batch), events)
	}
	err := writeBatch(afterBatch, []map[string]any{})
	for err == nil {
		settled := *s.settled.Load()
		if lastBatch := s.connection.Client.SettledBatch(); lastBatch > afterBatch {
			err, afterBatch = s.connection.VisitEvents(ctx, afterBatch+1, lastBatch, writeBatch), lastBatch
			continue
		}
		select {
		case <-settled:
		case <-heartbeat.C:
			err = writeBatch(afterBatch, []map[string]any{})
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

func writeEvent(response http.ResponseWriter, header string, data any) error {
	encoded, err := json.Marshal(data)
	controller := http.NewResponseController(response)
	if err := cmp.Or(err, controller.SetWriteDeadline(time.Now().Add(eventWriteTimeout))); err != nil {
		return err
	}
	_, err = fmt.Fprintf(response, "%s\ndata: %s\n\n", header, encoded)
	return cmp.Or(err, controller.Flush())
}
