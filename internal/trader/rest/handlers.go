package rest

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/trader/trading"
)

// maxBufferedBytes is the output after which a statement starts, so that an error can no longer change its status.
const maxBufferedBytes = 64 << 10

func executeOrder[Request trading.Request](ctx context.Context, c *call, request Request) (trading.OrderResult, error) {
	operation, err := request.BuildOperation(ctx, c.service)
	if err != nil {
		return trading.OrderResult{}, err
	}
	return c.sendOrder(ctx, operation)
}

func (s *server) sendOrder(ctx context.Context, operation client.Operation) (trading.OrderResult, error) {
	result, err := s.service.ExecuteOperations(ctx, operation)
	if err != nil {
		return trading.OrderResult{}, fmt.Errorf("order %d: %w", operation.Order.ClientOrderID, err)
	}
	return s.service.DescribeOrder(ctx, operation.Order, result)
}

func placeOrder(ctx context.Context, c *call, request *trading.PlaceRequest) (trading.OrderResult, error) {
	if id := c.getIdempotentID(); id != nil {
		return c.placeOrderOnce(ctx, request, *id)
	}
	return executeOrder(ctx, c, request)
}

func cancelOrder(ctx context.Context, c *call, request *trading.CancelRequest) ([]trading.CancelResult, error) {
	result, err := c.service.ExecuteOperations(ctx, client.NewCancelOrder(request.ID))
	if err != nil {
		return nil, err
	}
	return trading.DescribeCancels([]uint64{request.ID}, result), nil
}

func executeOperation[Request trading.Request](ctx context.Context, c *call, request Request) (trading.OperationResult, error) {
	operation, err := request.BuildOperation(ctx, c.service)
	if err != nil {
		return trading.OperationResult{}, err
	}
	result, err := c.service.ExecuteOperations(ctx, operation)
	if err != nil {
		return trading.OperationResult{}, err
	}
	return trading.DescribeOperation(operation.Kind, result), nil
}

func transferAmount(ctx context.Context, c *call, request *trading.TransferRequest) (trading.OperationResult, error) {
	if id := c.getIdempotentID(); id != nil {
		if request.ID != nil {
			return trading.OperationResult{}, errIDWithKey
		}
		request.ID = id
		return c.transferOnce(ctx, request)
	}
	return executeOperation(ctx, c, request)
}

func executeBundle(ctx context.Context, c *call, request *bundleRequest) ([]trading.BundleResult, error) {
	return c.service.ExecuteBundle(ctx, request.Operations)
}

func listBalances(ctx context.Context, s *trading.Service, fields *balanceFields) (trading.List[trading.Balance], error) {
	if fields.Account == nil {
		return s.ListBalances(ctx, nil)
	}
	return s.ListBalances(ctx, []client.AccountID{*fields.Account})
}

func showMarket(ctx context.Context, c *call, fields *marketFields) (trading.MarketSettings, error) {
	settings, err := c.service.GetMarketSettings(ctx, fields.Symbol)
	if err == nil {
		c.setBatchHeaders(settings.Batch, 0)
	}
	return settings, err
}

// writeStatement applies the timeout to the selection of the range, and then to each page.
func writeStatement(ctx context.Context, c *call, request *trading.StatementRequest) error {
	statement, err := c.service.SelectStatement(ctx, request)
	if err != nil {
		return err
	}
	c.setBatchHeaders(statement.LastBatch, statement.GetNextBatch())
	c.response.Header().Set("Content-Type", string(formatLines))
	var buffer bytes.Buffer
	encoder, hasStarted := json.NewEncoder(&buffer), false
	err = c.service.VisitStatement(c.request.Context(), statement, c.timeout, func(row trading.StatementRow) error {
		if err := encoder.Encode(row); err != nil || buffer.Len() <= maxBufferedBytes {
			return err
		}
		hasStarted = true
		_, err := buffer.WriteTo(c.response)
		return err
	})
	if err == nil {
		_, _ = buffer.WriteTo(c.response) // The caller may have left.
	} else if hasStarted {
		panic(http.ErrAbortHandler) // The reply must not look complete.
	}
	return err
}
