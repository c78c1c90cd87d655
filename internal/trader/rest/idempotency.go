package rest

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/trader/trading"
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
}

// waitForEarlierEnvelopes returns false if the server stops first.
func (s *server) waitForEarlierEnvelopes() bool {
	for s.service.Client.WaitForEarlierEnvelopes(s.lifetime) != nil {
		select {
		case <-time.After(expiryRetryInterval):
		case <-s.lifetime.Done():
			return false
		}
	}
	return true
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
		if s.waitForEarlierEnvelopes() {
			s.keyedOrders.pendingIDs.Delete(id)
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
	settledBatch := s.service.Client.SettledBatch()
	batchCount := uint64(orderKeyLifetime / s.service.Client.Network().ParametersAt(settledBatch).BatchInterval())
	earlier, result, err := s.service.FindFirstAuction(ctx, operation.Order.ClientOrderID, settledBatch-min(settledBatch, batchCount))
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
