package audit

import (
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/platform/batchrange"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/shardstate"
)

// Holders has one row per account that holds an asset, or is on its allowlist. See ExportHolders.
const Holders Table = "holders"

// holderRow is one account of the register.
type holderRow struct {
	trader    protocol.TraderID
	amount    int64
	isAllowed bool
}

// register follows the holders of one asset. It is a shardstate.Visitor for the state from which it starts.
type register struct {
	ignoredRows
	// asset is nil until the catalog has the symbol.
	asset    *client.Asset
	rows     map[protocol.AccountID]holderRow
	isFrozen map[protocol.AccountID]bool
}

func (r *register) VisitAccount(account *shardstate.Account) {
	for _, holding := range account.Holdings {
		r.setAmount(account.Owner, account.ID, holding.Asset, holding.Amount)
	}
}

func (r *register) VisitTrader(id protocol.TraderID, trader *ledgerrpc.Trader) {
	if trader.Controls == nil {
		return
	}
	for _, status := range trader.Controls.Statuses {
		r.isFrozen[status.Account] = status.Frozen
	}
	for _, holder := range trader.Controls.Holders {
		r.setAllowed(id, holder.Account, holder.Asset, true)
	}
}

func (r *register) setAmount(trader protocol.TraderID, account protocol.AccountID, asset protocol.AssetID, amount int64) {
	if r.asset != nil && r.asset.ID == asset {
		r.rows[account] = holderRow{trader, amount, r.rows[account].isAllowed}
	}
}

func (r *register) setAllowed(trader protocol.TraderID, account protocol.AccountID, asset protocol.AssetID, isAllowed bool) {
	if r.asset != nil && r.asset.ID == asset {
		r.rows[account] = holderRow{trader, r.rows[account].amount, isAllowed}
	}
}

func (r *register) applyRecord(section *protocol.Section, record *protocol.Record) {
	switch trader := protocol.TraderID(section.ID); {
	case record.Kind == protocol.RecordPosting:
		r.setAmount(trader, record.Posting.Account, record.Posting.Asset, record.Posting.Balance)
	case record.Kind == protocol.RecordHolderChanged && record.Holder.OwnAccount:
		r.setAllowed(trader, record.Holder.Account, record.Holder.Asset, record.Holder.Allowed)
	case record.Kind == protocol.RecordAccountStatusChanged:
		r.isFrozen[record.AccountStatus.Account] = record.AccountStatus.Frozen
	}
}

// FindRestoredBatch returns batch, or if a disaster recovery has skipped it, the last earlier one with a result, which has the same balances.
func (a *Archive) FindRestoredBatch(batch uint64) uint64 {
	for recovery := a.Network.FindRecovery(batch); recovery != nil; recovery = a.Network.FindRecovery(batch) {
		batch = recovery.LastBatch
	}
	return batch
}

// ExportHolders writes as CSV the register of the asset symbol after FindRestoredBatch(batch): the preceding certified snapshot, and the
// certified postings since. It writes nothing unless the balances sum to the supply, which it returns as a decimal.
func (a *Archive) ExportHolders(ctx context.Context, symbol string, batch uint64, output io.Writer) (supply string, err error) {
	batch = a.FindRestoredBatch(batch)
	results, err := a.openResults(batch)
	if err != nil {
		return "", a.explainExportError(ctx, err)
	}
	holders := &register{rows: map[protocol.AccountID]holderRow{}, isFrozen: map[protocol.AccountID]bool{}}
	holders.asset, _ = results.catalog.FindAsset(symbol) // A later batch may register it.
	results.scanStart(holders)
	var timeMS int64
	err = results.visitBatches(ctx, batch, func(entry *ledgerrpc.Entry) error {
		holders.asset, _ = results.catalog.FindAsset(symbol)
		timeMS = entry.Certificate.Header.TimeMS
		for _, slice := range entry.Slices {
			if err := protocol.VisitRecords(slice.Data, holders.applyRecord); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return "", a.explainExportError(ctx, err)
	}
	results.catalog.Batch = batch // catalogBuilder leaves it at 0, and the error of FindAsset names it.
	if _, err := results.catalog.FindAsset(symbol); err != nil {
		return "", err
	}
	return holders.writeRows(batchrange.FormatTime(timeMS), batch, output)
}

func (r *register) writeRows(time string, batch uint64, output io.Writer) (supply string, err error) {
	rows := [][]string{{"time", "batch", "asset", "account", "trader", "balance", "allowed", "frozen"}}
	supplyUnits, sum := -r.rows[r.asset.IssuerAccount].amount, int64(0)
	for _, account := range slices.Sorted(maps.Keys(r.rows)) {
		row := r.rows[account]
		if account == r.asset.IssuerAccount || row.amount == 0 && !row.isAllowed {
			continue
		}
		sum += row.amount
		rows = append(rows, []string{
			time, formatNumber(batch), r.asset.Symbol, formatNumber(account), formatNumber(row.trader), r.asset.FormatAmount(row.amount),
			strconv.FormatBool(row.isAllowed || !r.asset.Restricted), strconv.FormatBool(r.isFrozen[account]),
		})
	}
	if sum != supplyUnits {
		return "", fmt.Errorf("the balances of %s in batch %d sum to %d units, expected the supply of %d", r.asset.Symbol, batch, sum, supplyUnits)
	}
	return r.asset.FormatAmount(supplyUnits), csv.NewWriter(output).WriteAll(rows)
}
