package cli

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/trading"
	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/platform/batchrange"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// The locales that separate cells with semicolons write one thousand as 1.000.
func TestImportDoesNotReadAThousandsSeparatorAsADecimalPoint(t *testing.T) {
	path := filepath.Join(t.TempDir(), "markets.csv")
	require.NoError(t, os.WriteFile(path, []byte("symbol;base;quote;lot_size;tick_value\r\nBLOCK-USD;AAA;USD;1.000;10\r\n"), 0o600))
	lines, err := readMarketFile(path)
	// Either the line is refused as ambiguous, or its lot size is one thousand.
	knownissue.ExpectFailure(t, 3209, func(t testing.TB) {
		if err != nil {
			require.ErrorContains(t, err, "line 2")
		} else {
			require.Equal(t, "1000", lines[0].LotSize)
		}
	})
}

// singleCreditExchange has a history of one received transfer with reference.
type singleCreditExchange struct {
	trading.Exchange
	reference string
}

func (singleCreditExchange) GetCatalog(context.Context) (*client.Catalog, error) {
	return client.NewCatalog(&kiwarav1.Catalog{Assets: []*kiwarav1.Asset{{Symbol: "USD", Decimals: 2}}})
}

func (e singleCreditExchange) GetHistory(_ context.Context, query client.HistoryQuery) (*client.HistoryPage, error) {
	credit := protocol.Record{
		Kind: protocol.RecordMovement, Movement: protocol.Movement{Kind: protocol.MovementTransfer, Account: 4, Counterparty: 2, Amount: 1, Reference: e.reference},
	}
	settlement := &client.Settlement{Batch: query.FirstBatch, Traders: []client.TraderRecords{{Trader: query.Trader, Encoded: credit.Append(nil)}}}
	return &client.HistoryPage{Settlements: []*client.Settlement{settlement}}, nil
}

// captureStatementCSV replaces os.Stdout, so its test cannot be parallel.
func captureStatementCSV(t *testing.T, exchange trading.Exchange) string {
	output, err := os.Create(filepath.Join(t.TempDir(), "statement.csv"))
	require.NoError(t, err)
	defer output.Close()
	stdout := os.Stdout
	defer func() { os.Stdout = stdout }()
	os.Stdout = output

	var command StatementCommand
	command.Timeout = time.Hour
	statement := trading.Statement{Selection: batchrange.Selection{FirstBatch: 1, LastBatch: 1}}
	require.NoError(t, command.writeCSV(t.Context(), &session{Service: trading.NewService(exchange, 2)}, statement))
	text, err := os.ReadFile(output.Name())
	require.NoError(t, err)
	return string(text)
}

func TestReferenceWithASemicolonStartsNoFormula(t *testing.T) {
	statement := captureStatementCSV(t, singleCreditExchange{reference: "Invoice 17;=1+1"})
	require.Contains(t, statement, "Invoice 17")
	// By default, LibreOffice Calc splits a line at each comma, semicolon and tab outside quotes.
	cells := regexp.MustCompile(`"(?:[^"]|"")*"|[^,;\t\r\n]+`).FindAllString(statement, -1)
	// The reference is quoted or escaped, so no cell is a formula.
	knownissue.ExpectFailure(t, 3210, func(t testing.TB) {
		for _, cell := range cells {
			require.NotRegexp(t, `^"?=`, cell)
		}
	})
}
