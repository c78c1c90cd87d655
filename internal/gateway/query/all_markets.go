package query

import (
	"cmp"
	"time"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/gateway/records"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	// maxConcurrentPrices bounds the indicative prices that one marketsRead computes at a time, since each may read the ledger.
	maxConcurrentPrices = 16
	// marketRowCost is for encoding one cached market.
	marketRowCost = 200 * time.Nanosecond
	// marketsClient gives the shared reads a share of the ledger's time apart from that of the gateway's other reads.
	marketsClient = ^ledgerrpc.GatewayClient
)

// marketsReader answers GetMarkets. Every client needs the same read, whose cost none of them controls, so the
// gateway bears it. One read runs at a time, which bounds that cost.
type marketsReader struct {
	// latest is the result of the last read that succeeded.
	latest    *kiwarav1.Markets
	isReading bool
	// waiters hold no budget.Job, so that a long read delays no other query.
	waiters []*query
}

func (q *query) readAllMarkets() {
	reader := &q.service.markets
	if reader.latest != nil && reader.latest.Batch >= q.batch {
		q.replyWithMarkets(reader.latest)
		return
	}
	reader.waiters = append(reader.waiters, q)
	reader.startRead(q.service)
	q.suspendJob()
}

func (q *query) replyWithMarkets(markets *kiwarav1.Markets) {
	q.cost += marketRowCost * time.Duration(len(markets.Markets))
	q.replyOffLoop(func() *kiwarav1.ServerMessage {
		return &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Markets{Markets: markets}}
	})
}

func (m *marketsReader) startRead(service *Service) {
	if m.isReading || len(m.waiters) == 0 {
		return
	}
	m.isReading = true
	read := &marketsRead{service: service, batch: service.publishedBatch}
	service.ledger.ReadCatalog(read.batch, read.handleListings)
}

// finishRead answers the waiters for which read is recent enough. The others share the next read.
func (m *marketsReader) finishRead(read *marketsRead) {
	waiters := m.waiters
	m.waiters, m.isReading = nil, false
	if read.err == nil {
		m.latest = read.message
	}
	for _, waiter := range waiters {
		switch {
		case waiter.batch > read.batch:
			m.waiters = append(m.waiters, waiter)
		case read.err != nil:
			waiter.fail(records.ConvertError(read.err))
		default:
			waiter.submitJob(catalogEstimate, func() { waiter.replyWithMarkets(m.latest) })
		}
	}
	m.startRead(read.service)
}

// marketsRead reads every market of one batch.
type marketsRead struct {
	service *Service
	batch   uint64
	message *kiwarav1.Markets
	err     error
	// crossedCalls has the listings whose indicative price has not been requested, and activeCount counts the unanswered requests.
	crossedCalls []*ledgerrpc.Listing
	activeCount  int
	isFinished   bool
}

func (r *marketsRead) handleListings(catalog ledgerclient.Catalog, err error) {
	r.err = err
	r.service.environment.Run(func() {
		r.message = &kiwarav1.Markets{Batch: r.batch, Markets: make([]*kiwarav1.Market, len(catalog.Listings))}
		for index := range catalog.Listings {
			listing := &catalog.Listings[index]
			r.message.Markets[index] = records.ConvertBestPrices(r.batch, listing)
			if isCrossedCall(listing) {
				r.crossedCalls = append(r.crossedCalls, listing)
			}
		}
	}, r.requestPrices)
}

// requestPrices finishes the read once no request is active or left. getPrice may call it recursively.
func (r *marketsRead) requestPrices() {
	reader := levelReader{service: r.service, batch: r.batch, client: marketsClient, cost: new(time.Duration)}
	for r.err == nil && len(r.crossedCalls) > 0 && r.activeCount < maxConcurrentPrices {
		listing := r.crossedCalls[0]
		r.crossedCalls = r.crossedCalls[1:]
		r.activeCount++
		r.service.indicativePrices.getPrice(reader, listing, func(price *kiwarav1.IndicativePrice, err error) {
			r.message.Markets[listing.ID].Indicative, r.err = price, cmp.Or(r.err, err)
			r.activeCount--
			r.requestPrices()
		})
	}
	if r.activeCount == 0 && !r.isFinished {
		r.isFinished = true
		r.service.markets.finishRead(r)
	}
}
