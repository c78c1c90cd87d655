package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/alecthomas/kong"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/platform/batchrange"
	"kiwara.example/kiwara/internal/protocol"
)

// OrderCommand is `kiwara order`.
type OrderCommand struct {
	Buy           placeCommand         `cmd:"" help:"Place a limit order to buy."`
	Sell          placeCommand         `cmd:"" help:"Place a limit order to sell."`
	Replace       replaceCommand       `cmd:"" help:"Atomically change an open order's quantity and price."`
	Cancel        cancelCommand        `cmd:"" help:"Cancel open orders."`
	CancelAll     cancelAllCommand     `cmd:"" help:"Cancel all open orders, or those of one account or market."`
	DeadManSwitch deadManSwitchCommand `cmd:"" help:"Cancel all open orders after a delay, unless this is run again before then."`
	List          listOrdersCommand    `cmd:"" help:"List the open orders."`
	Status        orderStatusCommand   `cmd:"" help:"Show what became of an order."`
}

// limitArguments are the last positional arguments of a new order.
type limitArguments struct {
	Quantity string `arg:"" help:"A decimal amount of the base asset."`
	Price    string `arg:"" help:"The decimal limit price."`
}

type placeCommand struct {
	Symbol string `arg:"" help:"The market, such as ACME-USD."`
	limitArguments
	Account   *client.AccountID `placeholder:"ID" help:"Default: your first account."`
	ID        *uint64           `placeholder:"ID" help:"The client order ID. Default: a random ID."`
	OneBatch  bool              `xor:"expiry" help:"Take part in one auction only. Default: good till cancelled."`
	ExpiresIn *time.Duration    `xor:"expiry" placeholder:"DURATION" help:"Expire after this long, such as 90s."`
	submitFlags
}

func (c *placeCommand) Run(ctx context.Context, parsed *kong.Context) error {
	var side client.Side
	if err := side.UnmarshalText([]byte(parsed.Selected().Name)); err != nil {
		return err
	}
	if c.ExpiresIn != nil && *c.ExpiresIn <= 0 {
		return fmt.Errorf("--expires-in is %s, expected a positive duration", c.ExpiresIn)
	}
	id, err := parseOptionalID(c.ID)
	if err != nil {
		return err
	}
	return c.runTraderSession(ctx, func(ctx context.Context, s *session) error {
		instrument, err := s.findInstrument(ctx, c.Symbol)
		if err != nil {
			return err
		}
		account, err := s.resolveAccount(ctx, c.Account)
		if err != nil {
			return err
		}
		order, err := instrument.ParseOrder(account, side, c.Quantity, c.Price)
		if err != nil {
			return err
		}
		if order.ClientOrderID = cmp.Or(id, s.NewOrderID()); c.OneBatch {
			order.TimeInForce = client.OneBatch
		} else if c.ExpiresIn != nil {
			order.TimeInForce, order.ExpiryMS = client.GoodTillTime, time.Now().Add(*c.ExpiresIn).UnixMilli()
		}
		return c.executeOrder(ctx, s, client.NewPlaceOrder(order))
	})
}

// executeOrder executes a place or replace operation, and prints the order's state after its first auction.
func (f *submitFlags) executeOrder(ctx context.Context, s *session, operation client.Operation) error {
	order, instrument := operation.Order, s.catalog.Instruments[operation.Order.Instrument]
	result, err := f.executeOperations(ctx, s, operation)
	if err != nil {
		return fmt.Errorf("order %d: %w", order.ClientOrderID, err)
	}
	var fill client.Fill
	var fillPrice any
	if len(result.Fills) > 0 {
		fill, fillPrice = result.Fills[0], instrument.FormatPrice(result.Fills[0].Price)
	}
	state, openLots := "open", order.Quantity-fill.Quantity
	if openLots == 0 {
		state = "filled"
	} else if closure, isClosed := result.Closures[order.ClientOrderID]; isClosed {
		state, openLots = closure.Reason.String(), 0
	}
	return f.printRow([]string{"order", "state", "batch", "filled", "price", "fee", "open"},
		orderID(order.ClientOrderID), state, result.Batch, instrument.FormatQuantity(fill.Quantity), fillPrice,
		s.catalog.Assets[instrument.Quote].FormatAmount(fill.Fee), instrument.FormatQuantity(openLots))
}

type replaceCommand struct {
	ID uint64 `arg:"" help:"The client order ID, which the replacement keeps."`
	limitArguments
	submitFlags
}

func (c *replaceCommand) Run(ctx context.Context) error {
	return c.runTraderSession(ctx, func(ctx context.Context, s *session) error {
		status, err := s.GetOrderStatus(ctx, s.trader, c.ID)
		if err != nil {
			return err
		}
		if status.Order == nil {
			return fmt.Errorf("order %d is %s as of batch %d, expected an open order", c.ID, describeState(status), status.Batch)
		}
		if err := s.requireCatalogSize(ctx, 0, int(status.Order.Instrument)+1); err != nil {
			return err
		}
		target := status.Order
		order, err := s.catalog.Instruments[target.Instrument].ParseOrder(client.AccountID(target.Account), client.Side(target.Side), c.Quantity, c.Price)
		if err != nil {
			return err
		}
		order.ClientOrderID, order.TimeInForce, order.ExpiryMS = c.ID, client.TimeInForce(target.TimeInForce), target.ExpiryMs
		return c.executeOrder(ctx, s, client.NewReplaceOrder(c.ID, order))
	})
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
		results := newTable("order", "result", "batch")
		for i, id := range c.IDs {
			results.addRow(orderID(id), result.Codes[i], result.Batch)
		}
		return errors.Join(c.printTable(results), err)
	})
}

type cancelAllCommand struct {
	Account *client.AccountID `placeholder:"ID" help:"Cancel only the orders of this account."`
	Symbol  *string           `placeholder:"SYMBOL" help:"Cancel only the orders in this market."`
	submitFlags
}

func (c *cancelAllCommand) Run(ctx context.Context) error {
	return c.runOperation(ctx, func(ctx context.Context, s *session) (client.Operation, error) {
		filter := client.OrderFilter{Account: c.Account}
		if c.Symbol != nil {
			instrument, err := s.findInstrument(ctx, *c.Symbol)
			if err != nil {
				return client.Operation{}, err
			}
			filter.Instrument = &instrument.ID
		}
		return client.NewCancelAll(filter), nil
	})
}

type deadManSwitchCommand struct {
	Delay time.Duration `arg:"" help:"At most 24h. 0 disarms the switch."`
	submitFlags
}

func (c *deadManSwitchCommand) Run(ctx context.Context) error {
	if err := protocol.CheckRange("delay", c.Delay, 0, protocol.MaxDeadManTimeoutMS*time.Millisecond); err != nil {
		return err
	}
	return c.runFixedOperation(ctx, client.NewSetDeadManSwitch(c.Delay))
}

type listOrdersCommand struct{ traderFlags }

func (c *listOrdersCommand) Run(ctx context.Context) error {
	return c.runTraderSession(ctx, func(ctx context.Context, s *session) error {
		reply, err := s.GetOpenOrders(ctx, s.trader)
		if err != nil {
			return err
		}
		orders := newTable("order", "account", "symbol", "side", "price", "quantity", "open", "opened_batch", "expires")
		for _, open := range reply.Orders {
			if err := s.requireCatalogSize(ctx, 0, int(open.Order.Instrument)+1); err != nil {
				return err
			}
			order, instrument := open.Order, s.catalog.Instruments[open.Order.Instrument]
			var expiry any
			if client.TimeInForce(order.TimeInForce) == client.GoodTillTime {
				expiry = batchrange.FormatTime(order.ExpiryMs)
			}
			orders.addRow(orderID(order.ClientOrderId), order.Account, instrument.Symbol, client.Side(order.Side), instrument.FormatPrice(order.Price),
				instrument.FormatQuantity(order.Quantity), instrument.FormatQuantity(open.Remaining), open.OpenedBatch, expiry)
		}
		return c.printState(orders, reply.Batch)
	})
}
