package rest

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/trading"
	"kiwara.example/kiwara/internal/trader/witness"
)

const (
	idempotencyHeader = "Idempotency-Key"
	// keyedIDFlag separates the IDs that keys give from those that the SDKs generate.
	keyedIDFlag         = 1 << 63
	expiryRetryInterval = time.Second
)

var errIDWithKey = fmt.Errorf("field \"id\" cannot be used with the header %s, which gives the ID; send only one of them", idempotencyHeader)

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
	// pendingIDs has the *keyedRequest of each ID whose envelope can still take effect.
	pendingIDs sync.Map
	// unknownIDs queues those of pendingIDs whose envelope has an unknown status.
	unknownIDs chan uint64
	// expiryBatch is the last batch in which an envelope with an unknown status can have taken effect.
	expiryBatch atomic.Uint64
	// searchStart is nil before the first keyed order.
	searchStart atomic.Pointer[searchStart]
	// witnesses read the history, because one gateway could omit an order.
	witnesses *witness.Pool
}

// keyedRequest is an order that waits for the history or a window, while later requests do not.
type keyedRequest struct {
	// order has only the fields by which a cancel selects it.
	order protocol.Order
	// sequence is the request's sequencedRequest.sequence.
	sequence uint64
	// isCancelled is set once a later request cancels order, which is then not sent again.
	isCancelled atomic.Bool
}

// observeCancels precedes the submission of operations, whose request has the arrival number sequence.
func (k *keyedOrders) observeCancels(operations []protocol.Operation, sequence uint64) {
	for i := range operations {
		switch operation := &operations[i]; operation.Kind {
		case protocol.OperationCancelOrder:
			if pending, isPending := k.pendingIDs.Load(operation.TargetOrderID); isPending {
				pending.(*keyedRequest).observeCancel(operation, sequence)
			}
		case protocol.OperationCancelAll:
			for _, pending := range k.pendingIDs.Range {
				pending.(*keyedRequest).observeCancel(operation, sequence)
			}
		}
	}
}

// observeCancel ignores the cancel of an earlier request, for whose outcome r waits in the sequencer.
func (r *keyedRequest) observeCancel(cancel *protocol.Operation, sequence uint64) {
	if r.sequence < sequence && cancel.CancelsOrder(&r.order) {
		r.isCancelled.Store(true)
	}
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

func (c *call) placeOrderOnce(ctx context.Context, request *trading.PlaceRequest, id uint64) (trading.OrderResult, error) {
	if request.ID != nil {
		return trading.OrderResult{}, errIDWithKey
	}
	request.ID = &id
	operation, err := request.BuildOperation(ctx, c.service)
	if err != nil {
		return trading.OrderResult{}, err
	}
	pending := &keyedRequest{sequence: c.sequence, order: protocol.Order{ClientOrderID: id, Account: operation.Order.Account, Instrument: operation.Order.Instrument}}
	if _, isPending := c.keyedOrders.pendingIDs.LoadOrStore(id, pending); isPending {
		return trading.OrderResult{}, &errorReply{status: http.StatusConflict, Code: "in_progress", Message: "an earlier request with this key has no outcome yet"}
	}
	reply, err := c.findOrSendOrder(ctx, operation, &pending.isCancelled)
	if failure, _ := errors.AsType[*client.EnvelopeError](err); failure == nil || failure.Status != client.StatusUnknown {
		c.keyedOrders.pendingIDs.Delete(id)
		return reply, err
	}
	go func() {
		select {
		case c.keyedOrders.unknownIDs <- id:
		case <-c.lifetime.Done():
		}
	}()
	return reply, err
}
