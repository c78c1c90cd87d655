package cli

import (
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"math"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/trading"
	"kiwara.example/kiwara/internal/platform/batchrange"
	"kiwara.example/kiwara/internal/platform/csvtext"
	"kiwara.example/kiwara/internal/protocol"
)

// FillsCommand is `kiwara fills`.
type FillsCommand struct {
	Limit   int               `default:"20" help:"The number of fills to show."`
	Account *client.AccountID `placeholder:"ID" help:"Default: all of your accounts."`
	traderFlags
}

// Run prints the latest fills.
func (c *FillsCommand) Run(ctx context.Context) error {
	return c.runTraderSession(ctx, func(ctx context.Context, s *session) error {
		list, err := s.ListFills(ctx, c.Limit, c.Account)
		return printList(&c.outputFlags, list, err)
	})
}

// StatementCommand is `kiwara statement`.
type StatementCommand struct {
	From       batchrange.Bound  `xor:"first" placeholder:"BATCH|DATE|TIME" help:"Such as 1500, 2030-01-31 (UTC) or 2030-01-31T09:30:00+01:00. Default: the first batch."`
	To         batchrange.Bound  `xor:"last" placeholder:"BATCH|DATE|TIME" help:"A date includes that whole day, and a time the whole of its last digit. Default: the latest settled batch."`
	FirstBatch uint64            `xor:"first" placeholder:"N" help:"Like --from N."`
	LastBatch  uint64            `xor:"last" placeholder:"N" help:"Like --to N."`
	Account    *client.AccountID `placeholder:"ID" help:"Default: all of your accounts."`
	Balances   bool              `help:"Add the opening and closing balances. That reads every later balance change too."`
	traderFlags
}

// Run streams the fills, movements and balance changes as CSV, or as one JSON object per line.
func (c *StatementCommand) Run(ctx context.Context) error {
	if err := protocol.CheckRange("--first-batch", c.FirstBatch, 0, cmp.Or(c.LastBatch, math.MaxUint64)); err != nil {
		return err
	}
	c.From.Batch, c.To.Batch = cmp.Or(c.From.Batch, c.FirstBatch), cmp.Or(c.To.Batch, c.LastBatch)
	return c.runTraderSession(ctx, func(queryContext context.Context, s *session) error {
		statement, err := s.SelectStatement(queryContext, &trading.StatementRequest{From: c.From, To: c.To, Account: c.Account, Balances: c.Balances})
		if err != nil {
			return err
		}
		reportBatch(statement.LastBatch)
		if statement.IsPartial {
			reportProgress("--to is in the future, so the statement is incomplete; continue it with --from %d", statement.GetNextBatch())
		}
		if c.JSON {
			return s.VisitStatement(ctx, statement, c.Timeout, func(row trading.StatementRow) error { return printObject(&c.outputFlags, row) })
		}
		return c.writeCSV(ctx, s, statement)
	})
}

func (c *StatementCommand) writeCSV(ctx context.Context, s *session, statement trading.Statement) error {
	writer := csv.NewWriter(&c.outputFlags)
	if err := writer.Write(convertRows[trading.StatementRow](&c.outputFlags).columns); err != nil {
		return err
	}
	err := s.VisitStatement(ctx, statement, c.Timeout, func(row trading.StatementRow) error {
		if row.Reference != nil {
			row.Reference = new(csvtext.EscapeFormula(*row.Reference))
		}
		return writer.Write(formatCells(convertRows(&c.outputFlags, row).rows[0], ""))
	})
	writer.Flush()
	return errors.Join(err, writer.Error())
}
