package cli

import (
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/platform/batchrange"
	"kiwara.example/kiwara/internal/platform/csvtext"
	"kiwara.example/kiwara/internal/protocol"
)

// visitHistory calls visit for each selected record up to the latest settled batch, until it returns false.
func (s *session) visitHistory(ctx context.Context, query client.HistoryQuery, visit func(*client.Settlement, *client.Record) bool) error {
	if _, err := s.GetProgress(ctx); err != nil {
		return err
	}
	query.Trader, query.LastBatch = s.trader, min(cmp.Or(query.LastBatch, math.MaxUint64), s.SettledBatch())
	if s.reportBatch(query.LastBatch); query.LastBatch < max(query.FirstBatch, 1) {
		return nil
	}
	for settlement, err := range s.ReadHistory(ctx, query) {
		if err != nil {
			return err
		}
		for _, records := range settlement.Traders {
			for record := range records.All() {
				if err := s.requireRecordEntries(ctx, record); err != nil || slices.Contains(query.Kinds, record.Kind) && !visit(settlement, record) {
					return err
				}
			}
		}
	}
	return nil
}

var fillColumns = []string{"time", "batch", "account", "order", "symbol", "side", "quantity", "price", "fee"}

func (s *session) formatFill(settlement *client.Settlement, fill *client.Fill) []any {
	instrument := s.catalog.Instruments[fill.Instrument]
	return []any{
		batchrange.FormatTime(settlement.TimeMS), settlement.Batch, fill.Account, orderID(fill.ClientOrderID), instrument.Symbol, fill.Side,
		instrument.FormatQuantity(fill.Quantity), instrument.FormatPrice(fill.Price), s.catalog.Assets[instrument.Quote].FormatAmount(fill.Fee),
	}
}

// FillsCommand is `kiwara fills`.
type FillsCommand struct {
	Limit int `default:"20" help:"The number of fills to show."`
	traderFlags
}

// Run prints the latest fills.
func (c *FillsCommand) Run(ctx context.Context) error {
	if err := protocol.CheckRange("--limit", c.Limit, 1, math.MaxInt32); err != nil {
		return err
	}
	return c.runTraderSession(ctx, func(ctx context.Context, s *session) error {
		fills := newTable(slices.Concat(fillColumns, []string{"id"})...)
		query := client.HistoryQuery{NewestFirst: true, Kinds: []client.RecordKind{client.RecordFill}}
		if err := s.visitHistory(ctx, query, func(settlement *client.Settlement, record *client.Record) bool {
			fills.addRow(append(s.formatFill(settlement, &record.Fill), record.Fill.FormatID(settlement.Batch, s.trader))...)
			return len(fills.rows) < c.Limit
		}); err != nil {
			return err
		}
		return c.printTable(fills)
	})
}

// statementColumns extends fillColumns, so that a fill's row starts with formatFill. The last is another trader's text.
var statementColumns = slices.Concat(fillColumns, []string{"type", "asset", "change", "balance", "id", "amount", "counterparty", "reference"})

func (s *session) formatStatementRow(settlement *client.Settlement, record *client.Record) []any {
	row := make([]any, len(statementColumns))
	details := row[len(fillColumns):]
	switch record.Kind {
	case client.RecordFill:
		copy(row, s.formatFill(settlement, &record.Fill))
		copy(details, []any{record.Kind, nil, nil, nil, record.Fill.FormatID(settlement.Batch, s.trader)})
	case client.RecordMovement:
		moved, asset := &record.Movement, s.catalog.Assets[record.Movement.Asset]
		var id any
		if moved.ID != 0 {
			id = strconv.FormatUint(moved.ID, 10)
		}
		copy(row, []any{batchrange.FormatTime(settlement.TimeMS), settlement.Batch, moved.Account})
		copy(details, []any{moved.Kind, asset.Symbol, nil, nil, id, asset.FormatAmount(moved.Amount), moved.Counterparty, moved.Reference})
	default:
		posting, asset := &record.Posting, s.catalog.Assets[record.Posting.Asset]
		copy(row, []any{batchrange.FormatTime(settlement.TimeMS), settlement.Batch, posting.Account})
		copy(details, []any{record.Kind, asset.Symbol, asset.FormatAmount(posting.Delta), asset.FormatAmount(posting.Balance)})
	}
	return row
}

// StatementCommand is `kiwara statement`.
type StatementCommand struct {
	From       batchrange.Bound  `xor:"first" placeholder:"BATCH|DATE|TIME" help:"Such as 1500, 2030-01-31 (UTC) or 2030-01-31T09:30:00+01:00. Default: the first batch."`
	To         batchrange.Bound  `xor:"last" placeholder:"BATCH|DATE|TIME" help:"A date includes that whole day, and a time the whole of its last digit. Default: the latest settled batch."`
	FirstBatch uint64            `xor:"first" placeholder:"N" help:"Like --from N."`
	LastBatch  uint64            `xor:"last" placeholder:"N" help:"Like --to N."`
	Account    *client.AccountID `placeholder:"ID" help:"Default: all of your accounts."`
	traderFlags
}

func (c *StatementCommand) buildQuery(ctx context.Context, s *session) (query client.HistoryQuery, err error) {
	if c.Account != nil {
		if _, err := s.GetBalances(ctx, s.trader, *c.Account); err != nil {
			return query, fmt.Errorf("--account is %d: %w", *c.Account, err)
		}
	}
	c.From.Batch, c.To.Batch = cmp.Or(c.From.Batch, c.FirstBatch), cmp.Or(c.To.Batch, c.LastBatch)
	query = client.HistoryQuery{Kinds: []client.RecordKind{client.RecordFill, client.RecordMovement, client.RecordPosting}, Account: c.Account}
	selection, err := batchrange.SelectSettled(ctx, c.From, c.To, batchrange.Network{
		GetSettledBatch: func() (uint64, error) {
			_, err := s.GetProgress(ctx)
			return s.SettledBatch(), err
		},
		FindBatch: func(instant time.Time) (uint64, error) { return s.FindBatch(ctx, instant) },
	})
	if err == nil && selection.IsPartial {
		s.reportProgress("--to is in the future, so the statement is incomplete; continue it with --from %d", selection.LastBatch+1)
	}
	query.FirstBatch, query.LastBatch = selection.FirstBatch, selection.LastBatch
	if query.LastBatch == 0 { // The range is empty, but 0 would select the latest batch.
		query.FirstBatch = math.MaxUint64
	}
	return query, err
}

// Run streams the fills, movements and balance changes as CSV, or as one JSON object per line.
func (c *StatementCommand) Run(ctx context.Context) error {
	if err := protocol.CheckRange("--first-batch", c.FirstBatch, 0, cmp.Or(c.LastBatch, math.MaxUint64)); err != nil {
		return err
	}
	if c.From.IsAfter(c.To) {
		return errors.New("--from is after --to")
	}
	return c.runTraderSession(ctx, func(queryContext context.Context, s *session) error {
		query, err := c.buildQuery(queryContext, s)
		if err != nil {
			return err
		}
		writer := csv.NewWriter(os.Stdout)
		var writeErr error
		if !c.JSON {
			writeErr = writer.Write(statementColumns)
		}
		err = s.visitHistory(ctx, query, func(settlement *client.Settlement, record *client.Record) bool {
			if row := s.formatStatementRow(settlement, record); c.JSON {
				writeErr = c.printRow(statementColumns, row...)
			} else {
				cells := formatCells(row, "")
				cells[len(cells)-1] = csvtext.EscapeFormula(cells[len(cells)-1])
				writeErr = writer.Write(cells)
			}
			return writeErr == nil
		})
		writer.Flush()
		return errors.Join(err, writeErr, writer.Error())
	})
}
