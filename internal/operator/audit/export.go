package audit

import (
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"io"
	"strconv"
	"strings"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/platform/batchrange"
	"kiwara.example/kiwara/internal/platform/csvtext"
	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// Table is what an export lists.
type Table string

// The tables.
const (
	// Trades has one row per fill.
	Trades Table = "trades"
	// Transfers has one row per transfer, issuance and redemption, and from rules 2 on per paid penalty and fee refund.
	Transfers Table = "transfers"
	// Orders has one row per opening, rejection, closure and fill.
	Orders Table = "orders"
	// AdminActions has one row per entry of the role holders' log.
	AdminActions Table = "admin"
)

var tableColumns = map[Table][]string{
	Trades:    {"time", "batch", "fill_id", "trader", "account", "instrument", "side", "quantity", "price", "fee"},
	Transfers: {"time", "batch", "type", "trader", "from_account", "to_account", "asset", "amount", "id", "reference"},
	Orders: {
		"time", "batch", "trader", "event", "order", "account", "instrument", "side", "price", "quantity", "remaining", "fee", "time_in_force", "expiry", "operation", "reason",
	},
	AdminActions: {"time", "batch", "sender", "role", "result", "operation", "proposal", "approvals"},
}

// Export writes table as CSV, from the certified results of batches, in batch order.
func (a *Archive) Export(ctx context.Context, table Table, batches Range, output io.Writer) error {
	exporter, err := a.newExporter(table, batches.FirstBatch)
	if err == nil {
		err = exporter.writeTable(ctx, batches, output)
	}
	return a.explainExportError(ctx, err)
}

type exporter struct {
	table   Table
	results *resultCursor
	rules1  rules1Movements
	// orders is nil for another table than Orders.
	orders *orderFormatter
}

func (a *Archive) newExporter(table Table, firstBatch uint64) (*exporter, error) {
	results, err := a.openResults(firstBatch)
	if err != nil {
		return nil, err
	}
	e := &exporter{table: table, results: results}
	if table == Orders {
		e.orders = newOrderFormatter(a.Network.Parameters.ShardCount)
		if results.snapshotBatch > 0 {
			results.scanStart(e.orders)
		}
	}
	return e, nil
}

// writeTable takes batches that the cursor has not passed.
func (e *exporter) writeTable(ctx context.Context, batches Range, output io.Writer) error {
	if _, err := io.WriteString(output, strings.Join(tableColumns[e.table], ",")+"\n"); err != nil {
		return err
	}
	return e.results.visitBatches(ctx, batches.LastBatch, func(entry *ledgerrpc.Entry) error {
		isSelected := batches.Contains(entry.Batch())
		if !isSelected && e.orders == nil {
			return nil
		}
		texts, err := e.formatBatch(entry, batches)
		for index := 0; isSelected && err == nil && index < len(texts); index++ {
			_, err = output.Write(texts[index])
		}
		if isSelected {
			e.results.archive.reportBatch()
		}
		return err
	})
}

func (e *exporter) formatBatch(entry *ledgerrpc.Entry, batches Range) (texts [][]byte, err error) {
	if e.orders != nil {
		return e.orders.formatBatch(entry, e.results.catalog)
	}
	if replayed := (span{batches, e.results.snapshotBatch}); e.rules1.batches != replayed {
		e.rules1 = rules1Movements{archive: e.results.archive, batches: replayed}
	}
	catalog := e.results.catalog
	if isRules1 := entry.Slices[0].Data[0] != protocol.ProvableSliceVersion; isRules1 && e.table == Transfers {
		if entry, err = e.rules1.deriveMovements(entry, catalog); err != nil {
			return nil, err
		}
	}
	formatter := rowFormatter{e.table, catalog, entry.Batch(), batchrange.FormatTime(entry.Certificate.Header.TimeMS), e.results.archive.Genesis.FeeAccount}
	texts, failures := make([][]byte, len(entry.Slices)), make([]error, len(entry.Slices))
	parallel.Run(len(texts), len(texts), func(i int) { texts[i], failures[i] = formatter.formatSlice(entry.Slices[i].Data) })
	return texts, errors.Join(failures...)
}

// rowFormatter formats the records of one batch.
type rowFormatter struct {
	table      Table
	catalog    *client.Catalog
	batch      uint64
	time       string
	feeAccount protocol.AccountID
}

func (f *rowFormatter) formatSlice(slice []byte) ([]byte, error) {
	var text bytes.Buffer
	var rows [][]string
	err := protocol.VisitRecords(slice, func(section *protocol.Section, record *protocol.Record) {
		switch trader := protocol.TraderID(section.ID); {
		case f.table == Trades && record.Kind == protocol.RecordFill:
			rows = append(rows, f.formatFill(trader, &record.Fill))
		case f.table == Transfers && record.Kind == protocol.RecordMovement && record.Movement.Amount < 0:
			rows = append(rows, f.formatDebit(trader, &record.Movement))
		case f.table == Transfers && record.Kind == protocol.RecordFeeRefund:
			rows = append(rows, f.formatRefund(trader, &record.Refund))
		case f.table == AdminActions && record.Kind == protocol.RecordAdminAction:
			rows = append(rows, f.formatAction(&record.Action))
		}
	})
	err = errors.Join(err, csv.NewWriter(&text).WriteAll(rows))
	return text.Bytes(), err
}

func formatNumber[T ~uint32 | ~uint64](value T) string { return strconv.FormatUint(uint64(value), 10) }

func (f *rowFormatter) formatFill(trader protocol.TraderID, fill *protocol.Fill) []string {
	instrument := f.catalog.Instruments[fill.Instrument]
	return []string{
		f.time, formatNumber(f.batch), protocol.FormatFillID(f.batch, trader, fill.ClientOrderID), formatNumber(trader), formatNumber(fill.Account),
		instrument.Symbol, fill.Side.String(), instrument.FormatQuantity(fill.Quantity), instrument.FormatPrice(fill.Price),
		f.catalog.Assets[instrument.Quote].FormatAmount(fill.Fee),
	}
}

func (f *rowFormatter) formatRefund(trader protocol.TraderID, refund *protocol.FeeRefund) []string {
	asset := f.catalog.Assets[refund.Asset]
	return []string{
		f.time, formatNumber(f.batch), protocol.RecordFeeRefund.String(), formatNumber(trader), formatNumber(f.feeAccount), formatNumber(refund.Account),
		asset.Symbol, asset.FormatAmount(refund.Amount), protocol.FormatFillID(f.batch, trader, refund.ClientOrderID), "",
	}
}

func (f *rowFormatter) formatDebit(trader protocol.TraderID, debit *protocol.Movement) []string {
	asset, id := f.catalog.Assets[debit.Asset], ""
	if debit.ID != 0 {
		id = formatNumber(debit.ID)
	}
	return []string{
		f.time, formatNumber(f.batch), debit.Kind.String(), formatNumber(trader), formatNumber(debit.Account), formatNumber(debit.Counterparty),
		asset.Symbol, asset.FormatAmount(-debit.Amount), id, csvtext.EscapeFormula(debit.Reference),
	}
}

func (f *rowFormatter) formatAction(action *protocol.AdminAction) []string {
	var sender, id, approvalCount string
	if action.Sender != protocol.AmendmentSender {
		sender = formatNumber(action.Sender)
	}
	if action.ProposalID != (protocol.Hash{}) {
		id, approvalCount = action.ProposalID.String(), strconv.Itoa(action.ApprovalCount)
	}
	return []string{f.time, formatNumber(f.batch), sender, action.Role.String(), action.Result.String(), action.Operation.Describe(), id, approvalCount}
}
