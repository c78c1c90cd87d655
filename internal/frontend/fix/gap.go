package fix

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"kiwara.example/kiwara/client"
)

// A request count that differs from the state's shows a gap: a gateway has omitted a record, or the exchange has evicted
// the session. The absence of a record in the stream then proves nothing, so a start asks two gateways for it.

const searchedGatewayCount = 2

// searchGap rejects the requests of the gap that have no record. The opening in lastBatch has fenced those up to fencedID.
// It returns once enough gateways have answered, or ctx ends.
func (b *bridge) searchGap(ctx context.Context, env environment, fencedID, lastBatch uint64) {
	var session exchangeSession
	var searchedID uint64
	ids := readState(b.journal, func(s *state) []uint64 {
		session, searchedID = s.Session, min(s.Session.GapID, fencedID)
		return slices.DeleteFunc(slices.Sorted(maps.Keys(s.Requests)), func(id uint64) bool {
			return id <= session.SearchedID || id > searchedID || s.Requests[id].Order == nil
		})
	})
	if searchedID <= session.SearchedID {
		return
	}
	if len(ids) > 0 {
		query := client.HistoryQuery{Trader: b.Trader.ID, FirstBatch: session.GapBatch, LastBatch: lastBatch, Kinds: []client.RecordKind{client.RecordSessionRequest}}
		isRecorded, err := b.findRecordedRequestsTwice(ctx, env, query, ids)
		if err != nil {
			return
		}
		if len(isRecorded) > 0 {
			b.Logger.Error("a gateway omitted the records of orders, which stay Pending New; reconcile them with kiwara statement", "order_ids", slices.Sorted(maps.Keys(isRecorded)))
		}
		ids = slices.DeleteFunc(ids, func(id uint64) bool { return isRecorded[id] })
	}
	b.commitOutcome(func(*state) *entry {
		return &entry{FailedIDs: ids, Reason: reasonRestarted, TimeMS: time.Now().UnixMilli(), SearchedID: searchedID}
	})
}

// findRecordedRequestsTwice asks every gateway, and unites the first two answers. A network's only gateway is trusted.
func (b *bridge) findRecordedRequestsTwice(ctx context.Context, env environment, query client.HistoryQuery, ids []uint64) (map[uint64]bool, error) {
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var gateways []int
	err := b.retryOperation(ctx, b.client, "search a gateway for the pending orders", func(context.Context) error {
		gateways = b.client.ListServingGateways()
		if len(gateways) == 0 {
			return errors.New("every gateway is revoked or pending")
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	answers := make(chan map[uint64]bool, len(gateways))
	for _, gateway := range gateways {
		config := client.Config{Network: b.client.Network(), Traders: []client.Trader{b.Trader}, Gateways: []int{gateway}}
		workers.Go(func() {
			_ = b.retryOperation(ctx, b.client, "search a gateway for the pending orders", func(ctx context.Context) error { // It fails once the search ends.
				sdk, err := env.dial(ctx, config)
				if err != nil {
					return err
				}
				defer sdk.Close()
				isRecorded, err := findRecordedRequests(ctx, sdk, query, b.ownership.Load().sessionID, ids)
				if err == nil {
					answers <- isRecorded
				}
				return err
			})
		})
	}
	isRecorded := map[uint64]bool{}
	for range min(searchedGatewayCount, len(gateways)) {
		select {
		case answer := <-answers:
			maps.Copy(isRecorded, answer)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return isRecorded, nil
}

// findRecordedRequests returns the elements of ids, which is sorted, that a record of query attributes to the session.
func findRecordedRequests(ctx context.Context, sdk exchange, query client.HistoryQuery, sessionID uint64, ids []uint64) (map[uint64]bool, error) {
	isRecorded := map[uint64]bool{}
	for settlement, err := range sdk.ReadHistory(ctx, query) {
		if err != nil {
			return nil, err
		}
		for record := range settlement.Traders[0].All() {
			if record.Kind != client.RecordSessionRequest || record.Request.SessionID != sessionID {
				continue
			}
			decoded, isValid := decodeReference(record.Request.Reference)
			if !isValid {
				continue
			}
			firstIndex, _ := slices.BinarySearch(ids, decoded.firstID)
			endIndex, _ := slices.BinarySearch(ids, decoded.firstID+uint64(record.Request.OperationCount))
			for index := firstIndex; index < endIndex; index++ {
				isRecorded[ids[index]] = true
			}
		}
	}
	return isRecorded, nil
}
