// Command broker trades for its customers through one day of a market, and then reconciles its books, using only the public Go SDK.
//
//	kiwara index --network network.json --trader 1 --key trader.key --database "$KIWARA_DATABASE" &
//	go run ./examples/broker -network network.json -key trader.key -trader 1 -symbol ACME-USD
//
// Each of the trader's accounts is a customer, who sends a market order into the opening call, continuous trading and the closing call.
// After the close, the drop copy that kiwara index has written to PostgreSQL must explain every balance change of the statement.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strconv"

	"kiwara.example/kiwara/client"
)

// maxCustomerCount bounds the accounts that trade.
const maxCustomerCount = 100

type options struct {
	networkPath, keyPath, databaseURL, symbol, quantity string
	trader                                              client.TraderID
}

func main() {
	var o options
	flag.StringVar(&o.networkPath, "network", "network.json", "the network `file`")
	flag.StringVar(&o.keyPath, "key", "trader.key", "the private key `file`")
	flag.Func("trader", "the trader `ID`", func(text string) error {
		id, err := strconv.ParseUint(text, 10, 32)
		o.trader = client.TraderID(id)
		return err
	})
	flag.StringVar(&o.symbol, "symbol", "ACME-USD", "the market")
	flag.StringVar(&o.quantity, "quantity", "10", "the quantity that a customer sells; a buyer takes twice as much")
	flag.Parse()
	o.databaseURL = os.Getenv("KIWARA_DATABASE")

	ctx, _ := signal.NotifyContext(context.Background(), os.Interrupt)
	if _, err := runBroker(ctx, o); err != nil {
		log.Fatal(err)
	}
}

// runBroker returns the day that it has traded and reconciled.
func runBroker(ctx context.Context, o options) (*tradingDay, error) {
	if o.databaseURL == "" {
		return nil, errors.New("KIWARA_DATABASE is empty, expected the PostgreSQL URL of the drop copy")
	}
	network, networkErr := client.ReadNetwork(o.networkPath)
	key, keyErr := client.ReadKey(o.keyPath)
	if err := errors.Join(networkErr, keyErr); err != nil {
		return nil, err
	}
	sdk, err := client.Dial(ctx, client.Config{Network: network, Traders: []client.Trader{{ID: o.trader, Key: key}}})
	if err != nil {
		return nil, err
	}
	defer sdk.Close()
	day, err := newTradingDay(ctx, sdk, o)
	if err != nil {
		return nil, err
	}
	if err := day.tradeUntilClose(ctx); err != nil {
		return nil, err
	}
	return day, day.reconcileDropCopy(ctx, o.databaseURL)
}

type tradingDay struct {
	sdk        *client.Client
	trader     client.TraderID
	catalog    *client.Catalog
	instrument *client.Instrument
	// orders has the order that each customer sends in every phase.
	orders []client.MarketOrder
	// The day consists of the batches from firstBatch to lastBatch.
	firstBatch, lastBatch uint64
}

func newTradingDay(ctx context.Context, sdk *client.Client, o options) (*tradingDay, error) {
	catalog, catalogErr := sdk.GetCatalog(ctx)
	trader, traderErr := sdk.GetTrader(ctx, o.trader)
	if err := errors.Join(catalogErr, traderErr); err != nil {
		return nil, err
	}
	instrument, err := catalog.FindInstrument(o.symbol)
	if err != nil {
		return nil, err
	}
	lots, err := instrument.ParseQuantity(o.quantity)
	day := &tradingDay{sdk: sdk, trader: o.trader, catalog: catalog, instrument: instrument}
	for index := range min(trader.Accounts[0].Count, maxCustomerCount) {
		order := client.MarketOrder{Account: client.AccountID(trader.Accounts[0].First + index), Instrument: instrument.ID, Side: client.Sell, Quantity: lots}
		if index%2 == 0 {
			order.Side, order.Quantity = client.Buy, 2*lots
		}
		day.orders = append(day.orders, order)
	}
	return day, err
}

// tradeUntilClose waits for a call, and sends the customers' orders at the start of it and of each later phase.
func (d *tradingDay) tradeUntilClose(ctx context.Context) error {
	log.Printf("waiting for the opening call of %s", d.instrument.Symbol)
	phase := client.PhaseClosed
	for event, err := range d.sdk.WatchBooks(ctx, d.instrument.ID) {
		if err != nil {
			return err
		}
		book := event.Books[0]
		if end := book.Update.CallEnded; end != nil {
			log.Printf("batch %d: the call traded %s at %s; official close: %t", event.Batch, d.instrument.FormatQuantity(end.Volume), d.instrument.FormatPrice(end.Price), end.OfficialClose)
		}
		if d.firstBatch == 0 && book.Phase == client.PhaseCall {
			d.firstBatch = event.Batch
		}
		if d.firstBatch == 0 || book.Phase == phase {
			continue
		}
		phase, d.lastBatch = book.Phase, event.Batch
		if phase == client.PhaseClosed {
			break
		}
		if err := d.sendOrders(ctx, phase); err != nil {
			return fmt.Errorf("send the orders of the phase %s: %w", phase, err)
		}
	}
	return nil
}

// sendOrders prices every order from one read. In a call, each then rests until the auction, and otherwise lasts one batch.
func (d *tradingDay) sendOrders(ctx context.Context, phase client.Phase) error {
	market, err := d.sdk.GetMarketPrivately(ctx, d.instrument.ID)
	if err != nil {
		return err
	}
	var operations []client.Operation
	for _, request := range d.orders {
		order, err := client.PriceMarketOrder(market, request)
		if err != nil {
			return err
		}
		order.ClientOrderID = d.sdk.NewOrderID()
		operations = append(operations, client.NewPlaceOrder(order))
	}
	result, err := d.sdk.Execute(ctx, d.trader, operations...)
	if rejection, isRejected := errors.AsType[*client.OperationError](err); isRejected {
		log.Printf("not every order was accepted: %v", rejection) // The other customers' orders stand.
		return nil
	}
	if err == nil {
		log.Printf("batch %d, %s: %d market orders, %d filled at once", result.Batch, phase, len(operations), len(result.Fills))
	}
	return err
}
