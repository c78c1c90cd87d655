package trading

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/platform/batchrange"
	"kiwara.example/kiwara/internal/protocol"
)

// TransactionKinds has the records that change a balance. Each posting sums those of its batch.
var TransactionKinds = []client.RecordKind{client.RecordFill, client.RecordFeeRefund, client.RecordMovement}

var statementKinds = slices.Concat(TransactionKinds, []client.RecordKind{client.RecordPosting})

// noTimeout leaves only the deadline of the context.
const noTimeout time.Duration = math.MaxInt64

// visitHistory calls visit for each selected record, until it returns false or an error.
func (s *Service) visitHistory(ctx context.Context, query client.HistoryQuery, pageTimeout time.Duration, visit func(*client.Settlement, *client.Record) (bool, error)) error {
	if query.LastBatch < max(query.FirstBatch, 1) { // A LastBatch of 0 would select the latest batch.
		return nil
	}
	for next := &query; next != nil; {
		pageContext, cancel := context.WithTimeout(ctx, pageTimeout)
		page, err := s.Client.GetHistory(pageContext, *next)
		cancel()
		if err != nil {
			return err
		}
		for _, settlement := range page.Settlements {
			for _, records := range settlement.Traders {
				for record := range records.All() {
					if !slices.Contains(query.Kinds, record.Kind) {
						continue
					}
					if needsMore, err := visit(settlement, record); err != nil || !needsMore {
						return err
					}
				}
			}
		}
		next = page.Next
	}
	return nil
}

// ReadSettledBatch asks the gateway for its latest settled batch.
func (s *Service) ReadSettledBatch(ctx context.Context) (uint64, error) {
	_, err := s.Client.GetProgress(ctx)
	return s.Client.SettledBatch(), err
}

// Fill is one order's execution in one batch.
type Fill struct {
	Time     string           `json:"time"`
	Batch    uint64           `json:"batch"`
	Account  client.AccountID `json:"account"`
	Order    uint64           `json:"order,string"`
	Symbol   string           `json:"symbol"`
	Side     string           `json:"side"`
	Quantity string           `json:"quantity"`
	Price    string           `json:"price"`
	Fee      string           `json:"fee"`
	ID       string           `json:"id"`
}

func (s *Service) formatFill(ctx context.Context, settlement *client.Settlement, fill *client.Fill) (Fill, error) {
	instrument, err := s.getListing(ctx, fill.Instrument)
	if err != nil {
		return Fill{}, err
	}
	return Fill{
		Time: batchrange.FormatTime(settlement.TimeMS), Batch: settlement.Batch, Account: fill.Account, Order: fill.ClientOrderID,
		Symbol: instrument.Symbol, Side: fill.Side.String(), Quantity: instrument.FormatQuantity(fill.Quantity), Price: instrument.FormatPrice(fill.Price),
		Fee: instrument.quote.FormatAmount(fill.Fee), ID: fill.FormatID(settlement.Batch, s.Trader),
	}, nil
}

// VisitNetFills calls visit for each fill of the inclusive range, oldest first, until it fails. Each Fee is net of its refund.
func (s *Service) VisitNetFills(ctx context.Context, firstBatch, lastBatch uint64, visit func(Fill) error) error {
	if lastBatch < max(firstBatch, 1) {
		return nil
	}
	query := client.HistoryQuery{Trader: s.Trader, FirstBatch: firstBatch, LastBatch: lastBatch, Kinds: []client.RecordKind{client.RecordFill, client.RecordFeeRefund}}
	for settlement, err := range s.Client.ReadHistory(ctx, query) {
		if err != nil {
			return err
		}
		for _, fill := range listNetFills(settlement) {
			formatted, err := s.formatFill(ctx, settlement, &fill)
			if err == nil {
				err = visit(formatted)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// listNetFills subtracts each refund from the fee of the fill that it follows.
func listNetFills(settlement *client.Settlement) (fills []client.Fill) {
	for _, records := range settlement.Traders {
		for record := range records.All() {
			if record.Kind == client.RecordFill {
				fills = append(fills, record.Fill)
			} else if record.Kind == client.RecordFeeRefund && len(fills) > 0 {
				fills[len(fills)-1].Fee -= record.Refund.Amount
			}
		}
	}
	return fills
}

// checkAccount fails unless account is nil or belongs to the trader, because a filter would otherwise just select nothing.
func (s *Service) checkAccount(ctx context.Context, account *client.AccountID) error {
	if account == nil {
		return nil
	}
	if _, err := s.Client.GetBalances(ctx, s.Trader, *account); err != nil {
		return fmt.Errorf("account is %d: %w", *account, err)
	}
	return nil
}

// ListFills lists the latest limit fills, newest first. A nil account selects all.
func (s *Service) ListFills(ctx context.Context, limit int, account *client.AccountID) (list List[Fill], err error) {
	if err := cmp.Or(checkLimit(limit, math.MaxInt32), s.checkAccount(ctx, account)); err != nil {
		return list, err
	}
	list.Batch, err = s.ReadSettledBatch(ctx)
	if err != nil {
		return list, err
	}
	query := client.HistoryQuery{Trader: s.Trader, LastBatch: list.Batch, NewestFirst: true, Kinds: []client.RecordKind{client.RecordFill}, Account: account}
	err = s.visitHistory(ctx, query, noTimeout, func(settlement *client.Settlement, record *client.Record) (bool, error) {
		fill, err := s.formatFill(ctx, settlement, &record.Fill)
		list.Rows = append(list.Rows, fill)
		return len(list.Rows) < limit, err
	})
	return list, err
}

// StatementRow is a fill, a fee refund, a movement, a posting, or a balance without a Time. Reference is another trader's text.
type StatementRow struct {
	Time         string            `json:"time"`
	Batch        uint64            `json:"batch"`
	Account      client.AccountID  `json:"account"`
	Order        *uint64           `json:"order,string"`
	Symbol       *string           `json:"symbol"`
	Side         *string           `json:"side"`
	Quantity     *string           `json:"quantity"`
	Price        *string           `json:"price"`
	Fee          *string           `json:"fee"`
	Type         string            `json:"type"`
	Asset        *string           `json:"asset"`
	Change       *string           `json:"change"`
	Balance      *string           `json:"balance"`
	ID           *string           `json:"id"`
	Amount       *string           `json:"amount"`
	Counterparty *client.AccountID `json:"counterparty"`
	Reference    *string           `json:"reference"`
}

// FormatStatementRow takes a posting, or a record of one of TransactionKinds.
func (s *Service) FormatStatementRow(ctx context.Context, settlement *client.Settlement, record *client.Record) (StatementRow, error) {
	row := StatementRow{Time: batchrange.FormatTime(settlement.TimeMS), Batch: settlement.Batch, Type: record.Kind.String()}
	switch record.Kind {
	case client.RecordFill:
		fill, err := s.formatFill(ctx, settlement, &record.Fill)
		row.Account, row.Order, row.Symbol, row.Side = fill.Account, &fill.Order, &fill.Symbol, &fill.Side
		row.Quantity, row.Price, row.Fee, row.ID = &fill.Quantity, &fill.Price, &fill.Fee, &fill.ID
		return row, err
	case client.RecordFeeRefund:
		refund := record.Refund
		asset, err := s.getAsset(ctx, refund.Asset)
		if err != nil {
			return row, err
		}
		row.Account, row.Order, row.Asset, row.Amount = refund.Account, &refund.ClientOrderID, &asset.Symbol, new(asset.FormatAmount(refund.Amount))
		row.ID = new(protocol.FormatFillID(settlement.Batch, s.Trader, refund.ClientOrderID))
		return row, nil
	case client.RecordMovement:
		moved := record.Movement
		asset, err := s.getAsset(ctx, moved.Asset)
		if err != nil {
			return row, err
		}
		row.Account, row.Type, row.Asset, row.Amount = moved.Account, moved.Kind.String(), &asset.Symbol, new(asset.FormatAmount(moved.Amount))
		row.Counterparty, row.Reference = &moved.Counterparty, &moved.Reference
		if moved.ID != 0 {
			row.ID = new(strconv.FormatUint(moved.ID, 10))
		}
		return row, nil
	default:
		posting := &record.Posting
		asset, err := s.getAsset(ctx, posting.Asset)
		if err != nil {
			return row, err
		}
		row.Account, row.Asset = posting.Account, &asset.Symbol
		row.Change, row.Balance = new(asset.FormatAmount(posting.Delta)), new(asset.FormatAmount(posting.Balance))
		return row, nil
	}
}

// StatementRequest selects an inclusive range, and by default all accounts.
type StatementRequest struct {
	From    batchrange.Bound  `json:"from,omitzero"`
	To      batchrange.Bound  `json:"to,omitzero"`
	Account *client.AccountID `json:"account,omitempty"`
	// Balances adds the opening and closing balances, which takes a read of all later postings.
	Balances bool `json:"balances,omitempty"`
}

// Statement is the settled part of a StatementRequest.
type Statement struct {
	batchrange.Selection
	account     *client.AccountID
	hasBalances bool
}

// SelectStatement converts the range of request to batches.
func (s *Service) SelectStatement(ctx context.Context, request *StatementRequest) (Statement, error) {
	if request.From.IsAfter(request.To) {
		return Statement{}, newFieldError("from", "is %s, which is after the end of the range, %s", request.From, request.To)
	}
	if err := s.checkAccount(ctx, request.Account); err != nil {
		return Statement{}, err
	}
	selection, err := batchrange.SelectSettled(ctx, request.From, request.To, batchrange.Network{
		GetSettledBatch: func() (uint64, error) { return s.ReadSettledBatch(ctx) },
		FindBatch:       func(instant time.Time) (uint64, error) { return s.Client.FindBatch(ctx, instant) },
	})
	if err == nil && selection.FirstBatch > 0 {
		err = s.Client.CheckNotLost(selection.FirstBatch - 1)
	}
	return Statement{selection, request.Account, request.Balances}, err
}

// VisitStatement calls visit for each row, oldest first, until it fails. replyTimeout limits each wait for a gateway.
func (s *Service) VisitStatement(ctx context.Context, statement Statement, replyTimeout time.Duration, visit func(StatementRow) error) (err error) {
	var openingRows, closingRows []StatementRow
	if statement.hasBalances {
		openingRows, closingRows, err = s.listBalanceRows(ctx, statement, replyTimeout)
	}
	visitRows := func(rows []StatementRow) {
		for i := 0; i < len(rows) && err == nil; i++ {
			err = visit(rows[i])
		}
	}
	visitRows(openingRows)
	if err == nil {
		err = s.visitStatementRecords(ctx, statement, replyTimeout, visit)
	}
	visitRows(closingRows)
	return err
}

func (s *Service) visitStatementRecords(ctx context.Context, statement Statement, replyTimeout time.Duration, visit func(StatementRow) error) error {
	query := client.HistoryQuery{Trader: s.Trader, FirstBatch: statement.FirstBatch, LastBatch: statement.LastBatch, Kinds: statementKinds, Account: statement.account}
	return s.visitHistory(ctx, query, replyTimeout, func(settlement *client.Settlement, record *client.Record) (bool, error) {
		rowContext, cancel := context.WithTimeout(ctx, replyTimeout) // A row may load the catalog.
		defer cancel()
		row, err := s.FormatStatementRow(rowContext, settlement, record)
		if err != nil {
			return false, err
		}
		return true, visit(row)
	})
}
