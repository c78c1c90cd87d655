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
)

// marketsRead reads every market of one batch. All GetMarkets queries of that batch share it, and the first pays for it.
type marketsRead struct {
	payer *query
	batch uint64
	// message and err are final once waiters is nil.
	message *kiwarav1.Markets
	err     error
	waiters []func(*kiwarav1.Markets, error)
	// crossedCalls has the listings whose indicative price has not been requested, and activeCount counts the unanswered requests.
	crossedCalls []*ledgerrpc.Listing
	activeCount  int
}

func (q *query) readAllMarkets() {
	reply := replyOnRead(q, func(markets *kiwarav1.Markets) *kiwarav1.ServerMessage {
		q.cost += marketRowCost * time.Duration(len(markets.Markets))
		return &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Markets{Markets: markets}}
	})
	switch read := q.service.latestMarkets; {
	case read == nil || read.batch != q.batch || read.err != nil:
		read = &marketsRead{payer: q, batch: q.batch, waiters: []func(*kiwarav1.Markets, error){reply}}
		q.service.latestMarkets = read
		q.service.ledger.ReadCatalog(q.batch, read.handleListings)
	case read.waiters != nil:
		read.waiters = append(read.waiters, reply)
	default:
		reply(read.message, nil)
	}
}

func (r *marketsRead) handleListings(catalog ledgerclient.Catalog, err error) {
	if err != nil {
		r.err = err
		r.finish()
		return
	}
	r.payer.cost += 2*catalogEstimate + rowCost*time.Duration(len(catalog.Assets)+len(catalog.Listings))
	r.payer.service.environment.Run(func() {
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

// requestPrices calls finish once no request is active or left. getPrice may call it recursively.
func (r *marketsRead) requestPrices() {
	for r.err == nil && len(r.crossedCalls) > 0 && r.activeCount < maxConcurrentPrices {
		listing := r.crossedCalls[0]
		r.crossedCalls = r.crossedCalls[1:]
		r.activeCount++
		r.payer.cost += rowCost
		r.payer.service.indicativePrices.getPrice(r.payer, listing, func(price *kiwarav1.IndicativePrice, err error) {
			r.message.Markets[listing.ID].Indicative, r.err = price, cmp.Or(r.err, err)
			r.activeCount--
			r.requestPrices()
		})
	}
	if r.activeCount == 0 {
		r.finish()
	}
}

func (r *marketsRead) finish() {
	waiters := r.waiters
	r.payer, r.waiters, r.crossedCalls = nil, nil, nil
	for _, done := range waiters {
		done(r.message, r.err)
	}
}
