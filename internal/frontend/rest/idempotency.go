package rest

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/trading"
)

const (
	idempotencyHeader = "Idempotency-Key"
	// keyedIDFlag separates the IDs that keys give from those that the SDKs generate.
	keyedIDFlag = 1 << 63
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

// computeKeyedID must be the same in every bridge and release.
func computeKeyedID(key string) uint64 {
	digest := sha256.Sum256([]byte(key))
	return binary.BigEndian.Uint64(digest[:]) | keyedIDFlag
}

// applyIdempotencyKey sets *id, which is a field of the request, if the request has a key.
func (c *call) applyIdempotencyKey(id **uint64) (hasKey bool, err error) {
	key := c.request.Header.Get(idempotencyHeader)
	if key == "" {
		return false, nil
	}
	if *id != nil {
		return true, errIDWithKey
	}
	*id = new(computeKeyedID(key))
	return true, nil
}

// uniqueOrderRequest is a placement that the exchange deduplicates by its ID.
type uniqueOrderRequest struct {
	*trading.PlaceRequest
	// pricingErr is set if the market now gives no order. An earlier copy may have opened one nevertheless, so the request
	// is sent without a quantity: that can only repeat the earlier order or be rejected.
	pricingErr error
}

func (r *uniqueOrderRequest) BuildOperation(ctx context.Context, s *trading.Service) (client.Operation, error) {
	operation, err := r.PlaceRequest.BuildOperation(ctx, s)
	if _, isUnpriced := errors.AsType[trading.PricingError](err); isUnpriced {
		r.pricingErr, err = err, nil
	}
	return client.NewPlaceUniqueOrder(operation.Order), err
}

// placeUniqueOrder answers a repetition with the result of the request that opened the order.
func (c *call) placeUniqueOrder(ctx context.Context, request *trading.PlaceRequest) (trading.OrderResult, error) {
	unique, id := &uniqueOrderRequest{PlaceRequest: request}, *request.ID
	operation, result, err := c.executeRequest(ctx, unique)
	switch {
	case operation == nil:
	case result != nil && result.Codes[0] == client.ResultAlreadyApplied:
		result, err = c.readFirstResult(ctx, request, operation.Order, result.FirstBatches[id])
	case result != nil && unique.pricingErr != nil:
		err = unique.pricingErr
	case err != nil:
		err = fmt.Errorf("order %d: %w", id, err)
	}
	if err != nil {
		return trading.OrderResult{}, err
	}
	return c.service.DescribeOrder(ctx, id, result)
}

// readFirstResult returns the result of the request that opened the ID of order in firstBatch, if that was equal to request.
func (c *call) readFirstResult(ctx context.Context, request *trading.PlaceRequest, order client.Order, firstBatch uint64) (*client.Result, error) {
	result, err := c.service.ReadFirstAuction(ctx, order.ClientOrderID, firstBatch)
	if err != nil {
		return nil, err
	}
	if !request.MatchesOpening(ctx, c.cachedService, order, result.Orders[order.ClientOrderID]) {
		message := fmt.Sprintf("a different order used this key in batch %d", firstBatch)
		return nil, &errorReply{status: http.StatusUnprocessableEntity, Code: "idempotency_key_conflict", Message: message}
	}
	return result, nil
}
