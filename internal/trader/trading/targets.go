package trading

import (
	"context"

	"kiwara.example/kiwara/client"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// maxTargetQueries is the number of replacements above which one read of all open orders finds their targets.
const maxTargetQueries = 8

// TargetTerms are the fields of an order that its replacement keeps.
type TargetTerms struct {
	Account     client.AccountID
	Instrument  client.InstrumentID
	Side        client.Side
	TimeInForce client.TimeInForce
	ExpiryMS    int64
}

// Targets are the orders that a request's replacements can find.
type Targets struct {
	// Batch is that of the read.
	Batch uint64
	// Terms lacks the IDs that are not open.
	Terms map[uint64]TargetTerms
}

// TargetGuard accounts for the earlier requests that have not settled.
type TargetGuard interface {
	// ResolveTargets returns the targets with ids as those requests leave them. read returns the settled ones.
	ResolveTargets(ctx context.Context, ids []uint64, read func() (Targets, error)) (Targets, error)
	// AbandonSubmission reports that the request submits nothing, so that no later one waits for it.
	AbandonSubmission()
}

type targetGuardKey struct{}

// WithTargetGuard returns a context with which replacements find their targets through guard.
func WithTargetGuard(ctx context.Context, guard TargetGuard) context.Context {
	return context.WithValue(ctx, targetGuardKey{}, guard)
}

func getTargetGuard(ctx context.Context) TargetGuard {
	guard, _ := ctx.Value(targetGuardKey{}).(TargetGuard)
	return guard
}

func (s *Service) findTargets(ctx context.Context, ids []uint64) (Targets, error) {
	if err := s.catchUp(ctx); err != nil {
		return Targets{}, err
	}
	if guard := getTargetGuard(ctx); guard != nil {
		return guard.ResolveTargets(ctx, ids, func() (Targets, error) { return s.readTargets(ctx, ids) })
	}
	return s.readTargets(ctx, ids)
}

// readTargets may also return orders with other IDs.
func (s *Service) readTargets(ctx context.Context, ids []uint64) (Targets, error) {
	targets := Targets{Terms: map[uint64]TargetTerms{}}
	if len(ids) > maxTargetQueries {
		open, err := s.Client.GetOpenOrders(ctx, s.Trader)
		targets.addOrders(open)
		return targets, err
	}
	for _, id := range ids {
		open, err := s.Client.GetOpenOrder(ctx, s.Trader, id)
		if err != nil {
			return Targets{}, err
		}
		targets.addOrders(open)
	}
	return targets, nil
}

func (t *Targets) addOrders(open *kiwarav1.OpenOrders) {
	t.Batch = open.GetBatch()
	for _, entry := range open.GetOrders() {
		order := entry.GetOrder()
		t.Terms[order.GetClientOrderId()] = TargetTerms{
			Account: client.AccountID(order.GetAccount()), Instrument: client.InstrumentID(order.GetInstrument()), Side: client.Side(order.GetSide()),
			TimeInForce: client.TimeInForce(order.GetTimeInForce()), ExpiryMS: order.GetExpiryMs(),
		}
	}
}
