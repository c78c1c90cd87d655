package rest

import (
	"reflect"

	"kiwara.example/kiwara/internal/trader/cli"
)

// route maps an HTTP request to a command of package cli. Its lists are separated by spaces.
type route struct {
	method, path, summary string
	grammar               reflect.Type
	// command selects a subcommand of grammar. sideCommand takes it from the field "side".
	command string
	// arguments are the required fields. Those without "--" become positional arguments. flags are the other fields.
	arguments, flags string
	// columns are the fields of a reply's objects.
	columns string
	reply   replyKind
}

type replyKind uint8

const (
	replyObject replyKind = iota
	replyArray
	// replyLines has one object per line.
	replyLines
)

const (
	sideCommand      = "buy|sell"
	orderColumns     = "order state batch filled price fee open"
	operationColumns = "operation result batch"
	fillColumns      = "time batch account order symbol side quantity price fee id"
)

var (
	orderGrammar  = reflect.TypeFor[cli.OrderCommand]()
	marketGrammar = reflect.TypeFor[cli.MarketCommand]()
	assetGrammar  = reflect.TypeFor[cli.AssetCommand]()
)

var routes = []route{
	{"POST", "/v1/orders", "Place a limit order", orderGrammar, sideCommand, "symbol quantity price", "account id one_batch expires_in", orderColumns, replyObject},
	{"PUT", "/v1/orders/{id}", "Replace an open order", orderGrammar, "replace", "id quantity price", "", orderColumns, replyObject},
	{"DELETE", "/v1/orders/{id}", "Cancel an open order", orderGrammar, "cancel", "id", "", "order result batch", replyArray},
	{"POST", "/v1/cancel-all", "Cancel all open orders, or those of one account or market", orderGrammar, "cancel-all", "", "account symbol", operationColumns, replyObject},
	{"PUT", "/v1/dead-man-switch", "Cancel all open orders after a delay, such as 30s", orderGrammar, "dead-man-switch", "delay", "", operationColumns, replyObject},
	{"POST", "/v1/transfers", "Move an amount to any account", assetGrammar, "transfer", "symbol amount --to", "from id reference", operationColumns, replyObject},
	{"GET", "/v1/orders", "List the open orders", orderGrammar, "list", "", "", "order account symbol side price quantity open opened_batch expires", replyArray},
	{"GET", "/v1/orders/{id}", "Show what became of an order", orderGrammar, "status", "id", "", "order state since_batch reason symbol filled unfilled batch", replyObject},
	{"GET", "/v1/accounts", "List the accounts", reflect.TypeFor[cli.TraderCommand](), "accounts", "", "", "account", replyArray},
	{"GET", "/v1/balances", "List the non-zero balances", reflect.TypeFor[cli.BalancesCommand](), "", "", "account", "account asset balance reserved available batch", replyArray},
	{"GET", "/v1/fills", "List the latest fills", reflect.TypeFor[cli.FillsCommand](), "", "", "limit", fillColumns, replyArray},
	{"GET", "/v1/statement", "Export fills, movements and balance changes", reflect.TypeFor[cli.StatementCommand](), "", "", "from to account",
		fillColumns + " type asset change balance amount counterparty reference", replyLines},
	{"GET", "/v1/resolutions/{handle}", "Resolve a request whose outcome was unknown", reflect.TypeFor[cli.ResolveCommand](), "", "handle", "", "state result batch", replyObject},
	{"GET", "/v1/assets", "List the assets", assetGrammar, "list", "", "", "symbol decimals issuer_account", replyArray},
	{"GET", "/v1/markets", "List the markets", marketGrammar, "list", "", "", "symbol base quote lot_size tick_size fee_ppm halted delisted", replyArray},
	{"GET", "/v1/markets/{symbol}", "Show a market's state, fee, limits and price band", marketGrammar, "show", "symbol", "",
		"state fee_ppm fee_from_batch tick_size max_order_value band_ppm band_reference pause reopens", replyObject},
	{"GET", "/v1/markets/{symbol}/depth", "List a market's price levels", marketGrammar, "depth", "symbol", "full", "side price quantity", replyArray},
	{"GET", "/v1/markets/{symbol}/trades", "List a market's latest auctions", marketGrammar, "trades", "symbol", "limit last_batch", "time batch price volume", replyArray},
}
