// Command marketmaker quotes both sides of one market around its last clearing price, using only the public Go SDK.
//
//	go run ./examples/marketmaker -network network.json -key trader.key -trader 1 -symbol ACME-USD -price 100 -quantity 10
//
// It keeps the market's book from the stream, and requotes when that calls for other prices or its position has changed. The quotes are
// post-only, so they never take a resting order, and there are none outside continuous trading.
//
// Each requote is one envelope that cancels the old quotes, places new ones and renews the dead-man switch, so the
// market never sees both sets or neither. If the process dies, the switch cancels all of the trader's orders.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"log"
	"os"
	"os/signal"
	"strconv"
	"syscall"
	"time"

	"kiwara.example/kiwara/client"
)

const (
	deadManTimeout  = 5 * time.Second
	requestTimeout  = 30 * time.Second
	renewalInterval = time.Second
)

type options struct {
	networkPath, keyPath, symbol, initialPrice, quantity string
	trader, halfSpreadTicks                              int64
}

func main() {
	o := options{halfSpreadTicks: 2}
	flag.StringVar(&o.networkPath, "network", "network.json", "the network `file`")
	flag.StringVar(&o.keyPath, "key", "trader.key", "the private key `file`")
	flag.Func("trader", "the trader `ID`", newDecimalParser(&o.trader))
	flag.StringVar(&o.symbol, "symbol", "ACME-USD", "the market")
	flag.StringVar(&o.initialPrice, "price", "100", "the price to quote around until the market has traded")
	flag.StringVar(&o.quantity, "quantity", "10", "the quantity of each quote")
	flag.Func("half-spread", "the distance of each quote from the price, in `ticks` (default 2)", newDecimalParser(&o.halfSpreadTicks))
	flag.Parse()

	// The handler stays in place during the shutdown, because a terminal that closes can send SIGHUP twice.
	ctx, _ := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	if err := makeMarket(ctx, o); err != nil {
		log.Fatal(err)
	}
}

// newDecimalParser replaces flag.Int64Var, which reads 010 as 8.
func newDecimalParser(target *int64) func(string) error {
	return func(text string) error {
		value, err := strconv.ParseUint(text, 10, 32)
		*target = int64(value)
		return err
	}
}

// makeMarket quotes until ctx ends, and then withdraws the quotes.
func makeMarket(ctx context.Context, o options) error {
	network, networkErr := client.ReadNetwork(o.networkPath)
	key, keyErr := client.ReadKey(o.keyPath)
	if err := errors.Join(networkErr, keyErr); err != nil {
		return err
	}
	sdk, err := client.Dial(ctx, client.Config{Network: network, Traders: []client.Trader{{ID: client.TraderID(o.trader), Key: key}}})
	if err != nil {
		return err
	}
	defer sdk.Close()
	maker, err := newMarketMaker(ctx, sdk, o)
	if err != nil {
		return err
	}
	books := make(chan *client.Book, 1)
	streamContext, stop := context.WithCancelCause(ctx)
	go func() { stop(keepLatestBook(streamContext, sdk, maker.instrument.ID, books)) }()
	maker.followBooks(streamContext, books)
	_, err = maker.replaceQuotes(client.NewSetDeadManSwitch(0))
	if ctx.Err() == nil {
		return errors.Join(context.Cause(streamContext), err)
	}
	return err
}

// keepLatestBook replaces the book in books, so a slow requote never acts on an old one.
func keepLatestBook(ctx context.Context, sdk *client.Client, instrument client.InstrumentID, books chan *client.Book) error {
	for event, err := range sdk.WatchBooks(ctx, instrument) {
		if err != nil {
			return err
		}
		select {
		case <-books:
		default:
		}
		books <- event.Books[0]
	}
	return nil
}

// quoteState is what a pair of quotes depends on. Without quotes, bid and ask are 0.
type quoteState struct{ bid, ask, positionLots int64 }

type marketMaker struct {
	sdk        *client.Client
	trader     client.TraderID
	instrument *client.Instrument
	// template has the account, the quantity and the initial price.
	template        client.Order
	halfSpreadTicks int64
	// initialBaseUnits is the balance at which the position counts as 0.
	initialBaseUnits int64
	// quoted describes the resting quotes, and is nil if that is unknown. The switch was renewed at renewedAt.
	quoted    *quoteState
	renewedAt time.Time
}

func newMarketMaker(ctx context.Context, sdk *client.Client, o options) (*marketMaker, error) {
	m := &marketMaker{sdk: sdk, trader: client.TraderID(o.trader), halfSpreadTicks: o.halfSpreadTicks}
	catalog, catalogErr := sdk.GetCatalog(ctx)
	trader, traderErr := sdk.GetTrader(ctx, m.trader)
	err := errors.Join(catalogErr, traderErr)
	if err != nil {
		return nil, err
	}
	if m.instrument, err = catalog.FindInstrument(o.symbol); err != nil {
		return nil, err
	}
	if m.template, err = m.instrument.ParseOrder(client.AccountID(trader.Accounts[0].First), client.Buy, o.quantity, o.initialPrice); err != nil {
		return nil, err
	}
	m.initialBaseUnits, err = m.getBaseUnits(ctx)
	return m, err
}

func (m *marketMaker) getBaseUnits(ctx context.Context) (int64, error) {
	reply, err := m.sdk.GetBalances(ctx, m.trader, m.template.Account)
	for _, balance := range reply.GetBalances() {
		if client.AssetID(balance.Asset) == m.instrument.Base {
			return balance.Amount, nil
		}
	}
	return 0, err
}

// followBooks requotes after each book, and in time for the dead-man switch, until ctx ends.
func (m *marketMaker) followBooks(ctx context.Context, books <-chan *client.Book) {
	var book *client.Book
	for renewals := time.Tick(renewalInterval); ; {
		select {
		case book = <-books:
		case <-renewals:
		case <-ctx.Done():
			return
		}
		if book == nil {
			continue
		}
		if err := m.requote(ctx, book); err != nil && ctx.Err() == nil {
			log.Printf("requote failed: %v", err)
			m.quoted = nil
		}
	}
}

// chooseQuotes stays one step away from the best opposite limits, at which a post-only order would be refused.
func (m *marketMaker) chooseQuotes(book *client.Book, positionLots int64) quoteState {
	if book.Halted || book.Delisted || book.Phase != client.PhaseContinuous {
		return quoteState{positionLots: positionLots}
	}
	// A long position lowers both quotes by one tick per quote size, and a short one raises them.
	center, step := cmp.Or(book.LastPrice, m.template.Price)-positionLots/m.template.Quantity, m.instrument.PriceStep
	bid, ask := center-m.halfSpreadTicks, center+m.halfSpreadTicks
	if len(book.Asks) > 0 {
		bid = min(bid, book.Asks[0].Price-1)
	}
	if len(book.Bids) > 0 {
		ask = max(ask, book.Bids[0].Price+1)
	}
	return quoteState{bid / step * step, (ask + step - 1) / step * step, positionLots}
}

// requote returns when its operations have settled. Quotes that are still right keep their time priority.
func (m *marketMaker) requote(ctx context.Context, book *client.Book) error {
	baseUnits, err := m.getBaseUnits(ctx)
	if err != nil {
		return err
	}
	next, startedAt := m.chooseQuotes(book, (baseUnits-m.initialBaseUnits)/m.instrument.LotUnits), time.Now()
	renewal, sinceRenewal := client.NewSetDeadManSwitch(deadManTimeout), startedAt.Sub(m.renewedAt)
	// After a long interruption, the switch may have cancelled the quotes.
	isCurrent := m.quoted != nil && *m.quoted == next && sinceRenewal < deadManTimeout-renewalInterval
	switch {
	case isCurrent && sinceRenewal < renewalInterval:
		return nil
	case isCurrent:
		_, err = m.executeOperations(renewal)
	case next.bid <= 0:
		_, err = m.replaceQuotes(renewal)
	default:
		_, err = m.replaceQuotes(m.newQuote(client.Buy, next.bid), m.newQuote(client.Sell, next.ask), renewal)
	}
	if err == nil && !isCurrent {
		log.Printf("after batch %d: bid %s, ask %s, position %s", book.Batch, m.instrument.FormatPrice(next.bid), m.instrument.FormatPrice(next.ask), m.instrument.FormatQuantity(next.positionLots))
	}
	m.quoted, m.renewedAt = &next, startedAt
	return err
}

func (m *marketMaker) newQuote(side client.Side, price int64) client.Operation {
	order := m.template
	order.ClientOrderID, order.Side, order.Price, order.PostOnly = m.sdk.NewOrderID(), side, price, true
	return client.NewPlaceOrder(order)
}

// replaceQuotes cancels the quotes and applies operations in the same batch.
func (m *marketMaker) replaceQuotes(operations ...client.Operation) (*client.Result, error) {
	cancelQuotes := client.NewCancelAll(client.OrderFilter{Account: &m.template.Account, Instrument: &m.instrument.ID})
	return m.executeOperations(append([]client.Operation{cancelQuotes}, operations...)...)
}

// executeOperations outlasts an interrupt, because a client that closes between the acknowledgment and the reveal counts as withholding.
func (m *marketMaker) executeOperations(operations ...client.Operation) (*client.Result, error) {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	return m.sdk.Execute(ctx, m.trader, operations...)
}
