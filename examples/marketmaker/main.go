// Command marketmaker quotes both sides of one market around its last clearing price, using only the public Go SDK.
//
//	go run ./examples/marketmaker -network network.json -key trader.key -trader 1 -symbol ACME-USD -price 100 -quantity 10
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
	deadManTimeout = 5 * time.Second
	requestTimeout = 30 * time.Second
	retryDelay     = time.Second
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
	for ctx.Err() == nil && sdk.Err() == nil {
		if err := maker.requote(ctx); err != nil && ctx.Err() == nil {
			log.Printf("requote failed: %v", err)
			time.Sleep(retryDelay)
		}
	}
	_, err = maker.replaceQuotes(client.NewSetDeadManSwitch(0))
	return err
}

type marketMaker struct {
	sdk        *client.Client
	trader     client.TraderID
	instrument *client.Instrument
	// template has the account, the quantity and the initial price.
	template        client.Order
	halfSpreadTicks int64
	// initialBaseUnits is the balance at which the position counts as 0.
	initialBaseUnits int64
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

// requote returns when the new quotes have settled.
func (m *marketMaker) requote(ctx context.Context) error {
	market, marketErr := m.sdk.GetMarket(ctx, m.instrument.ID)
	baseUnits, balanceErr := m.getBaseUnits(ctx)
	if err := errors.Join(marketErr, balanceErr); err != nil {
		return err
	}
	// A long position lowers both quotes by one tick per quote size, and a short one raises them.
	positionLots := (baseUnits - m.initialBaseUnits) / m.instrument.LotUnits
	center := cmp.Or(market.Data.GetPrice(), m.template.Price) - positionLots/m.template.Quantity
	bid, ask := m.newQuote(client.Buy, center-m.halfSpreadTicks), m.newQuote(client.Sell, center+m.halfSpreadTicks)
	result, err := m.replaceQuotes(bid, ask, client.NewSetDeadManSwitch(deadManTimeout))
	if err == nil {
		log.Printf("batch %d: bid %s, ask %s, position %s", result.Batch,
			m.instrument.FormatPrice(bid.Order.Price), m.instrument.FormatPrice(ask.Order.Price), m.instrument.FormatQuantity(positionLots))
	}
	return err
}

func (m *marketMaker) newQuote(side client.Side, price int64) client.Operation {
	order := m.template
	order.ClientOrderID, order.Side, order.Price = m.sdk.NewOrderID(), side, price
	return client.NewPlaceOrder(order)
}

// replaceQuotes cancels the quotes and applies operations in the same batch. An interrupt does not end it, because a
// client that closes between the acknowledgment and the reveal counts as withholding.
func (m *marketMaker) replaceQuotes(operations ...client.Operation) (*client.Result, error) {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	cancelQuotes := client.NewCancelAll(client.OrderFilter{Account: &m.template.Account, Instrument: &m.instrument.ID})
	return m.sdk.Execute(ctx, m.trader, append([]client.Operation{cancelQuotes}, operations...)...)
}
