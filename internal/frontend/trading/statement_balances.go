package trading

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"kiwara.example/kiwara/client"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// The types of a statement's rows that have only a balance.
const (
	openingBalanceType = "opening_balance"
	closingBalanceType = "closing_balance"
)

type balanceKey struct {
	account client.AccountID
	asset   client.AssetID
}

// balanceSet has units.
type balanceSet map[balanceKey]int64

// readStatementBalances returns the balances before and after statement. The ledger has only current balances, so it
// reverts the postings from the statement's first batch on.
func (s *Service) readStatementBalances(ctx context.Context, statement Statement, replyTimeout time.Duration) (opening, closing balanceSet, err error) {
	readContext, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	var current *kiwarav1.Balances
	if statement.account == nil {
		current, err = s.getAllBalances(readContext)
	} else {
		current, err = s.Client.GetBalances(readContext, s.Trader, *statement.account)
	}
	if err != nil {
		return nil, nil, err
	}
	opening = balanceSet{}
	for _, balance := range current.Balances {
		opening[balanceKey{client.AccountID(balance.Account), client.AssetID(balance.Asset)}] = balance.Amount
	}
	closing = maps.Clone(opening)
	query := client.HistoryQuery{
		Trader: s.Trader, FirstBatch: min(statement.FirstBatch, statement.LastBatch+1), LastBatch: current.Batch, Kinds: []client.RecordKind{client.RecordPosting}, Account: statement.account,
	}
	err = s.visitHistory(ctx, query, replyTimeout, func(settlement *client.Settlement, record *client.Record) (bool, error) {
		key := balanceKey{record.Posting.Account, record.Posting.Asset}
		opening[key] -= record.Posting.Delta
		if settlement.Batch > statement.LastBatch {
			closing[key] -= record.Posting.Delta
		}
		return true, nil
	})
	return opening, closing, err
}

// listBalanceRows returns an opening and a closing row for each balance that is not zero at both ends, by account and asset.
func (s *Service) listBalanceRows(ctx context.Context, statement Statement, replyTimeout time.Duration) (openingRows, closingRows []StatementRow, err error) {
	opening, closing, err := s.readStatementBalances(ctx, statement, replyTimeout)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, replyTimeout) // A row may load the catalog.
	defer cancel()
	openingBatch := min(max(statement.FirstBatch, 1)-1, statement.LastBatch)
	for _, key := range slices.SortedFunc(maps.Keys(opening), func(left, right balanceKey) int {
		return cmp.Or(cmp.Compare(left.account, right.account), cmp.Compare(left.asset, right.asset))
	}) {
		if opening[key] == 0 && closing[key] == 0 {
			continue
		}
		asset, err := s.getAsset(ctx, key.asset)
		if err != nil {
			return nil, nil, err
		}
		newRow := func(rowType string, batch uint64, units int64) StatementRow {
			return StatementRow{Type: rowType, Batch: batch, Account: key.account, Asset: &asset.Symbol, Balance: new(asset.FormatAmount(units))}
		}
		openingRows = append(openingRows, newRow(openingBalanceType, openingBatch, opening[key]))
		closingRows = append(closingRows, newRow(closingBalanceType, statement.LastBatch, closing[key]))
	}
	return openingRows, closingRows, nil
}
