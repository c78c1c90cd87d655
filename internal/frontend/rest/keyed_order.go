package rest

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/trading"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// uniqueOrderRequest is a placement that the exchange deduplicates by its ID.
type uniqueOrderRequest struct {
	*trading.PlaceRequest
	// scope is nil unless the exchange checks it before the ID.
	scope *kiwarav1.KeyScope
	// BuildOperation sets terms and refusal.
	terms trading.KeyedTerms
	// refusal is set if the market now gives no order, or one outside scope. An earlier copy may have opened one nevertheless,
	// so the request is sent within scope and without a quantity: that can only repeat the earlier order or be rejected.
	refusal error
}

func (r *uniqueOrderRequest) BuildOperation(ctx context.Context, s *trading.Service) (client.Operation, error) {
	operation, err := r.PlaceRequest.BuildOperation(ctx, s)
	if _, isUnpriced := errors.AsType[trading.PricingError](err); err != nil && !isUnpriced {
		return operation, err
	}
	order := operation.Order
	r.refusal = err
	instrument, err := s.FindInstrument(ctx, r.Symbol)
	if err != nil {
		return operation, err
	}
	r.terms, err = r.BuildTerms(ctx, s, order)
	if probe := limitToScope(order, instrument, r.scope); probe != order {
		message := fmt.Sprintf("order %d: its account, market or notional is outside the scope of the bridge's key", order.ClientOrderID)
		order, r.refusal = probe, &errorReply{status: http.StatusUnprocessableEntity, Code: protocol.ResultNotAuthorized.String(), Message: message}
	}
	return client.NewPlaceUniqueOrder(order), err
}

// limitToScope returns order if scope, which may be nil, allows it, and otherwise one without a quantity that scope allows.
func limitToScope(order client.Order, instrument *client.Instrument, scope *kiwarav1.KeyScope) client.Order {
	definition := protocol.Instrument{LotUnits: instrument.LotUnits, TickUnits: instrument.TickUnits}
	hasNotional := definition.CheckOrderSize(order.Price, order.Quantity) == client.ResultOK
	if scope.GetMaxOrderValue() != 0 && hasNotional && order.Price*order.Quantity*instrument.TickUnits > scope.MaxOrderValue {
		order.Quantity = 0
	}
	if !trading.HasAccount(scope, order.Account) {
		order.Account, order.Quantity = client.AccountID(scope.FirstAccount), 0
	}
	if instruments := scope.GetInstruments(); len(instruments) > 0 && !slices.Contains(instruments, uint32(order.Instrument)) {
		order.Instrument, order.Quantity = client.InstrumentID(instruments[0]), 0
	}
	return order
}

// placeUniqueOrder answers a repetition with the result of the request that opened the order.
func (c *call) placeUniqueOrder(ctx context.Context, request *trading.PlaceRequest) (trading.OrderResult, error) {
	unique, id := &uniqueOrderRequest{PlaceRequest: request}, *request.ID
	if c.checksLimitsBeforeKeys() {
		unique.scope = c.key.GetScope()
	}
	operation, result, err := c.executeRequest(ctx, unique)
	switch {
	case operation == nil:
	case result != nil && result.Codes[0] == client.ResultAlreadyApplied:
		result, err = c.readFirstResult(ctx, &unique.terms, result.FirstBatches[id])
	case result != nil && unique.refusal != nil:
		err = unique.refusal
	case err != nil:
		err = c.addKeyToHandle(fmt.Errorf("order %d: %w", id, err), &unique.terms)
	}
	if err != nil {
		return trading.OrderResult{}, err
	}
	return c.service.DescribeOrder(ctx, id, result)
}

// readFirstResult returns the result of the request that opened the ID of terms in firstBatch, if that had equal terms.
func (c *call) readFirstResult(ctx context.Context, terms *trading.KeyedTerms, firstBatch uint64) (*client.Result, error) {
	scope := c.key.GetScope()
	if !trading.HasAccount(scope, terms.Account) {
		message := fmt.Sprintf("an order used this key in batch %d, and account %d is outside the scope of the bridge's key", firstBatch, terms.Account)
		return nil, permissionDenied.withMessage(message)
	}
	conflict := &errorReply{
		status: http.StatusUnprocessableEntity, Code: trading.KeyConflictCode, Message: fmt.Sprintf("a different order used this key in batch %d", firstBatch),
	}
	result, err := c.service.ReadFirstAuction(ctx, terms.ID, firstBatch)
	incomplete, isIncomplete := errors.AsType[*trading.IncompleteResultError](err)
	switch {
	case isIncomplete && errors.Is(incomplete.Cause, trading.ErrOmittedOpening) && firstBatch != 0 && !trading.HasAllAccounts(scope):
		return nil, conflict // The key would see an order of the request's account.
	case err != nil:
		return nil, err
	}
	isEqual, err := terms.MatchesOpening(ctx, c.cachedService, result.Orders[terms.ID])
	if err == nil && !isEqual {
		err = conflict
	}
	return result, err
}
