package trading

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"kiwara.example/kiwara/client"
)

// ErrOmittedOpening is the Cause of an IncompleteResultError whose opening the gateway has withheld, as it does outside a key's scope.
var ErrOmittedOpening = errors.New("the gateway omitted its opening")

// IncompleteResultError reports a request that took effect in Batch, but whose reply needs a read that failed.
// It hides the type of Cause, which would say that nothing took effect.
type IncompleteResultError struct {
	OrderID, Batch uint64
	Cause          error
}

func (e *IncompleteResultError) Error() string {
	return fmt.Sprintf("order %d opened in batch %d, but its details could not be read: %v", e.OrderID, e.Batch, e.Cause)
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

// DescribeOrder describes the order with id, which is the only one that result opened. Its error is an *IncompleteResultError.
func (s *Service) DescribeOrder(ctx context.Context, id uint64, result *client.Result) (OrderResult, error) {
	var fill client.Fill
	if len(result.Fills) > 0 {
		fill = result.Fills[0]
	}
	return s.describeFilledOrder(ctx, id, fill, result)
}

// describeFilledOrder takes the zero fill for an order that did not trade.
func (s *Service) describeFilledOrder(ctx context.Context, id uint64, fill client.Fill, result *client.Result) (OrderResult, error) {
	order := result.Orders[id]
	if order.Quantity == 0 {
		return OrderResult{}, &IncompleteResultError{id, result.Batch, ErrOmittedOpening}
	}
	instrument, err := s.getListing(ctx, order.Instrument)
	if err != nil {
		return OrderResult{}, &IncompleteResultError{id, result.Batch, err}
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

// Resolve waits until the envelope that handle names has an outcome or has expired. A keyed handle needs s.DialGateway.
func (s *Service) Resolve(ctx context.Context, handle client.Handle) (Resolution, error) {
	envelope, keyed, err := splitHandle(handle)
	if err != nil {
		return Resolution{}, err
	}
	resolution, err := s.resolveEnvelope(ctx, envelope)
	if err == nil && keyed != nil {
		resolution, err = s.resolveKey(ctx, keyed, resolution)
	}
	if failure, isFailure := errors.AsType[*client.EnvelopeError](err); isFailure {
		failure.Handle = handle
	}
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("the status is still unknown: %w", err)
	}
	return resolution, err
}

func (s *Service) resolveEnvelope(ctx context.Context, handle client.Handle) (Resolution, error) {
	resolution, err := s.Client.Resolve(ctx, handle)
	if err != nil {
		return Resolution{}, err
	}
	result := resolution.Status.String()
	if resolution.Status == client.StatusApplied {
		result = strings.Trim(fmt.Sprintf("%v", resolution.Codes), "[]")
	}
	return Resolution{string(resolution.State), result, resolution.Batch, describeCreation(resolution.Creations)}, nil
}
