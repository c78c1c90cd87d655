package trading

import (
	"context"
	"maps"
	"slices"
	"strings"

	"kiwara.example/kiwara/client"
)

// AccountStatus is an account that has a flag, or may hold a restricted asset.
type AccountStatus struct {
	Account uint64 `json:"account"`
	Blocked bool   `json:"blocked"`
	Frozen  bool   `json:"frozen"`
	// AllowedAssets has the symbols of the restricted assets that it may receive, separated by commas.
	AllowedAssets *string `json:"allowed_assets"`
	Batch         uint64  `json:"batch" table:"-"`
}

// ListAccountStatuses omits the accounts without a flag or an allowlist entry.
func (s *Service) ListAccountStatuses(ctx context.Context) (list List[AccountStatus], err error) {
	trader, err := s.Client.GetTrader(ctx, s.Trader)
	if err != nil {
		return list, err
	}
	statuses, symbols := map[uint64]AccountStatus{}, map[uint64][]string{}
	for _, holder := range trader.Holders {
		asset, err := s.getAsset(ctx, client.AssetID(holder.Asset))
		if err != nil {
			return list, err
		}
		statuses[holder.Account], symbols[holder.Account] = AccountStatus{}, append(symbols[holder.Account], asset.Symbol)
	}
	for _, status := range trader.AccountStatuses {
		statuses[status.Account] = AccountStatus{Blocked: status.Blocked, Frozen: status.Frozen}
	}
	list.Batch = trader.Batch
	for _, account := range slices.Sorted(maps.Keys(statuses)) {
		status := statuses[account]
		status.Account, status.Batch = account, list.Batch
		if allowed := symbols[account]; allowed != nil {
			status.AllowedAssets = new(strings.Join(allowed, ","))
		}
		list.Rows = append(list.Rows, status)
	}
	return list, nil
}

// BuildBlock returns the operations that block or unblock account.
func BuildBlock(account client.AccountID, isBlocked bool) []client.Operation {
	if isBlocked {
		return client.NewBlockAccount(account)
	}
	return []client.Operation{client.NewSetAccountStatus(account, client.AccountBlocked, false)}
}
