package rest

import (
	"cmp"
	"context"
	"fmt"
	"net/http"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/trading"
)

func executeOrder[Request trading.Request](ctx context.Context, c *call, request Request) (trading.OrderResult, error) {
	operation, result, err := c.executeRequest(ctx, request)
	if operation == nil {
		return trading.OrderResult{}, err
	}
	id := trading.GetOrderID(operation)
	if err != nil {
		return trading.OrderResult{}, fmt.Errorf("order %d: %w", id, err)
	}
	return c.service.DescribeOrder(ctx, id, result)
}

func placeOrder(ctx context.Context, c *call, request *trading.PlaceRequest) (trading.OrderResult, error) {
	hasKey, err := c.applyIdempotencyKey(&request.ID)
	if err == nil {
		err = c.readMarkets(ctx, request)
	}
	if err != nil {
		return trading.OrderResult{}, err
	}
	if hasKey {
		return c.placeUniqueOrder(ctx, request)
	}
	return executeOrder(ctx, c, request)
}

func cancelOrder(ctx context.Context, c *call, request *trading.CancelRequest) ([]trading.CancelResult, error) {
	_, result, err := c.executeRequest(ctx, request)
	if err != nil {
		return nil, err
	}
	return trading.DescribeCancels([]uint64{request.ID}, result), nil
}

func executeOperation[Request trading.Request](ctx context.Context, c *call, request Request) (trading.OperationResult, error) {
	operation, result, err := c.executeRequest(ctx, request)
	if err != nil {
		return trading.OperationResult{}, err
	}
	return trading.DescribeOperation(operation.Kind, result), nil
}

func transferAmount(ctx context.Context, c *call, request *trading.TransferRequest) (trading.OperationResult, error) {
	hasKey, err := c.applyIdempotencyKey(&request.ID)
	if err != nil {
		return trading.OperationResult{}, err
	}
	if hasKey {
		return c.transferOnce(ctx, request)
	}
	return executeOperation(ctx, c, request)
}

func setBlock(ctx context.Context, c *call, fields *accountFields) (trading.OperationResult, error) {
	operations, result, err := c.executeOperations(ctx, func(context.Context, *trading.Service) ([]client.Operation, error) {
		return trading.BuildBlock(fields.Account, c.request.Method == http.MethodPut), nil
	})
	if err != nil {
		return trading.OperationResult{}, err
	}
	return trading.DescribeOperation(operations[0].Kind, result), nil
}

// createAccounts counts each envelope after the first as a change that arrives when the previous one has settled.
func createAccounts(ctx context.Context, c *call, fields *creationFields) ([]trading.CreatedAccount, error) {
	isFirst := true
	return trading.CreateAccounts(ctx, int(*cmp.Or(fields.Count, new(uint32(1)))), func(ctx context.Context, operations []client.Operation) (*client.Result, error) {
		if !isFirst {
			c.ticket = c.tickets.takeTicket()
		}
		isFirst = false
		_, result, err := c.executeOperations(ctx, func(context.Context, *trading.Service) ([]client.Operation, error) { return operations, nil })
		return result, err
	})
}

func listAccountStatuses(ctx context.Context, s *trading.Service, _ *noFields) (trading.List[trading.AccountStatus], error) {
	return s.ListAccountStatuses(ctx)
}

// executeBundle sends one envelope, so that the operations apply in order in one batch. Each succeeds or fails by itself.
func executeBundle(ctx context.Context, c *call, request *bundleRequest) ([]trading.BundleResult, error) {
	if err := c.readMarkets(ctx, request.Operations...); err != nil {
		return nil, err
	}
	operations, result, err := c.executeOperations(ctx, func(ctx context.Context, service *trading.Service) ([]client.Operation, error) {
		return service.BuildBundle(ctx, request.Operations)
	})
	if result == nil {
		return nil, err
	}
	return c.service.DescribeBundle(ctx, operations, result)
}

func listBalances(ctx context.Context, s *trading.Service, fields *accountFilter) (trading.List[trading.Balance], error) {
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
