package trading

import (
	"context"
	"crypto/sha256"
	"fmt"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
)

const termsDigestBytes = 8

// KeyedTerms recognizes the record of any copy of a request that the exchange deduplicates by ID. Its size is fixed, because a handle holds it.
type KeyedTerms struct {
	IsTransfer, IsMarket, IsCallOnly bool
	ID                               uint64
	Account                          client.AccountID
	// Notional is in units, and 0 for a request with a quantity.
	Notional int64
	Digest   [termsDigestBytes]byte
}

func computeTermsDigest(values ...any) [termsDigestBytes]byte {
	digest := sha256.Sum256(fmt.Appendln(nil, values...))
	return [termsDigestBytes]byte(digest[:])
}

// NewTransferTerms takes a transfer with a movement ID.
func NewTransferTerms(transfer *client.Operation) KeyedTerms {
	digest := computeTransferDigest(transfer.Account, transfer.Destination, transfer.Asset, transfer.Amount, transfer.Reference)
	return KeyedTerms{IsTransfer: true, ID: transfer.MovementID, Account: transfer.Account, Digest: digest}
}

func computeTransferDigest(source, destination client.AccountID, asset client.AssetID, amount int64, reference string) [termsDigestBytes]byte {
	return computeTermsDigest(uint64(source), uint64(destination), uint64(asset), amount, reference)
}

// matchesDebit takes any record of the trader.
func (t *KeyedTerms) matchesDebit(record *client.Record) bool {
	debit := &record.Movement
	return record.Kind == client.RecordMovement && debit.Kind == protocol.MovementTransfer && debit.ID == t.ID && debit.Amount < 0 &&
		t.Digest == computeTransferDigest(debit.Account, debit.Counterparty, debit.Asset, -debit.Amount, debit.Reference)
}

// BuildTerms takes the order of BuildOperation, which may have come with a PricingError.
func (r *PlaceRequest) BuildTerms(ctx context.Context, s *Service, order client.Order) (KeyedTerms, error) {
	terms := KeyedTerms{IsMarket: r.Market, IsCallOnly: r.CallOnly, ID: order.ClientOrderID, Account: order.Account}
	instrument, err := s.getListing(ctx, order.Instrument)
	if err != nil {
		return terms, err
	}
	if r.Notional == "" {
		order.Quantity, err = instrument.ParseQuantity(r.Quantity)
	} else {
		terms.Notional, err = instrument.parseNotional(r.Notional)
	}
	if r.CallOnly {
		order.TimeInForce = client.GoodTillTime
	} else if r.Market {
		order.TimeInForce = client.OneBatch
	}
	terms.Digest = terms.computeOrderDigest(order)
	return terms, err
}

// computeOrderDigest omits what depends on a copy's arrival, and PostOnly, which no record has.
func (t *KeyedTerms) computeOrderDigest(order client.Order) [termsDigestBytes]byte {
	if t.IsMarket && order.TimeInForce != client.GoodTillCancelled {
		order.Price = 0
		if !t.IsCallOnly {
			order.TimeInForce = client.OneBatch
		}
	}
	if t.Notional != 0 {
		order.Quantity = 0
	}
	return computeTermsDigest(order.ClientOrderID, uint64(order.Account), uint64(order.Instrument), uint64(order.Side), uint64(order.TimeInForce), order.Price, order.Quantity)
}

// MatchesOpening reports whether a copy of the request can have opened first. It accepts a notional if some fee rate
// makes it buy the quantity of first at its limit.
func (t *KeyedTerms) MatchesOpening(ctx context.Context, s *Service, first client.Order) (bool, error) {
	if t.Digest != t.computeOrderDigest(first) || first.Price < 1 {
		return false, nil
	}
	if t.Notional == 0 {
		return true, nil
	}
	instrument, err := s.getListing(ctx, first.Instrument)
	if err != nil {
		return false, err
	}
	countLots := func(feeRatePPM uint32) int64 {
		return client.CountAffordableLots(t.Notional, first.Price, instrument.TickUnits, feeRatePPM)
	}
	return first.Quantity >= countLots(protocol.MaxFeeRatePPM) && first.Quantity <= countLots(0), nil
}
