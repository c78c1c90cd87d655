package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/trading"
	"kiwara.example/kiwara/internal/protocol"
)

// TraderCommand is `kiwara trader`.
type TraderCommand struct {
	Accounts      listAccountsCommand   `cmd:"" help:"List your accounts."`
	CreateAccount createAccountCommand  `cmd:"" help:"Create a sub-account."`
	Keys          listKeysCommand       `cmd:"" help:"List your keys."`
	AddKey        addKeyCommand         `cmd:"" help:"Register another key."`
	RevokeKey     revokeKeyCommand      `cmd:"" help:"Revoke a key."`
	Register      registerTraderCommand `cmd:"" help:"Listing: create a trader with one account."`
	SetLimit      setLimitCommand       `cmd:"" help:"Listing: set one limit of a trader."`
	List          listTradersCommand    `cmd:"" help:"Any role: list the traders."`
	Suspend       suspendCommand        `cmd:"" help:"Compliance: cancel a trader's orders, and refuse its new orders and transfers."`
	Reinstate     suspendCommand        `cmd:"" help:"Compliance: end a suspension."`
	Status        traderStatusCommand   `cmd:"" help:"Show whether you are suspended, and any pending replacement of your keys."`

	CancelKeyReplacement cancelKeyReplacementCommand `cmd:"" help:"Object to the operators' pending replacement of your keys."`
}

// BalancesCommand is `kiwara balances`.
type BalancesCommand struct {
	Account []client.AccountID `placeholder:"ID" help:"Default: all of your accounts."`
	traderFlags
}

// Run prints the non-zero balances at one batch.
func (c *BalancesCommand) Run(ctx context.Context) error {
	return c.runTraderSession(ctx, func(ctx context.Context, s *session) error {
		list, err := s.ListBalances(ctx, c.Account)
		return printList(&c.outputFlags, list, err)
	})
}

type listAccountsCommand struct{ traderFlags }

func (c *listAccountsCommand) Run(ctx context.Context) error {
	return c.runTraderSession(ctx, func(ctx context.Context, s *session) error {
		list, err := s.ListAccounts(ctx)
		return printList(&c.outputFlags, list, err)
	})
}

type createAccountCommand struct {
	Count *int `placeholder:"N" help:"Create this many, at most 8,192, and print a line for each."`
	submitFlags
}

func (c *createAccountCommand) Run(ctx context.Context) error {
	if c.Count == nil {
		return c.runFixedOperation(ctx, client.NewCreateAccount())
	}
	if c.SaveAcknowledgment != "" {
		return errors.New("--save-acknowledgment takes one envelope, and so excludes --count")
	}
	return c.runTraderSession(ctx, func(ctx context.Context, s *session) error {
		rows, err := trading.CreateAccounts(ctx, *c.Count, func(ctx context.Context, operations []client.Operation) (*client.Result, error) {
			return c.executeOperations(ctx, s, operations...)
		})
		if err == nil {
			err = c.printTable(convertRows(&c.outputFlags, rows...))
		}
		failed := slices.DeleteFunc(rows, func(row trading.CreatedAccount) bool { return row.Account != nil })
		if err == nil && len(failed) > 0 {
			return fmt.Errorf("%d of %d accounts were not created: %s", len(failed), *c.Count, failed[0].Result)
		}
		return err
	})
}

type publicKeyFlags struct {
	PublicKey client.PublicKey `arg:"" help:"64 hexadecimal digits, as printed by 'kiwara key generate'."`
	submitFlags
}

type revokeKeyCommand struct{ publicKeyFlags }

func (c *revokeKeyCommand) Run(ctx context.Context) error {
	return c.runFixedOperation(ctx, client.NewRevokeKey(c.PublicKey))
}

type registerTraderCommand struct {
	PublicKey client.PublicKey `arg:"" help:"The new trader's first key, as printed by 'kiwara key generate'."`
	adminFlags
}

func (c *registerTraderCommand) Run(ctx context.Context) error {
	return c.runFixedOperation(ctx, client.NewRegisterTrader(c.PublicKey))
}

type setLimitCommand struct {
	Target client.TraderID  `arg:"" name:"trader-id" help:"The trader whose limit changes."`
	Limit  client.LimitKind `arg:"" help:"quota_slots, open_orders, accounts, balances, sponsored_balances, movement_ids, history_rate, unique_order_ids, self_trade_scope, fee_discount_ppm or maker_discount_ppm."`
	Value  uint32           `arg:"" help:"The new limit, or 0 for the default."`
	adminFlags
}

func (c *setLimitCommand) Run(ctx context.Context) error {
	if err := protocol.CheckRange("value", c.Value, 0, c.Limit.GetMaxValue()); err != nil {
		return err
	}
	return c.runFixedOperation(ctx, client.NewSetLimit(c.Target, client.Limit{Kind: c.Limit, Value: c.Value}))
}
