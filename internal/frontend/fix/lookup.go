package fix

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/tag"

	"kiwara.example/kiwara/internal/frontend/fixsession"
)

// maxLookupDuration bounds a lookup that no request awaits any more.
const maxLookupDuration = 30 * time.Second

var errLookupTimeout = errors.New("the market could not be read: no gateway answered in time")

// lookup reads, on its own goroutine, the catalog or the market that one request needs.
type lookup struct {
	startTime time.Time
	cancel    context.CancelFunc
	// market is set before done is closed.
	market marketReply
	done   chan struct{}
}

func (l *lookup) isRunning() bool {
	if l == nil {
		return false
	}
	select {
	case <-l.done:
		return false
	default:
		return true
	}
}

// needsCatalog finds instruments that were listed since the bridge started, and keeps a SecurityList current.
// The catalog has the instrument of every order that a cancel can name.
func (b *bridge) needsCatalog(message fixsession.Message) bool {
	isUnknownSymbol := func(field fixsession.Field) bool {
		if field.Tag != tag.Symbol {
			return false
		}
		_, err := b.catalog.Load().FindInstrument(field.Value)
		return err != nil
	}
	messageType := message.GetType()
	return messageType == enum.MsgType_SECURITY_LIST_REQUEST || messageType != enum.MsgType_ORDER_CANCEL_REQUEST && slices.ContainsFunc(message, isUnknownSymbol)
}

// prepareRequest implements fixsession.Config.PrepareRequest. The deadline also counts from the oldest unanswered
// lookup, so an outage delays the session once, however many requests wait in the socket.
func (a *application) prepareRequest(message fixsession.Message, arrivalTime time.Time) (done <-chan struct{}, deadline time.Time) {
	needsCatalog := a.needsCatalog(message)
	if !needsCatalog && !needsMarket(message) {
		return nil, deadline
	}
	if a.unanswered.isRunning() && a.unanswered.startTime.Before(arrivalTime) {
		arrivalTime = a.unanswered.startTime
	}
	deadline = arrivalTime.Add(queryTimeout)
	if !time.Now().Before(deadline) {
		return nil, deadline
	}
	ctx, cancel := context.WithTimeout(context.Background(), maxLookupDuration)
	started := &lookup{startTime: time.Now(), cancel: cancel, done: make(chan struct{})}
	go func() {
		defer close(started.done)
		defer cancel()
		if needsCatalog {
			if err := a.refreshCatalog(ctx); err != nil && ctx.Err() == nil {
				a.Logger.Warn("cannot refresh the catalog", "error", err)
			}
		}
		if needsMarket(message) {
			started.market = a.readMarket(ctx, message.GetValue(tag.Symbol))
		}
	}()
	a.lookup = started
	return started.done, deadline
}

// finishLookup returns the market for the request that prepareRequest has last seen.
func (a *application) finishLookup() marketReply {
	last := a.lookup
	a.lookup = nil
	switch {
	case last == nil:
	case !last.isRunning():
		return last.market
	case a.unanswered.isRunning():
		last.cancel()
	default:
		a.unanswered = last
	}
	return marketReply{err: errLookupTimeout}
}

func (b *bridge) readMarket(ctx context.Context, symbol string) marketReply {
	instrument, err := b.catalog.Load().FindInstrument(symbol)
	if err != nil {
		return marketReply{err: err}
	}
	market, err := b.client.GetMarketPrivately(ctx, instrument.ID)
	if err != nil {
		return marketReply{err: fmt.Errorf("the market could not be read: %w", err)}
	}
	return marketReply{market: market}
}
