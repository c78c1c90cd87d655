package trading

import (
	"bytes"
	"context"
	"encoding/hex"
	"slices"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/platform/batchrange"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// Account is one of the trader's accounts.
type Account struct {
	Account client.AccountID `json:"account"`
	Batch   uint64           `json:"batch" table:"-"`
}

// ListAccounts lists the trader's accounts.
func (s *Service) ListAccounts(ctx context.Context) (list List[Account], err error) {
	trader, err := s.Client.GetTrader(ctx, s.Trader)
	list.Batch = trader.GetBatch()
	for _, accountRange := range trader.GetAccounts() {
		for offset := range accountRange.Count {
			list.Rows = append(list.Rows, Account{client.AccountID(accountRange.First + offset), list.Batch})
		}
	}
	return list, err
}

// Balance is a balance that is not zero.
type Balance struct {
	Account   uint64 `json:"account"`
	Asset     string `json:"asset"`
	Balance   string `json:"balance"`
	Batch     uint64 `json:"batch"`
	Reserved  string `json:"reserved"`
	Available string `json:"available"`
}

// ListBalances reads accounts at one batch, or all of the trader's accounts if there are none.
func (s *Service) ListBalances(ctx context.Context, accounts []client.AccountID) (list List[Balance], err error) {
	var reply *kiwarav1.Balances
	if len(accounts) == 0 {
		reply, err = s.getAllBalances(ctx)
	} else {
		reply, err = s.Client.GetBalances(ctx, s.Trader, accounts...)
	}
	if err != nil {
		return list, err
	}
	list.Batch = reply.Batch
	for _, balance := range reply.Balances {
		asset, err := s.getAsset(ctx, client.AssetID(balance.Asset))
		if err != nil {
			return list, err
		}
		list.Rows = append(list.Rows, Balance{
			Account: balance.Account, Asset: asset.Symbol, Balance: asset.FormatAmount(balance.Amount), Batch: reply.Batch,
			Reserved: asset.FormatAmount(balance.Reserved), Available: asset.FormatAmount(max(balance.Available, 0)),
		})
	}
	return list, nil
}

// getAllBalances repeats the read if the trader has gained an account during it. Accounts are never deleted.
func (s *Service) getAllBalances(ctx context.Context) (reply *kiwarav1.Balances, err error) {
	var accounts []client.AccountID
	for {
		all, err := s.ListAccounts(ctx)
		if err != nil || reply != nil && len(all.Rows) == len(accounts) {
			return reply, err
		}
		if len(all.Rows) == 0 { // A key's range can hold only future accounts.
			return &kiwarav1.Balances{Batch: all.Batch}, nil
		}
		accounts = accounts[:0]
		for _, row := range all.Rows {
			accounts = append(accounts, row.Account)
		}
		reply, err = s.Client.GetBalances(ctx, s.Trader, accounts...)
		if err != nil || reply.Batch == all.Batch {
			return reply, err
		}
	}
}

// TraderStatus is what the administrator and the operators have imposed on the trader.
type TraderStatus struct {
	Suspended bool `json:"suspended"`
	// ReplacementKey replaces all of the trader's keys at ReplacementTime, unless the trader objects.
	ReplacementKey  *string `json:"replacement_key"`
	ReplacementTime *string `json:"replacement_time"`
	Batch           uint64  `json:"batch" table:"-"`
}

func newTraderStatus(isSuspended bool, replacementKey []byte, replacementTimeMS int64, batch uint64) TraderStatus {
	status := TraderStatus{Suspended: isSuspended, Batch: batch}
	if replacementTimeMS != 0 {
		status.ReplacementKey, status.ReplacementTime = new(hex.EncodeToString(replacementKey)), new(batchrange.FormatTime(replacementTimeMS))
	}
	return status
}

// GetTraderStatus reads the trader's suspension and pending key replacement.
func (s *Service) GetTraderStatus(ctx context.Context) (TraderStatus, error) {
	trader, err := s.Client.GetTrader(ctx, s.Trader)
	status := trader.GetStatus()
	return newTraderStatus(status.GetSuspended(), status.GetReplacementKey(), status.GetReplacementTimeMs(), trader.GetBatch()), err
}

// IsReadOnly reports whether key is one of the read-only keys of trader.
func IsReadOnly(trader *kiwarav1.Trader, key client.PublicKey) bool {
	return slices.ContainsFunc(trader.Keys, func(other *kiwarav1.TraderKey) bool { return other.ReadOnly && bytes.Equal(other.Key, key[:]) })
}

// HasPartialScope reports whether key is one of the keys of trader that cannot trade all accounts and markets.
func HasPartialScope(trader *kiwarav1.Trader, key client.PublicKey) bool {
	return slices.ContainsFunc(trader.Keys, func(other *kiwarav1.TraderKey) bool {
		return bytes.Equal(other.Key, key[:]) && (!HasAllAccounts(other.Scope) || len(other.Scope.GetInstruments()) > 0)
	})
}

// HasAllAccounts reports whether scope, which is nil for a key without one, has every possible account.
func HasAllAccounts(scope *kiwarav1.KeyScope) bool {
	return scope == nil || scope.FirstAccount == 0 && client.AccountID(scope.LastAccount) == client.LastAccountID
}

// HasAccount reports whether scope, which is nil for a key without one, has account.
func HasAccount(scope *kiwarav1.KeyScope, account client.AccountID) bool {
	return scope == nil || scope.FirstAccount <= uint64(account) && uint64(account) <= scope.LastAccount
}

// FindKey returns the element of trader.Keys for key, or nil.
func FindKey(trader *kiwarav1.Trader, key client.PublicKey) *kiwarav1.TraderKey {
	for _, other := range trader.Keys {
		if bytes.Equal(other.Key, key[:]) {
			return other
		}
	}
	return nil
}
