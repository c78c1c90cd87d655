// Package books serves the streams that add each book's changes, at any depth, to the market data.
//
// No result records those changes. Each ledger node sums them from its undo logs when a gateway asks, which it does once per
// settled batch for all subscribed books. That takes a round trip, so the book streams have a stream.Publisher of their own, and no
// other stream waits for it. Nothing is read while no book is subscribed.
package books

import (
	"cmp"
	"time"

	"kiwara.example/kiwara/internal/gateway/budget"
	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/gateway/stream"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// Publisher holds the book streams. One event loop must make all calls.
type Publisher struct {
	// AnonymousFramesPerSecond is that of stream.Publisher.
	AnonymousFramesPerSecond int

	environment node.Environment
	network     *protocol.Network
	feed        *ledgerclient.Feed
	ledger      *ledgerclient.Reader
	scheduler   *budget.Scheduler
	// source and streams are nil until the first subscription.
	source  *source
	streams *stream.Publisher
}

// NewPublisher returns a Publisher without streams.
func NewPublisher(environment node.Environment, network *protocol.Network, feed *ledgerclient.Feed, ledger *ledgerclient.Reader, scheduler *budget.Scheduler) *Publisher {
	return &Publisher{environment: environment, network: network, feed: feed, ledger: ledger, scheduler: scheduler}
}

// OpenStream answers a Subscribe that sets books.
func (p *Publisher) OpenStream(client *session.Session, requestID uint64, request *kiwarav1.Subscribe) {
	if failure := p.checkSubscription(request); failure != nil {
		client.SendError(requestID, failure)
		return
	}
	if p.streams == nil {
		p.source = &source{feed: p.feed, ledger: p.ledger, takenBatch: p.feed.TakenBatch(), onProgress: func() { p.streams.PublishBatches() }}
		p.streams = stream.NewPublisher(prefixedEnvironment{p.environment}, p.network, p.source, p.scheduler, func(*ledgerclient.Batch) {})
		p.streams.AnonymousFramesPerSecond = p.AnonymousFramesPerSecond
		p.streams.PublishBatches()
	}
	p.streams.OpenStream(client, requestID, request)
}

func (p *Publisher) checkSubscription(request *kiwarav1.Subscribe) (failure *kiwarav1.Error) {
	if len(request.Traders) > 0 || request.Tickers || request.Proofs {
		return session.NewError(kiwarav1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "books excludes traders, tickers and proofs")
	}
	// Under earlier rules, a ledger node does not learn which orders a mass close has withdrawn.
	if watermark := p.ledger.Watermark(); p.network.RulesAt(watermark) < protocol.Rules3 {
		code := kiwarav1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT
		if request.GetAfterBatch() > watermark {
			// The client may come from a gateway that has passed an amendment.
			code = kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE
		}
		return session.NewError(code, "books needs rules version 3, and batch %d has version %d", watermark, p.network.RulesAt(watermark))
	}
	for _, instrument := range request.Instruments {
		failure = cmp.Or(failure, session.CheckArgument("an ID in instruments", int(instrument), 0, ledgerrpc.MaxQueryIDs-1))
	}
	return failure
}

// CloseStream answers an Unsubscribe.
func (p *Publisher) CloseStream(client *session.Session, requestID uint64) {
	if p.streams != nil {
		p.streams.CloseStream(client, requestID)
	}
}

// HasStreams reports whether client has an open book stream.
func (p *Publisher) HasStreams(client *session.Session) bool {
	return p.streams != nil && p.streams.HasStreams(client)
}

// HandlePublication takes each batch that the ledgerclient.Feed has returned, in order.
func (p *Publisher) HandlePublication(batch *ledgerclient.Batch) {
	if p.source != nil {
		p.source.addBatch(batch)
	}
}

// prefixedEnvironment keeps the metrics of the book streams apart from those of the other streams.
type prefixedEnvironment struct{ node.Environment }

func (e prefixedEnvironment) Metrics() node.Metrics { return prefixedMetrics{e.Environment.Metrics()} }

const metricPrefix = "book_"

type prefixedMetrics struct{ metrics node.Metrics }

func (m prefixedMetrics) ObserveStage(stage string, duration time.Duration) {
	m.metrics.ObserveStage(metricPrefix+stage, duration)
}

func (m prefixedMetrics) AddCounter(name string, delta uint64) {
	m.metrics.AddCounter(metricPrefix+name, delta)
}

func (m prefixedMetrics) SetGauge(name string, value float64) {
	m.metrics.SetGauge(metricPrefix+name, value)
}
