package trading

import (
	"context"
	"errors"
	"fmt"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
)

// Request describes one operation.
type Request interface {
	// BuildOperation may read the catalog, a market and the trader's accounts, but no order.
	BuildOperation(ctx context.Context, s *Service) (client.Operation, error)
}

// parseOptionalID returns 0 if id is nil.
func parseOptionalID(id *uint64) (uint64, error) {
	if id == nil {
		return 0, nil
	} else if *id == 0 {
		return 0, newFieldError("id", "is 0, expected a positive integer")
	}
	return *id, nil
}

// ReplaceRequest sets a new open quantity and price. The order keeps its ID and its expiry.
type ReplaceRequest struct {
	ID       uint64 `json:"id,string"`
	Quantity string `json:"quantity"`
	Price    string `json:"price"`
	// ExpectedOpen fails the replacement with replace_mismatch if the order has another open quantity.
	ExpectedOpen string `json:"expected_open,omitempty"`
	// PostOnly applies to this replacement only.
	PostOnly bool `json:"post_only,omitempty"`
}

// BuildOperation implements Request. The exchange checks the values against the order's market.
func (r *ReplaceRequest) BuildOperation(context.Context, *Service) (client.Operation, error) {
	quantity, err := client.ParseDecimal(r.Quantity)
	if err != nil {
		return client.Operation{}, fmt.Errorf("quantity %w", err)
	}
	price, err := client.ParseDecimal(r.Price)
	if err != nil {
		return client.Operation{}, fmt.Errorf("price %w", err)
	}
	revision := client.OrderRevision{Quantity: quantity, Price: price, PostOnly: r.PostOnly}
	if r.ExpectedOpen != "" {
		revision.OpenQuantity, err = client.ParseDecimal(r.ExpectedOpen)
	}
	if err != nil {
		return client.Operation{}, newFieldError("expected_open", "is invalid: %v", err)
	}
	return client.NewAmendOrder(r.ID, revision), nil
}

// GetOrderID returns the client order ID that operation places, replaces or cancels.
func GetOrderID(operation *client.Operation) uint64 {
	if operation.Kind == protocol.OperationAmendOrder || operation.Kind == protocol.OperationCancelOrder {
		return operation.TargetOrderID
	}
	return operation.Order.ClientOrderID
}

// CancelRequest cancels one order.
type CancelRequest struct {
	ID uint64 `json:"id,string"`
}

// BuildOperation implements Request.
func (r *CancelRequest) BuildOperation(context.Context, *Service) (client.Operation, error) {
	return client.NewCancelOrder(r.ID), nil
}

// CancelAllRequest cancels all orders, or those of one account or market.
type CancelAllRequest struct {
	Account *client.AccountID `json:"account,omitempty"`
	Symbol  string            `json:"symbol,omitempty"`
}

// BuildOperation implements Request.
func (r *CancelAllRequest) BuildOperation(ctx context.Context, s *Service) (client.Operation, error) {
	filter := client.OrderFilter{Account: r.Account}
	if r.Symbol != "" {
		instrument, err := s.FindInstrument(ctx, r.Symbol)
		if err != nil {
			return client.Operation{}, err
		}
		filter.Instrument = &instrument.ID
	}
	return client.NewCancelAll(filter), nil
}

// DeadManSwitchRequest cancels all orders after Delay. A Delay of 0 disarms the switch.
type DeadManSwitchRequest struct {
	Delay time.Duration `json:"delay"`
}

// BuildOperation implements Request.
func (r *DeadManSwitchRequest) BuildOperation(context.Context, *Service) (client.Operation, error) {
	return client.NewSetDeadManSwitch(r.Delay), protocol.CheckRange("delay", r.Delay, 0, protocol.MaxDeadManTimeoutMS*time.Millisecond)
}

// Movement holds the fields that a transfer, an issuance and a redemption share.
type Movement struct {
	Symbol    string  `json:"symbol"`
	Amount    string  `json:"amount"`
	ID        *uint64 `json:"id,string,omitempty"`
	Reference string  `json:"reference,omitempty"`
}

// CompleteOperation returns operation with the asset, the amount, the ID and the reference of m.
func (m Movement) CompleteOperation(ctx context.Context, s *Service, operation client.Operation) (client.Operation, error) {
	id, err := parseOptionalID(m.ID)
	if err := errors.Join(err, protocol.ValidateReference(m.Reference)); err != nil {
		return operation, err
	}
	operation.MovementID, operation.Reference = id, m.Reference
	operation.Asset, operation.Amount, err = s.ParseAmount(ctx, m.Symbol, m.Amount)
	return operation, err
}

// TransferRequest moves an amount from one of the trader's accounts to any account.
type TransferRequest struct {
	Movement
	To   client.AccountID  `json:"to"`
	From *client.AccountID `json:"from,omitempty"`
}

// BuildOperation implements Request.
func (r *TransferRequest) BuildOperation(ctx context.Context, s *Service) (client.Operation, error) {
	source, err := s.ResolveAccount(ctx, r.From)
	if err != nil {
		return client.Operation{}, err
	}
	return r.CompleteOperation(ctx, s, client.Operation{Kind: protocol.OperationTransfer, Account: source, Destination: r.To})
}

// CancelKeyReplacementRequest objects to the operators' pending replacement of the trader's keys.
type CancelKeyReplacementRequest struct{}

// BuildOperation implements Request.
func (*CancelKeyReplacementRequest) BuildOperation(context.Context, *Service) (client.Operation, error) {
	return client.NewCancelKeyReplacement(), nil
}
