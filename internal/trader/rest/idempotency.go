package rest

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/trader/trading"
	"kiwara.example/kiwara/internal/trader/witness"
)

const (
	idempotencyHeader = "Idempotency-Key"
	// orderKeyLifetime is how far back a key's order is searched for.
	orderKeyLifetime = time.Hour
	// keyedIDFlag separates the IDs that keys give from those that the SDKs generate.
	keyedIDFlag         = 1 << 63
	expiryRetryInterval = time.Second
)

// idempotency says what idempotencyHeader means for a route.
type idempotency uint8

const (
	// alwaysIdempotent routes only read or cancel, and ignore the header.
	alwaysIdempotent idempotency = iota
	// idempotentByKey routes derive an ID from the header. The exchange stores it, so it outlives the bridge.
	idempotentByKey
	// notIdempotent routes refuse the header.
	notIdempotent
)

func (r *route) checkIdempotencyKey(request *http.Request) error {
	switch keys := request.Header.Values(idempotencyHeader); {
	case len(keys) == 0 || r.idempotency == alwaysIdempotent:
		return nil
	case r.idempotency == notIdempotent:
		return fmt.Errorf("%s %s does not support the header %s, so a repetition could take effect again", r.method, r.path, idempotencyHeader)
	case len(keys) > 1 || keys[0] == "":
		return fmt.Errorf("the header %s is repeated or empty", idempotencyHeader)
	default:
		return nil
	}
}

// getIdempotentID returns nil if the request has no key.
func (c *call) getIdempotentID() *uint64 {
	key := c.request.Header.Get(idempotencyHeader)
	if key == "" {
		return nil
	}
	digest := sha256.Sum256([]byte(key))
	return new(binary.BigEndian.Uint64(digest[:]) | keyedIDFlag)
}

// keyedOrders makes the settled history a complete record of a key's order, by excluding the envelopes in flight.
type keyedOrders struct {
	// earlierExpired is closed once no envelope of an earlier process can take effect.
	earlierExpired chan struct{}
	// pendingIDs has the IDs whose envelope can still take effect.
	pendingIDs sync.Map
	// unknownIDs queues those of pendingIDs whose envelope has an unknown status.
	unknownIDs chan uint64
	// expiryBatch is the last batch in which an envelope with an unknown status can have taken effect.
	expiryBatch atomic.Uint64
	// witnesses read the history, because one gateway could omit an order.
	witnesses *witness.Pool
}

// releaseExpiredIDs runs until the server stops. Each round waits for the envelopes that were sent before it: first those
// of an earlier process, and then those with an unknown status.
func (s *server) releaseExpiredIDs() {
	k := &s.keyedOrders
	if !s.waitForEarlierEnvelopes() {
		return
	}
	close(k.earlierExpired)
	for {
		var ids []uint64
		select {
		case id := <-k.unknownIDs:
			ids = append(ids, id)
		case <-s.lifetime.Done():
			return
		}
		for range len(k.unknownIDs) {
			ids = append(ids, <-k.unknownIDs)
		}
		if !s.waitForEarlierEnvelopes() {
			return
		}
		for _, id := range ids {
			k.pendingIDs.Delete(id)
		}
	}
}

// waitForEarlierEnvelopes returns false if the server stops first.
func (s *server) waitForEarlierEnvelopes() bool {
	for {
		if batch, err := witness.FindExpiryBatch(s.lifetime, s.service.Client.Network()); err == nil {
			s.keyedOrders.expiryBatch.Store(max(batch, s.keyedOrders.expiryBatch.Load()))
			return true
		}
		select {
		case <-time.After(expiryRetryInterval):
		case <-s.lifetime.Done():
			return false
		}
	}
}

func (s *server) placeOrderOnce(ctx context.Context, request *trading.PlaceRequest, id uint64) (trading.OrderResult, error) {
	if request.ID != nil {
		return trading.OrderResult{}, fmt.Errorf("field \"id\" cannot be used with the header %s, which gives the order its ID", idempotencyHeader)
	}
	request.ID = &id
	operation, err := request.BuildOperation(ctx, s.service)
	if err != nil {
		return trading.OrderResult{}, err
	}
	if _, isPending := s.keyedOrders.pendingIDs.LoadOrStore(id, nil); isPending {
		return trading.OrderResult{}, &errorReply{status: http.StatusConflict, Code: "in_progress", Message: "an earlier request with this key has no outcome yet"}
	}
	reply, err := s.findOrSendOrder(ctx, operation)
	if failure, _ := errors.AsType[*client.EnvelopeError](err); failure == nil || failure.Status != client.StatusUnknown {
		s.keyedOrders.pendingIDs.Delete(id)
		return reply, err
	}
	go func() {
		select {
		case s.keyedOrders.unknownIDs <- id:
		case <-s.lifetime.Done():
		}
	}()
	return reply, err
}

func (s *server) findOrSendOrder(ctx context.Context, operation client.Operation) (trading.OrderResult, error) {
	select {
	case <-s.keyedOrders.earlierExpired:
	case <-ctx.Done():
		return trading.OrderResult{}, ctx.Err()
	}
	earlier, result, err := s.findKeyedOrder(ctx, operation.Order.ClientOrderID)
	if err != nil {
		return trading.OrderResult{}, err
	} else if result == nil {
		return s.sendOrder(ctx, operation)
	}
	operation.Order.ExpiryMS = earlier.ExpiryMS // It is relative to the request's arrival.
	if operation.Order != earlier {
		message := fmt.Sprintf("a different order used this key in batch %d", result.Batch)
		return trading.OrderResult{}, &errorReply{status: http.StatusUnprocessableEntity, Code: "idempotency_key_conflict", Message: message}
	}
	return s.service.DescribeOrder(ctx, earlier, result)
}

// findKeyedOrder returns a nil result only if no witness has an opening of id.
func (s *server) findKeyedOrder(ctx context.Context, id uint64) (client.Order, *client.Result, error) {
	type auction struct {
		order  client.Order
		result *client.Result
	}
	lastBatch := max(s.service.Client.SettledBatch(), s.keyedOrders.expiryBatch.Load())
	batchCount := uint64(orderKeyLifetime / s.service.Client.Network().ParametersAt(lastBatch).BatchInterval())
	answers, err := witness.ReadTwice(ctx, s.keyedOrders.witnesses, func(ctx context.Context, sdk *client.Client) (found auction, err error) {
		if err := witness.WaitForBatch(ctx, sdk, lastBatch); err != nil {
			return found, err
		}
		found.order, found.result, err = trading.NewService(sdk, s.service.Trader).FindFirstAuction(ctx, id, lastBatch-min(lastBatch, batchCount))
		return found, err
	})
	if err != nil {
		return client.Order{}, nil, err
	}
	found := answers[max(0, slices.IndexFunc(answers, func(answer auction) bool { return answer.result != nil }))]
	return found.order, found.result, nil
}
