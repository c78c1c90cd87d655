package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/trading"
	"kiwara.example/kiwara/internal/platform/batchrange"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

type listKeysCommand struct{ traderFlags }

func (c *listKeysCommand) Run(ctx context.Context) error {
	return c.runTraderSession(ctx, func(ctx context.Context, s *session) error {
		trader, err := s.Client.GetTrader(ctx, s.Trader)
		if err != nil {
			return err
		}
		keys := newTable("public_key", "trade_only", "read_only")
		var catalog *client.Catalog
		if slices.ContainsFunc(trader.Keys, func(key *kiwarav1.TraderKey) bool { return key.Scope != nil }) {
			keys.columns = append(keys.columns, "accounts", "symbols", "max_order_value", "expires")
			catalog, err = s.LoadCatalog(ctx)
		}
		if err != nil {
			return err
		}
		for _, key := range trader.Keys {
			keys.addRow(append([]any{fmt.Sprintf("%x", key.Key), key.TradeOnly, key.ReadOnly}, describeScope(catalog, key.Scope)...)[:len(keys.columns)]...)
		}
		return c.printState(keys, trader.Batch)
	})
}

// describeScope returns the accounts, symbols, maximum order value and expiry of scope, with nil for each that is unrestricted.
func describeScope(catalog *client.Catalog, scope *kiwarav1.KeyScope) []any {
	var accounts, symbols, maxValue, expires any
	if scope != nil && (scope.FirstAccount != 0 || client.AccountID(scope.LastAccount) != client.LastAccountID) {
		accounts = fmt.Sprintf("%d-%d", scope.FirstAccount, scope.LastAccount)
	}
	var names []string
	var instruments []*client.Instrument
	for _, id := range scope.GetInstruments() {
		if int(id) < len(catalog.Instruments) {
			names, instruments = append(names, catalog.Instruments[id].Symbol), append(instruments, catalog.Instruments[id])
		} else {
			names = append(names, fmt.Sprint("#", id))
		}
		symbols = strings.Join(names, ",")
	}
	if units := scope.GetMaxOrderValue(); units != 0 {
		maxValue = fmt.Sprint(units, " units")
		if quote, err := findCommonQuote(catalog, instruments); err == nil {
			maxValue = quote.FormatAmount(units)
		}
	}
	if scope.GetExpiryMs() != 0 {
		expires = batchrange.FormatTime(scope.ExpiryMs)
	}
	return []any{accounts, symbols, maxValue, expires}
}

// findCommonQuote returns the quote asset of instruments, or of every market if there are none.
func findCommonQuote(catalog *client.Catalog, instruments []*client.Instrument) (*client.Asset, error) {
	if len(instruments) == 0 {
		instruments = catalog.Instruments
	}
	if len(instruments) == 0 || slices.ContainsFunc(instruments, func(other *client.Instrument) bool { return other.Quote != instruments[0].Quote }) {
		return nil, errors.New("the key's markets must have one quote asset, so name them with --symbol")
	}
	return catalog.Assets[instruments[0].Quote], nil
}

type addKeyCommand struct {
	ReadOnly      bool           `xor:"restriction" help:"Allow the key to read balances, orders and history, and nothing else."`
	TradeOnly     bool           `xor:"restriction" help:"Allow the key to place and cancel orders, but not to move assets or change keys."`
	Accounts      string         `placeholder:"FIRST-LAST" help:"Let it trade and read only this range of accounts, or one account. It may include accounts that you create later."`
	Symbol        []string       `placeholder:"SYMBOL" help:"Let it trade only in these markets, at most 8."`
	MaxOrderValue string         `placeholder:"AMOUNT" help:"The largest notional of its orders, in the quote asset."`
	ExpiresIn     *time.Duration `placeholder:"DURATION" help:"Revoke it after this long, such as 30d."`
	publicKeyFlags
}

func (c *addKeyCommand) Run(ctx context.Context) error {
	operation := client.NewAddKey(c.PublicKey, c.TradeOnly)
	if c.ReadOnly {
		operation = client.NewAddReadOnlyKey(c.PublicKey)
	}
	switch restrictsOrders := len(c.Symbol) > 0 || c.MaxOrderValue != ""; {
	case !restrictsOrders && c.Accounts == "" && c.ExpiresIn == nil:
		return c.runFixedOperation(ctx, operation)
	case restrictsOrders && !c.TradeOnly:
		return errors.New("--symbol and --max-order-value need --trade-only")
	case !c.TradeOnly && !c.ReadOnly:
		return errors.New("--accounts and --expires-in need --trade-only or --read-only")
	}
	return c.runOperation(ctx, func(ctx context.Context, s *trading.Service) (client.Operation, error) {
		catalog, err := s.LoadCatalog(ctx)
		if err != nil {
			return operation, err
		}
		scope, err := c.buildScope(catalog)
		if err == nil && c.Accounts != "" {
			err = c.reportScopeWithoutAccounts(ctx, s, scope)
		}
		return operation.WithScope(scope), err
	})
}

// reportScopeWithoutAccounts prints a notice if scope has none of the trader's accounts. Such a scope is valid, for later accounts.
func (c *addKeyCommand) reportScopeWithoutAccounts(ctx context.Context, s *trading.Service, scope client.KeyScope) error {
	trader, err := s.Client.GetTrader(ctx, s.Trader)
	if err != nil {
		return err
	}
	overlapsScope := func(accounts *kiwarav1.AccountRange) bool {
		return client.AccountID(accounts.First) <= scope.LastAccount && client.AccountID(accounts.First+accounts.Count) > scope.FirstAccount
	}
	if !slices.ContainsFunc(trader.Accounts, overlapsScope) {
		reportProgress("--accounts is %s, where trader %d has no account as of batch %d: the key can use only accounts that you later get in that range; 'kiwara trader accounts' lists yours",
			c.Accounts, s.Trader, trader.Batch)
	}
	return nil
}

func (c *addKeyCommand) buildScope(catalog *client.Catalog) (scope client.KeyScope, err error) {
	scope.FirstAccount, scope.LastAccount, err = parseAccountRange(c.Accounts)
	if err != nil {
		return scope, err
	}
	var instruments []*client.Instrument
	for _, symbol := range c.Symbol {
		instrument, err := catalog.FindInstrument(symbol)
		if err != nil {
			return scope, fmt.Errorf("--symbol: %w", err)
		}
		instruments, scope.Instruments = append(instruments, instrument), append(scope.Instruments, instrument.ID)
	}
	scope.Instruments = slices.Compact(slices.Sorted(slices.Values(scope.Instruments)))
	if c.MaxOrderValue != "" {
		quote, err := findCommonQuote(catalog, instruments)
		if err == nil {
			scope.MaxOrderValue, err = quote.ParseAmount(c.MaxOrderValue)
		}
		if err != nil {
			return scope, fmt.Errorf("--max-order-value: %w", err)
		}
	}
	if c.ExpiresIn != nil && *c.ExpiresIn <= 0 {
		return scope, fmt.Errorf("--expires-in is %s, expected a positive duration", c.ExpiresIn)
	} else if c.ExpiresIn != nil {
		scope.ExpiryMS = time.Now().Add(*c.ExpiresIn).UnixMilli()
	}
	return scope, (*protocol.KeyScope)(&scope).Validate()
}

// parseAccountRange returns all accounts for "".
func parseAccountRange(text string) (first, last client.AccountID, err error) {
	if text == "" {
		return 0, client.LastAccountID, nil
	}
	firstText, lastText, isRange := strings.Cut(text, "-")
	if !isRange {
		lastText = firstText
	}
	firstID, firstErr := strconv.ParseUint(firstText, 10, 64)
	lastID, lastErr := strconv.ParseUint(lastText, 10, 64)
	if firstErr != nil || lastErr != nil || firstID > lastID || client.AccountID(lastID) > client.LastAccountID {
		return 0, 0, fmt.Errorf("--accounts is %.64q, expected an account or a range such as 100-199", text)
	}
	return client.AccountID(firstID), client.AccountID(lastID), nil
}
