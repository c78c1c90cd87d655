package clientcore

import (
	"fmt"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/platform/backoff"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	// maxPrefetchCount bounds the pending requests of traders that have no envelope waiting.
	maxPrefetchCount = 64
	// maxRenewalDelay spreads the requests that follow a change of epoch, while the previous one is still admitted.
	maxRenewalDelay = 40 * time.Second
	// renewalBatches are left for a renewal before the client stops using the previous epoch.
	renewalBatches = 50
	// A trader renews without that delay after maxPreviousEpochUses envelopes, so the most active ones precede a backlog of idle ones.
	maxPreviousEpochUses = 8
)

var subkeyBackoff = backoff.Policy{Initial: 500 * time.Millisecond, Max: 2 * time.Second}

// errReadOnlyKey is the gateway's refusal. The client anticipates it, because such a key gets no subkeys to seal with.
var errReadOnlyKey = newError(kiwarav1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "the trader has authenticated with a read-only key")

var errNoSubkeys = newError(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, "too few matchers sent the trader's escrow subkeys within %s", deliveryTimeout)

// subkeyFetch is one trader's pending request.
type subkeyFetch struct {
	trader *traderState
	// collector is nil until the request is first sent.
	collector *escrow.Collector
	sendCount int
	retryAt   time.Time
	// err explains the delay.
	err error
}

// subkeyFetcher obtains every trader's escrow subkeys for the epoch of the latest certified header.
type subkeyFetcher struct {
	clock  *clock
	view   *chainView
	roster *roster
	sender sender

	epoch   uint32
	fetches []*subkeyFetch
	// The traders from prefetchIndex on have not been examined in epoch, and are not before prefetchAt.
	prefetchIndex int
	prefetchAt    time.Time
}

func (f *subkeyFetcher) isComplete() bool {
	return f.view.header.Epoch == 0 || f.epoch == f.view.header.Epoch && len(f.fetches) == 0 && f.prefetchIndex == len(f.roster.traders)
}

// checkTrader returns the reason why trader cannot seal now, and queues a request if that helps.
func (f *subkeyFetcher) checkTrader(trader *traderState, now time.Time) error {
	header := &f.view.header
	if header.Epoch == 0 {
		return nil
	}
	if trader.subkeys != nil && f.view.isEpochUsable(trader.subkeys.Epoch, now) {
		if trader.subkeys.Epoch != header.Epoch {
			f.countPreviousEpochUse(trader, now)
		}
		return nil
	}
	if !f.view.isEpochUsable(header.Epoch, now) {
		return newError(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"the latest certified cut, batch %d, is %s old by this machine's clock or the gateway's last cut, expected less than %s: the clock is wrong or the network is stalled",
			header.Batch, f.view.computeHeaderAge(header, now).Round(time.Second), maxHeaderAge)
	}
	f.followEpoch(now)
	// The other traders' requests cost least together with this one.
	f.prefetchAt = time.Time{}
	f.startFetch(trader)
	return trader.fetch.err
}

// countPreviousEpochUse queues the request of an active trader, which the next heartbeat sends.
func (f *subkeyFetcher) countPreviousEpochUse(trader *traderState, now time.Time) {
	trader.previousEpochUseCount++
	if trader.previousEpochUseCount >= maxPreviousEpochUses {
		f.followEpoch(now)
		f.startFetch(trader)
	}
}

// followEpoch abandons the requests for an earlier epoch.
func (f *subkeyFetcher) followEpoch(now time.Time) {
	if f.epoch == f.view.header.Epoch {
		return
	}
	for _, fetch := range f.fetches {
		fetch.trader.fetch = nil
	}
	if f.epoch != 0 && f.view.header.Epoch != 0 {
		spareBatches := max(int64(f.view.previousHeader.Batch+previousEpochBatches-renewalBatches)-int64(f.view.cutBatch), 0)
		f.prefetchAt = now.Add(f.clock.drawDuration(0, min(maxRenewalDelay, time.Duration(spareBatches)*f.view.getBatchInterval())))
	}
	f.epoch, f.fetches, f.prefetchIndex = f.view.header.Epoch, nil, 0
}

func (f *subkeyFetcher) startFetch(trader *traderState) {
	if trader.fetch != nil {
		return
	}
	trader.fetch = &subkeyFetch{trader: trader, err: errNoSubkeys}
	f.fetches = append(f.fetches, trader.fetch)
}

// signRequests gives the new fetches, which are the last ones, their collectors.
func (f *subkeyFetcher) signRequests() {
	firstIndex := slices.IndexFunc(f.fetches, func(fetch *subkeyFetch) bool { return fetch.collector == nil })
	if firstIndex < 0 {
		return
	}
	var requesters []escrow.Requester
	for _, fetch := range f.fetches[firstIndex:] {
		requesters = append(requesters, escrow.Requester{Trader: fetch.trader.ID, Key: fetch.trader.Key})
	}
	var secret [32]byte
	f.clock.FillRandom(secret[:])
	for i, collector := range escrow.NewCollectors(f.view.network, f.epoch, secret, requesters...) {
		f.fetches[firstIndex+i].collector = collector
	}
}

// sendRequests starts further prefetches, and sends the requests that are due.
func (f *subkeyFetcher) sendRequests(now time.Time) {
	if f.followEpoch(now); f.isComplete() || !f.sender.canSend() {
		return
	}
	f.fetches = slices.DeleteFunc(f.fetches, func(fetch *subkeyFetch) bool { return fetch.trader.fetch != fetch || fetch.trader.err != nil })
	for ; f.prefetchIndex < len(f.roster.traders) && len(f.fetches) < maxPrefetchCount && !now.Before(f.prefetchAt); f.prefetchIndex++ {
		if trader := &f.roster.traders[f.prefetchIndex]; trader.err == nil && (trader.subkeys == nil || trader.subkeys.Epoch != f.epoch) {
			f.startFetch(trader)
		}
	}
	f.signRequests()
	var encoded []byte
	for _, fetch := range f.fetches {
		if !now.Before(fetch.retryAt) {
			const sendsPerDoubling = 2 // More attempts then fit in deliveryTimeout.
			fetch.retryAt = now.Add(subkeyBackoff.DrawDelay(fetch.sendCount/sendsPerDoubling, f.clock))
			fetch.sendCount++
			encoded = fetch.collector.Request.Append(encoded)
		}
	}
	for requests := range slices.Chunk(encoded, escrow.MaxSubkeyRequests*escrow.SubkeyRequestBytes) {
		f.sender.sendMessage(&kiwarav1.ClientMessage{Body: &kiwarav1.ClientMessage_RequestSubkeys{RequestSubkeys: &kiwarav1.RequestSubkeys{Requests: requests}}})
	}
}

// expireRequests makes every pending request due.
func (f *subkeyFetcher) expireRequests() {
	for _, fetch := range f.fetches {
		fetch.retryAt = time.Time{}
	}
}

// addResponses ignores an invalid response, since a faulty matcher can send one through a correct gateway.
func (f *subkeyFetcher) addResponses(encoded []byte) (hasNewSubkeys bool, err error) {
	responses, err := escrow.DecodeSubkeyResponses(encoded)
	if err != nil {
		return false, fmt.Errorf("subkey responses: %w", err)
	}
	var deliveries []escrow.Delivery
	var fetches []*subkeyFetch
	for i := range responses {
		trader := f.roster.findTrader(responses[i].Trader)
		if trader != nil && trader.fetch != nil && trader.fetch.collector != nil && responses[i].RequestDigest == trader.fetch.collector.RequestDigest {
			deliveries = append(deliveries, escrow.Delivery{Collector: trader.fetch.collector, Response: &responses[i]})
			fetches = append(fetches, trader.fetch)
		}
	}
	escrow.AddResponses(f.view.network, f.view.header.Batch, deliveries)
	for i, fetch := range fetches {
		if subkeys := fetch.collector.GetSubkeys(); subkeys != nil {
			fetch.trader.subkeys, fetch.trader.fetch, hasNewSubkeys = subkeys, nil, true
			fetch.trader.previousEpochUseCount = 0
		} else if deliveries[i].Err != nil {
			fetch.err = newError(errNoSubkeys.Code, "%s: %v", errNoSubkeys.Message, deliveries[i].Err)
		}
	}
	return hasNewSubkeys, nil
}
