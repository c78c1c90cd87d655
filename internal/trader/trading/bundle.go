package trading

import (
	"context"
	"fmt"
	"sync"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
)

// BundleResult is the outcome of one request of a bundle. An order that was opened also has the fields of OrderResult.
type BundleResult struct {
	Operation string  `json:"operation"`
	Result    string  `json:"result"`
	Batch     uint64  `json:"batch"`
	Order     *uint64 `json:"order,string,omitempty"`
	State     string  `json:"state,omitempty"`
	Filled    string  `json:"filled,omitempty"`
	Price     *string `json:"price,omitempty"`
	Fee       string  `json:"fee,omitempty"`
	Open      string  `json:"open,omitempty"`
}

// ExecuteBundle sends requests in one envelope, so that they are applied in order in one batch. Each succeeds or fails
// by itself, and has the same index in the envelope, so that a resolution lists them all.
func (s *Service) ExecuteBundle(ctx context.Context, requests []Request) ([]BundleResult, error) {
	rows, operations := make([]BundleResult, len(requests)), make([]client.Operation, len(requests))
	buildOperation, isOpened := s.newBundleBuilder(ctx, requests), make(map[uint64]bool, len(requests))
	for i, request := range requests {
		operation, err := buildOperation(request)
		if id := operation.Order.ClientOrderID; err == nil && opensOrder(operation.Kind) {
			if isOpened[id] {
				err = fmt.Errorf("an earlier operation also opens order %d, expected one placement or replacement per ID", id)
			}
			isOpened[id] = true
		}
		if err != nil {
			return nil, fmt.Errorf("operations[%d]: %w", i, err)
		}
		operations[i] = operation
	}
	result, err := s.ExecuteOperations(ctx, operations...)
	if result == nil {
		return nil, err
	}
	fills := make(map[uint64]client.Fill, len(result.Fills))
	for _, fill := range result.Fills {
		fills[fill.ClientOrderID] = fill
	}
	for i := range operations {
		rows[i], err = s.describeBundled(ctx, &operations[i], result.Codes[i], fills, result)
		if err != nil {
			return nil, err
		}
	}
	return rows, nil
}

// newFailingReplacement stands for the replacement of an order that is not open, whose market is therefore unknown. It
// fails with unknown_order, or with replace_mismatch if another request has opened the ID meanwhile.
func newFailingReplacement(id uint64) client.Operation {
	operation := client.NewReplaceOrder(id, client.Order{ClientOrderID: id})
	operation.TargetQuantity = protocol.MaxOrderLots + 1
	return operation
}

func opensOrder(kind client.OperationKind) bool {
	return kind == protocol.OperationPlaceOrder || kind == protocol.OperationReplaceOrder
}

func (s *Service) newBundleBuilder(ctx context.Context, requests []Request) func(Request) (client.Operation, error) {
	var targetIDs []uint64
	for _, request := range requests {
		if replacement, isReplacement := request.(*ReplaceRequest); isReplacement {
			targetIDs = append(targetIDs, replacement.ID)
		}
	}
	getTargets := sync.OnceValues(func() (Targets, error) { return s.findTargets(ctx, targetIDs) })
	return func(request Request) (client.Operation, error) {
		replacement, isReplacement := request.(*ReplaceRequest)
		if !isReplacement {
			return request.BuildOperation(ctx, s)
		}
		targets, err := getTargets()
		if err != nil {
			return client.Operation{}, err
		}
		target, isOpen := targets.Terms[replacement.ID]
		if !isOpen {
			return newFailingReplacement(replacement.ID), nil
		}
		return replacement.buildReplacement(ctx, s, target)
	}
}

func (s *Service) describeBundled(
	ctx context.Context, operation *client.Operation, code client.ResultCode, fills map[uint64]client.Fill, result *client.Result,
) (BundleResult, error) {
	row := BundleResult{Operation: operation.Kind.String(), Result: code.String(), Batch: result.Batch}
	if operation.Kind == protocol.OperationCancelOrder {
		row.Order = &operation.TargetOrderID
	} else if opensOrder(operation.Kind) {
		row.Order = &operation.Order.ClientOrderID
	}
	if !opensOrder(operation.Kind) || code != client.ResultOK {
		return row, nil
	}
	order, err := s.describeFilledOrder(ctx, operation.Order, fills[*row.Order], result)
	row.State, row.Filled, row.Price, row.Fee, row.Open = order.State, order.Filled, order.Price, order.Fee, order.Open
	return row, err
}
