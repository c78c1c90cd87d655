package rest

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/trading"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	heartbeatInterval = 15 * time.Second
	eventWriteTimeout = 30 * time.Second
	// maxMarketStreams leaves one of the connection's streams to the SDK.
	maxMarketStreams = kiwarav1.MaxConnectionStreams - 1
)

// settlementSignal wakes the streams when a batch with records of the trader has settled.
type settlementSignal struct {
	// next is closed and replaced at each such batch.
	next atomic.Pointer[chan struct{}]
}

func newSettlementSignal() *settlementSignal {
	signal := &settlementSignal{}
	signal.next.Store(new(make(chan struct{})))
	return signal
}

func (s *settlementSignal) handleSettlement(settlement *client.Settlement) {
	if len(settlement.Traders) > 0 {
		close(*s.next.Swap(new(make(chan struct{}))))
	}
}

type cursorFields struct {
	AfterBatch *uint64 `json:"after_batch,omitempty"`
}

type marketCursorFields struct {
	marketFields
	cursorFields
}

// readCursor returns the batch after which a stream resumes, or nil. It refuses one that would skip events.
func (c *call) readCursor(ctx context.Context, fields *cursorFields) (*uint64, error) {
	cursor := fields.AfterBatch
	if text := c.request.Header.Get("Last-Event-ID"); text != "" {
		batch, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return nil, fmt.Errorf("the header Last-Event-ID is %.64q, expected a batch number", text)
		}
		cursor = &batch
	}
	// A stream that resumes cannot go back, and an EventSource does not reconnect after a 503.
	if cursor == nil || *cursor > c.exchange.SettledBatch() {
		if err := c.waitUntilCaughtUp(ctx); err != nil || cursor == nil {
			return nil, err
		}
	}
	progress, err := c.exchange.GetProgress(ctx)
	if err != nil {
		return nil, err
	}
	if *cursor > progress.CutBatch+c.exchange.Network().Parameters.MaxUnsettledBatches {
		return nil, fmt.Errorf("after_batch or Last-Event-ID is %d, expected at most the settled batch %d", *cursor, progress.SettledBatch)
	}
	return cursor, c.exchange.CheckNotLost(*cursor)
}

// event holds the objects of one batch. Without any, it only advances the ID of the heartbeats.
type event struct {
	batch   uint64
	objects []any
	// status, if set, precedes the objects as an event of its own, without an ID. A client that disconnects between the two gets both again.
	status *trading.MarketStatus
}

// sendFunc passes an event to the client. It returns false once the stream has ended.
type sendFunc func(event) bool

// streamTraderEvents reads the ledger's history, so a slow stream buffers nothing.
func streamTraderEvents(ctx context.Context, c *call, fields *cursorFields) error {
	cursor, err := c.readCursor(ctx, fields)
	if err != nil {
		return err
	}
	afterBatch := *cmp.Or(cursor, new(c.exchange.SettledBatch()))
	c.writeStream(event{batch: afterBatch}, func(ctx context.Context, send sendFunc) error {
		for {
			settled := *c.settlements.next.Load()
			if lastBatch := c.exchange.SettledBatch(); lastBatch > afterBatch {
				sendObjects := func(batch uint64, objects []any) bool { return send(event{batch: batch, objects: objects}) }
				if err := c.service.VisitEvents(ctx, afterBatch+1, lastBatch, sendObjects); err != nil {
					return err
				}
				afterBatch = lastBatch
				send(event{batch: lastBatch})
			}
			select {
			case <-settled:
			case <-time.After(heartbeatInterval):
			case <-c.exchange.Done():
				return c.exchange.Err()
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	})
	return nil
}

func streamMarketEvents(ctx context.Context, c *call, fields *marketCursorFields) error {
	cursor, err := c.readCursor(ctx, &fields.cursorFields)
	if err != nil {
		return err
	}
	instrument, release, err := c.reserveMarketStream(ctx, fields.Symbol)
	if err != nil {
		return err
	}
	defer release()
	var first event
	var status trading.MarketStatus
	if cursor != nil {
		first.batch, status.Batch = *cursor, *cursor
	} else {
		var book trading.BookUpdate
		book, status, err = c.service.GetMarketSnapshot(ctx, instrument)
		if err != nil {
			return err
		}
		first = event{batch: book.Batch, objects: []any{book}}
		if status.GetState() != trading.StateOpen {
			first.status = &status
		}
	}
	c.writeStream(first, func(ctx context.Context, send sendFunc) error {
		return c.service.WatchMarket(ctx, instrument, status, func(change trading.MarketEvent) bool {
			next := event{batch: change.Batch, status: change.Status}
			if change.Book != nil {
				next.objects = []any{change.Book}
			}
			return send(next)
		})
	})
	return nil
}

// writeStream writes first, the events that produce sends and heartbeats, until produce fails or the client leaves.
func (c *call) writeStream(first event, produce func(context.Context, sendFunc) error) {
	c.response.Header().Set("Content-Type", string(formatEvents))
	disableProxyBuffering(c.response)
	if c.request.Method == http.MethodHead {
		return
	}
	var producer sync.WaitGroup
	defer producer.Wait() // The caller's slot is free only once the SDK's stream has closed.
	ctx, cancel := context.WithCancel(c.request.Context())
	defer cancel()
	defer context.AfterFunc(c.lifetime, cancel)()
	events, failure := make(chan event), make(chan error, 1)
	producer.Go(func() {
		failure <- produce(ctx, func(next event) bool {
			select {
			case events <- next:
				return true
			case <-ctx.Done():
				return false
			}
		})
	})
	heartbeat := time.NewTimer(heartbeatInterval)
	writeBatch := func(e event) error {
		heartbeat.Reset(heartbeatInterval)
		if e.status != nil {
			if err := writeEvent(c.response, "event: status", []any{e.status}); err != nil {
				return err
			}
		}
		return writeEvent(c.response, fmt.Sprint("id: ", e.batch), append([]any{}, e.objects...))
	}
	latest, err := first, writeBatch(first)
	for err == nil && ctx.Err() == nil {
		select {
		case latest = <-events:
			if len(latest.objects) > 0 || latest.status != nil {
				err = writeBatch(latest)
			}
		case <-heartbeat.C:
			err = writeBatch(event{batch: latest.batch})
		case cause := <-failure:
			if ctx.Err() == nil {
				_ = writeEvent(c.response, "event: error", describeError(cause)) // The caller may have left.
			}
			return
		}
	}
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
