package rest

import (
	"context"
	"net/http"
	"reflect"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/trading"
)

const defaultListLimit = 20

// route maps an HTTP request to a function of package trading. Its types also generate the OpenAPI description.
type route struct {
	// name is the operationId of the OpenAPI description, which generated clients use as a method name.
	name, method, path, summary string
	requestType                 reflect.Type
	// rowTypes are the types of the reply's objects.
	rowTypes     []reflect.Type
	format       replyFormat
	maxBodyBytes int64
	idempotency  idempotency
	// serve takes a pointer to a requestType. It writes nothing if it fails.
	serve func(ctx context.Context, c *call, request any) error
}

// call is one request in progress.
type call struct {
	*server
	response http.ResponseWriter
	request  *http.Request
	timeout  time.Duration
	// ticket is nil for a read.
	ticket *ticket
	// arrivalTime is when the body of a change had been read. hasQueried is set if a query has followed before its submission.
	arrivalTime time.Time
	hasQueried  bool
}

type (
	noFields     struct{}
	orderFields  = trading.CancelRequest
	handleFields struct {
		Handle client.Handle `json:"handle"`
	}
	accountFields struct {
		Account client.AccountID `json:"account"`
	}
	accountFilter struct {
		Account *client.AccountID `json:"account,omitempty"`
	}
	limitFields struct {
		Limit *uint32 `json:"limit,omitempty"`
	}
	fillsFields struct {
		limitFields
		accountFilter
	}
	creationFields struct {
		Count *uint32 `json:"count,omitempty"`
	}
	marketFields struct {
		Symbol string `json:"symbol"`
	}
	depthFields struct {
		marketFields
		Full bool `json:"full,omitempty"`
	}
	tradesFields struct {
		marketFields
		limitFields
		LastBatch uint64 `json:"last_batch,omitempty"`
	}
)

func (f *limitFields) getLimit() int {
	if f.Limit == nil {
		return defaultListLimit
	}
	return int(*f.Limit)
}

var routes = []*route{
	newObjectRoute("placeOrder", "POST", "/v1/orders", "Place a limit order or a market order", placeOrder).withIdempotency(idempotentByKey),
	newObjectRoute("replaceOrder", "PUT", "/v1/orders/{id}", "Replace an open order", executeOrder[*trading.ReplaceRequest]).withIdempotency(notIdempotent),
	newObjectRoute("cancelOrder", "DELETE", "/v1/orders/{id}", "Cancel an open order", cancelOrder),
	newObjectRoute("cancelAllOrders", "POST", "/v1/cancel-all", "Cancel all open orders, or those of one account or market", executeOperation[*trading.CancelAllRequest]),
	newObjectRoute("setDeadManSwitch", "PUT", "/v1/dead-man-switch", "Cancel all open orders after a delay, such as 30s", executeOperation[*trading.DeadManSwitchRequest]),
	newObjectRoute("transferAmount", "POST", "/v1/transfers", "Move an amount to any account", transferAmount).withIdempotency(idempotentByKey),
	newObjectRoute("executeOperations", "POST", "/v1/operations", "Apply several operations in order in one batch", executeBundle).withIdempotency(notIdempotent).withBodyLimit(maxBundleBodyBytes),
	newObjectRoute("createAccounts", "POST", "/v1/accounts", "Create one account, or up to 8,192", createAccounts).withIdempotency(notIdempotent),
	newObjectRoute("blockAccount", "PUT", "/v1/accounts/{account}/block", "Cancel an account's orders, and refuse its new ones", setBlock),
	newObjectRoute("unblockAccount", "DELETE", "/v1/accounts/{account}/block", "End the block of an account", setBlock),
	newObjectRoute("cancelKeyReplacement", "DELETE", "/v1/key-replacement", "Object to the pending replacement of the trader's keys", executeOperation[*trading.CancelKeyReplacementRequest]),

	newListRoute("listOrders", "/v1/orders", "List the open orders", func(ctx context.Context, s *trading.Service, f *accountFilter) (trading.List[trading.OpenOrder], error) {
		return s.ListOrders(ctx, f.Account)
	}),
	newObjectRoute("getOrderStatus", "GET", "/v1/orders/{id}", "Show what became of an order", func(ctx context.Context, c *call, f *orderFields) (trading.OrderStatus, error) {
		return c.service.GetOrderStatus(ctx, f.ID)
	}),
	newObjectRoute("getTraderStatus", "GET", "/v1/status", "Show a suspension or a pending key replacement", func(ctx context.Context, c *call, _ *noFields) (trading.TraderStatus, error) {
		return c.service.GetTraderStatus(ctx)
	}),
	newListRoute("listAccounts", "/v1/accounts", "List the accounts", func(ctx context.Context, s *trading.Service, _ *noFields) (trading.List[trading.Account], error) {
		return s.ListAccounts(ctx)
	}),
	newListRoute("listAccountStatuses", "/v1/account-statuses", "List the accounts that are blocked, frozen or on an allowlist", listAccountStatuses),
	newListRoute("listBalances", "/v1/balances", "List the non-zero balances", listBalances),
	newListRoute("listFills", "/v1/fills", "List the latest fills", func(ctx context.Context, s *trading.Service, f *fillsFields) (trading.List[trading.Fill], error) {
		return s.ListFills(ctx, f.getLimit(), f.Account)
	}),
	newRoute("getStatement", "GET", "/v1/statement", "Export fills, movements and balance changes", formatLines, writeStatement, trading.StatementRow{}),
	newObjectRoute("resolveHandle", "GET", "/v1/resolutions/{handle}", "Resolve a request whose outcome was unknown", func(ctx context.Context, c *call, f *handleFields) (trading.Resolution, error) {
		return c.service.Resolve(ctx, f.Handle)
	}),
	newRoute("streamTraderEvents", "GET", "/v1/events", "Stream the trader's events, as one array per batch", formatEvents, streamTraderEvents, trading.EventTypes...),

	newListRoute("listAssets", "/v1/assets", "List the assets", func(ctx context.Context, s *trading.Service, _ *noFields) (trading.List[trading.Asset], error) {
		return s.ListAssets(ctx)
	}),
	newListRoute("listMarkets", "/v1/markets", "List the markets", func(ctx context.Context, s *trading.Service, _ *noFields) (trading.List[trading.Market], error) {
		return s.ListMarkets(ctx)
	}),
	newObjectRoute("getMarket", "GET", "/v1/markets/{symbol}", "Show a market's state, fee, limits and price band", showMarket),
	newListRoute("listDepth", "/v1/markets/{symbol}/depth", "List a market's price levels", func(ctx context.Context, s *trading.Service, f *depthFields) (trading.List[trading.DepthLevel], error) {
		return s.ListDepth(ctx, f.Symbol, f.Full)
	}),
	newListRoute("listTrades", "/v1/markets/{symbol}/trades", "List a market's latest auctions", func(ctx context.Context, s *trading.Service, f *tradesFields) (trading.List[trading.Trade], error) {
		return s.ListTrades(ctx, f.Symbol, f.getLimit(), f.LastBatch)
	}),
	newRoute("streamMarketEvents", "GET", "/v1/markets/{symbol}/events", "Stream a market's auctions, best levels, halts and pauses", formatEvents, streamMarketEvents, trading.BookUpdate{}, trading.MarketStatus{}),
	newRoute("streamBookEvents", "GET", "/v1/markets/{symbol}/book/events", "Stream a snapshot of a market's whole book, then its changes", formatEvents, streamBookEvents, trading.BookChange{}),
}

// newRoute takes one value of each type of the reply's objects.
func newRoute[Request any](name, method, path, summary string, format replyFormat, serve func(context.Context, *call, *Request) error, rows ...any) *route {
	r := &route{
		name: name, method: method, path: path, summary: summary, requestType: reflect.TypeFor[Request](), format: format, maxBodyBytes: maxBodyBytes,
		serve: func(ctx context.Context, c *call, request any) error { return serve(ctx, c, request.(*Request)) },
	}
	for _, row := range rows {
		r.rowTypes = append(r.rowTypes, reflect.TypeOf(row))
	}
	return r
}

func newObjectRoute[Request, Reply any](name, method, path, summary string, handle func(context.Context, *call, *Request) (Reply, error)) *route {
	return newRoute(name, method, path, summary, formatJSON, func(ctx context.Context, c *call, request *Request) error {
		reply, err := handle(ctx, c, request)
		if err == nil {
			writeJSON(c.response, http.StatusOK, reply)
		}
		return err
	}, *new(Reply))
}

func newListRoute[Request, Row any](name, path, summary string, read func(context.Context, *trading.Service, *Request) (trading.List[Row], error)) *route {
	return newObjectRoute(name, "GET", path, summary, func(ctx context.Context, c *call, request *Request) ([]Row, error) {
		list, err := read(ctx, c.service, request)
		if err != nil {
			return nil, err
		}
		c.setBatchHeaders(list.Batch, list.NextBatch)
		if list.Rows == nil {
			return []Row{}, nil
		}
		return list.Rows, nil
	})
}

func (r *route) withIdempotency(kind idempotency) *route {
	r.idempotency = kind
	return r
}

func (r *route) withBodyLimit(maxBytes int64) *route {
	r.maxBodyBytes = maxBytes
	return r
}
