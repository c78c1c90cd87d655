package cli_test

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"
)

// checkGuideAuction runs the auction of docs/trading.md.
func checkGuideAuction(s *shell) {
	const orders = `{"orders": [
		{"account": 1, "side": "buy", "price": 10100, "quantity": 10, "batch": 2}, {"account": 2, "side": "buy", "price": 10000, "quantity": 20, "batch": 2},
		{"account": 3, "side": "buy", "price": 10000, "quantity": 10, "batch": %d},
		{"account": 4, "side": "sell", "price": 9900, "quantity": 15, "batch": 2}, {"account": 5, "side": "sell", "price": 10000, "quantity": 10, "batch": 2}]}`
	const result = `{"price":10000,"volume":25,"fills":[{"order":0,"quantity":10},{"order":1,"quantity":%d},{"order":2,"quantity":%d},` +
		`{"order":3,"quantity":15},{"order":4,"quantity":10}]}`
	for batch, expected := range map[int]string{2: fmt.Sprintf(result, 10, 5), 1: fmt.Sprintf(result, 5, 10)} {
		require.NoError(s.t, os.WriteFile(filepath.Join(s.Directory, "auction.json"), fmt.Appendf(nil, orders, batch), 0o600))
		require.JSONEq(s.t, expected, s.RequireSuccess("clear auction.json"))
	}
}

// checkGuideBand runs the fee and the price band of docs/trading.md.
func checkGuideBand(administrator, buyer, seller *shell) {
	administrator.expectOutput("market create GUIDE --base AAA --quote USD --lot-size 1 --tick-value 0.01 --fee-ppm 1000", `ok`)
	seller.expectOutput("order sell GUIDE 10 100", `open`)
	buyer.expectOutput("order buy GUIDE 10 100", `filled \d+ 10 100.00 1.00 0$`)
	buyer.expectOutput("statement", `posting,USD,-1001.00,`)
	seller.expectOutput("statement", `posting,USD,999.00,`)
	buyer.expectOutput("market show GUIDE", `open .* 100000 100.00 5s -$`)

	seller.expectOutput("order sell GUIDE 10 100 --id 71", `open`)
	buyer.expectFailure("order buy GUIDE 10 1000", "price_outside_band")
	seller.expectOutput("order replace 71 10 120", `open`)
	buyer.expectOutput("order buy GUIDE 10 125 --id 71", `71 open \d+ 0 `)
	buyer.waitForOutput("order status 71", "filled")
	buyer.expectOutput("fills --limit 1", `GUIDE buy 10 120.00 `)
}
