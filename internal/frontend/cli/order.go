package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/alecthomas/kong"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/trading"
)

// OrderCommand is `kiwara order`.
type OrderCommand struct {
	Buy           placeCommand         `cmd:"" help:"Place a limit order or a market order to buy."`
	Sell          placeCommand         `cmd:"" help:"Place a limit order or a market order to sell."`
	Replace       replaceCommand       `cmd:"" help:"Atomically change an open order's quantity and price."`
	Cancel        cancelCommand        `cmd:"" help:"Cancel open orders."`
	CancelAll     cancelAllCommand     `cmd:"" help:"Cancel all open orders, or those of one account or market."`
	DeadManSwitch deadManSwitchCommand `cmd:"" help:"Cancel all open orders after a delay, unless this is run again before then."`
	List          listOrdersCommand    `cmd:"" help:"List the open orders."`
	Status        orderStatusCommand   `cmd:"" help:"Show what became of an order."`
}

// openingFlags serve the commands that open an order.
type openingFlags struct {
	PostOnly bool `help:"Fail with would_cross if the price reaches the best published opposite price."`
	submitFlags
}

type placeCommand struct {
	Symbol    string            `arg:"" help:"The market, such as ACME-USD."`
	Quantity  string            `arg:"" help:"A decimal amount of the base asset."`
	Price     string            `arg:"" optional:"" help:"The decimal limit price. Omit it with --market."`
	Market    bool              `help:"Trade in the next auction, at most a collar beyond the best opposite price."`
	CollarPPM *uint32           `placeholder:"N" help:"The collar of --market, in millionths of that price. Default: 10000."`
	Notional  bool              `help:"For a buy: <quantity> is the most to spend of the quote asset, with the fee."`
	Account   *client.AccountID `placeholder:"ID" help:"Default: your first account."`
	ID        *uint64           `placeholder:"ID" help:"The client order ID. Default: a random ID."`
	OneBatch  bool              `xor:"expiry" help:"Take part in one auction only. Default: good till cancelled."`
	ExpiresIn *time.Duration    `xor:"expiry" placeholder:"DURATION" help:"Expire after this long, such as 90s."`
	CallOnly  bool              `xor:"expiry" help:"Take part in the auction that ends the market's current call, and then expire."`
	openingFlags
}

func (c *placeCommand) Run(ctx context.Context, parsed *kong.Context) error {
	var side client.Side
	if err := side.UnmarshalText([]byte(parsed.Selected().Name)); err != nil {
		return err
	}
	if c.Price == "" && !c.Market {
		return errors.New(`expected "<price>" or --market`)
	}
	request := &trading.PlaceRequest{
		Side: side, Symbol: c.Symbol, Quantity: c.Quantity, Price: c.Price, Account: c.Account, ID: c.ID, OneBatch: c.OneBatch, ExpiresIn: c.ExpiresIn,
		Market: c.Market, CollarPPM: c.CollarPPM, PostOnly: c.PostOnly, CallOnly: c.CallOnly,
	}
	if c.Notional {
		request.Quantity, request.Notional = "", c.Quantity
	}
	return c.runOrder(ctx, request)
}

// runOrder places or replaces an order, and prints its state after its first auction.
func (f *submitFlags) runOrder(ctx context.Context, request trading.Request) error {
	return f.runTraderSession(ctx, func(ctx context.Context, s *session) error {
		operation, err := request.BuildOperation(ctx, s.Service)
		if err != nil {
			return err
		}
		id := trading.GetOrderID(&operation)
		if placement, isPlacement := request.(*trading.PlaceRequest); isPlacement && placement.NeedsMarket() {
			instrument, _ := s.FindInstrument(ctx, placement.Symbol) // BuildOperation has cached it.
			reportProgress("sending %s at the limit %s", instrument.FormatQuantity(operation.Order.Quantity), instrument.FormatPrice(operation.Order.Price))
		}
		result, err := f.executeOperations(ctx, s, operation)
		if err != nil {
			return fmt.Errorf("order %d: %w", id, err)
		}
		row, err := s.DescribeOrder(ctx, id, result)
		if err != nil {
			return err
		}
		return printObject(&f.outputFlags, row)
	})
}

type replaceCommand struct {
	ID           uint64 `arg:"" help:"The client order ID, which the replacement keeps."`
	Quantity     string `arg:"" help:"The new open quantity, a decimal amount of the base asset."`
	Price        string `arg:"" help:"The decimal limit price."`
	ExpectedOpen string `placeholder:"QUANTITY" help:"Fail with replace_mismatch if the order has another open quantity, such as after a fill."`
	openingFlags
}

func (c *replaceCommand) Run(ctx context.Context) error {
	return c.runOrder(ctx, &trading.ReplaceRequest{ID: c.ID, Quantity: c.Quantity, Price: c.Price, ExpectedOpen: c.ExpectedOpen, PostOnly: c.PostOnly})
}

type cancelCommand struct {
	IDs []uint64 `arg:"" name:"id" help:"Client order IDs."`
	submitFlags
}

func (c *cancelCommand) Run(ctx context.Context) error {
	return c.runTraderSession(ctx, func(ctx context.Context, s *session) error {
		operations := make([]client.Operation, len(c.IDs))
		for i, id := range c.IDs {
			operations[i] = client.NewCancelOrder(id)
		}
		result, err := c.executeOperations(ctx, s, operations...)
		if result == nil {
			return err
		}
		return errors.Join(c.printTable(convertRows(&c.outputFlags, trading.DescribeCancels(c.IDs, result)...)), err)
	})
}

type cancelAllCommand struct {
	Account *client.AccountID `placeholder:"ID" help:"Cancel only the orders of this account."`
	Symbol  string            `placeholder:"SYMBOL" help:"Cancel only the orders in this market."`
	submitFlags
}

func (c *cancelAllCommand) Run(ctx context.Context) error {
	return c.runOperation(ctx, (&trading.CancelAllRequest{Account: c.Account, Symbol: c.Symbol}).BuildOperation)
}

type deadManSwitchCommand struct {
	Delay time.Duration `arg:"" help:"At most 24h. 0 disarms the switch."`
	submitFlags
}

func (c *deadManSwitchCommand) Run(ctx context.Context) error {
	return c.runOperation(ctx, (&trading.DeadManSwitchRequest{Delay: c.Delay}).BuildOperation)
}

type listOrdersCommand struct {
	Account *client.AccountID `placeholder:"ID" help:"Default: all of your accounts."`
	traderFlags
}

func (c *listOrdersCommand) Run(ctx context.Context) error {
	return c.runTraderSession(ctx, func(ctx context.Context, s *session) error {
		list, err := s.ListOrders(ctx, c.Account)
		return printList(&c.outputFlags, list, err)
	})
}

type orderStatusCommand struct {
	ID uint64 `arg:"" help:"The client order ID."`
	traderFlags
}

func (c *orderStatusCommand) Run(ctx context.Context) error {
	return c.runTraderSession(ctx, func(ctx context.Context, s *session) error {
		row, err := s.GetOrderStatus(ctx, c.ID)
		if err != nil {
			return err
		}
		return printObject(&c.outputFlags, row)
	})
}
