package trading

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"kiwara.example/kiwara/client"
)

// RetryOverloaded repeats submit for up to 5 s while it is refused as overloaded, and returns its last error.
func RetryOverloaded(ctx context.Context, submit func() error) error {
	const retryTimeout, retryInterval = 5 * time.Second, 100 * time.Millisecond
	for deadline := time.Now().Add(retryTimeout); ; {
		err := submit()
		if !client.IsOverloaded(err) || time.Now().After(deadline) {
			return err
		}
		select {
		case <-time.After(retryInterval):
		case <-ctx.Done():
			return err
		}
	}
}

// ExecuteOperations is client.Client.Execute with RetryOverloaded and ExplainRejection.
func (s *Service) ExecuteOperations(ctx context.Context, operations ...client.Operation) (result *client.Result, err error) {
	err = RetryOverloaded(ctx, func() error {
		result, err = s.Client.Execute(ctx, s.Trader, operations...)
		return err
	})
	return result, ExplainRejection(err)
}

// OrderResult is an order after its first auction.
type OrderResult struct {
	Order  uint64  `json:"order,string"`
	State  string  `json:"state"`
	Batch  uint64  `json:"batch"`
	Filled string  `json:"filled"`
	Price  *string `json:"price"`
	Fee    string  `json:"fee"`
	Open   string  `json:"open"`
}

// DescribeOrder describes the only order that result opened.
func (s *Service) DescribeOrder(ctx context.Context, order client.Order, result *client.Result) (OrderResult, error) {
	var fill client.Fill
	if len(result.Fills) > 0 {
		fill = result.Fills[0]
	}
	return s.describeFilledOrder(ctx, order, fill, result)
}

// describeFilledOrder takes the zero fill for an order that did not trade.
func (s *Service) describeFilledOrder(ctx context.Context, order client.Order, fill client.Fill, result *client.Result) (OrderResult, error) {
	instrument, err := s.getListing(ctx, order.Instrument)
	if err != nil {
		return OrderResult{}, err
	}
	state, openLots := "open", order.Quantity-fill.Quantity
	if openLots == 0 {
		state = "filled"
	} else if closure, isClosed := result.Closures[order.ClientOrderID]; isClosed {
		state, openLots = closure.Reason.String(), 0
	}
	return OrderResult{
		Order: order.ClientOrderID, State: state, Batch: result.Batch, Filled: instrument.FormatQuantity(fill.Quantity),
		Price: formatUnlessZero(fill.Price, instrument.FormatPrice), Fee: instrument.quote.FormatAmount(fill.Fee), Open: instrument.FormatQuantity(openLots),
	}, nil
}

// CancelResult is the outcome of one cancel.
type CancelResult struct {
	Order  uint64 `json:"order,string"`
	Result string `json:"result"`
	Batch  uint64 `json:"batch"`
}

// DescribeCancels describes a result whose operations cancelled ids.
func DescribeCancels(ids []uint64, result *client.Result) []CancelResult {
	rows := make([]CancelResult, len(ids))
	for i, id := range ids {
		rows[i] = CancelResult{id, result.Codes[i].String(), result.Batch}
	}
	return rows
}

// Creation holds the IDs that a single operation assigned, if any.
type Creation struct {
	ID      *uint64           `json:"id,omitempty"`
	Account *client.AccountID `json:"account,omitempty"`
}

func describeCreation(creations []client.Creation) (described Creation) {
	if len(creations) != 1 {
		return described
	}
	described.ID = &creations[0].ID
	if creations[0].Account != 0 {
		described.Account = &creations[0].Account
	}
	return described
}

// OperationResult is the outcome of an operation that opens no order.
type OperationResult struct {
	Operation string `json:"operation"`
	Result    string `json:"result"`
	Batch     uint64 `json:"batch"`
	Creation
}

// DescribeOperation describes a result with one operation.
func DescribeOperation(kind client.OperationKind, result *client.Result) OperationResult {
	return OperationResult{kind.String(), result.Codes[0].String(), result.Batch, describeCreation(result.Creations)}
}

// Resolution is what became of a request whose status was unknown.
type Resolution struct {
	State  string `json:"state"`
	Result string `json:"result"`
	Batch  uint64 `json:"batch"`
	Creation
}

// Resolve waits until the envelope that handle names has an outcome or has expired.
func (s *Service) Resolve(ctx context.Context, handle client.Handle) (Resolution, error) {
	resolution, err := s.Client.Resolve(ctx, handle)
	if errors.Is(err, context.DeadlineExceeded) {
		return Resolution{}, fmt.Errorf("the status is still unknown: %w", err)
	} else if err != nil {
		return Resolution{}, err
	}
	result := resolution.Status.String()
	if resolution.Status == client.StatusApplied {
		result = strings.Trim(fmt.Sprintf("%v", resolution.Codes), "[]")
	}
	return Resolution{string(resolution.State), result, resolution.Batch, describeCreation(resolution.Creations)}, nil
}
