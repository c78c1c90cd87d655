package trading

import (
	"context"
	"fmt"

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

// BuildBundle returns one operation for each of requests.
func (s *Service) BuildBundle(ctx context.Context, requests []Request) ([]client.Operation, error) {
	operations, isOpened := make([]client.Operation, len(requests)), make(map[uint64]bool, len(requests))
	for i, request := range requests {
		operation, err := request.BuildOperation(ctx, s)
		if err != nil {
			return nil, fmt.Errorf("operations[%d]: %w", i, err)
		}
		// A client.Result describes one order for each ID.
		if operation.Kind.OpensOrder() {
			id := GetOrderID(&operation)
			if isOpened[id] {
				return nil, fmt.Errorf("operations[%d]: an earlier operation also opens order %d, expected one placement or replacement per ID", i, id)
			}
			isOpened[id] = true
		}
		operations[i] = operation
	}
	return operations, nil
}

// DescribeBundle describes the result of BuildBundle's operations. Its error is an *IncompleteResultError.
func (s *Service) DescribeBundle(ctx context.Context, operations []client.Operation, result *client.Result) ([]BundleResult, error) {
	fills := make(map[uint64]client.Fill, len(result.Fills))
	for _, fill := range result.Fills {
		fills[fill.ClientOrderID] = fill
	}
	rows := make([]BundleResult, len(operations))
	for i := range operations {
		kind, id, row := operations[i].Kind, GetOrderID(&operations[i]), &rows[i]
		if kind == protocol.OperationAmendOrder {
			kind = protocol.OperationReplaceOrder
		}
		*row = BundleResult{Operation: kind.String(), Result: result.Codes[i].String(), Batch: result.Batch}
		if kind.OpensOrder() || kind == protocol.OperationCancelOrder {
			row.Order = &id
		}
		if !kind.OpensOrder() || result.Codes[i] != client.ResultOK {
			continue
		}
		order, err := s.describeFilledOrder(ctx, id, fills[id], result)
		if err != nil {
			return nil, err
		}
		row.State, row.Filled, row.Price, row.Fee, row.Open = order.State, order.Filled, order.Price, order.Fee, order.Open
	}
	return rows, nil
}
