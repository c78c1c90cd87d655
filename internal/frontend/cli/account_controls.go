package cli

import (
	"cmp"
	"context"
	"errors"

	"github.com/alecthomas/kong"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/trading"
	"kiwara.example/kiwara/internal/protocol"
)

// AccountCommand is `kiwara account`.
type AccountCommand struct {
	Status   accountStatusCommand `cmd:"" help:"List your accounts that are blocked, frozen or allowed to hold a restricted asset."`
	Block    blockCommand         `cmd:"" help:"Cancel the orders of one of your accounts, and refuse its new ones under any key."`
	Unblock  blockCommand         `cmd:"" help:"End a block."`
	Freeze   freezeCommand        `cmd:"" help:"Compliance: close an account's orders, and refuse its new orders and debits."`
	Unfreeze freezeCommand        `cmd:"" help:"Compliance: end a freeze."`
}

type accountStatusCommand struct{ traderFlags }

func (c *accountStatusCommand) Run(ctx context.Context) error {
	return c.runTraderSession(ctx, func(ctx context.Context, s *session) error {
		list, err := s.ListAccountStatuses(ctx)
		return printList(&c.outputFlags, list, err)
	})
}

type blockCommand struct {
	Account client.AccountID `arg:"" help:"One of your accounts."`
	submitFlags
}

func (c *blockCommand) Run(ctx context.Context, parsed *kong.Context) error {
	operations := trading.BuildBlock(c.Account, parsed.Selected().Name == "block")
	return c.runTraderSession(ctx, func(ctx context.Context, s *session) error {
		result, err := c.executeOperations(ctx, s, operations...)
		if err != nil {
			return err
		}
		return printObject(&c.outputFlags, trading.DescribeOperation(operations[0].Kind, result))
	})
}

type freezeCommand struct {
	Account client.AccountID `arg:"" help:"The account."`
	adminFlags
}

func (c *freezeCommand) Run(ctx context.Context, parsed *kong.Context) error {
	return c.runFixedOperation(ctx, client.NewSetAccountStatus(c.Account, client.AccountFrozen, parsed.Selected().Name == "freeze"))
}

type setHoldersCommand struct {
	Symbol   string             `arg:"" help:"The restricted asset."`
	Accounts []client.AccountID `arg:"" name:"account" help:"Up to 1,024 accounts."`
	submitFlags
}

func (c *setHoldersCommand) Run(ctx context.Context, parsed *kong.Context) error {
	return c.runTraderSession(ctx, func(ctx context.Context, s *session) error {
		catalog, err := s.LoadCatalog(ctx)
		if err != nil {
			return err
		}
		asset, err := catalog.FindAsset(c.Symbol)
		if err != nil {
			return err
		}
		var operations []client.Operation
		for _, account := range c.Accounts {
			operations = append(operations, client.NewSetHolder(asset.ID, account, parsed.Selected().Name == "allow"))
		}
		result, err := c.executeOperations(ctx, s, operations...)
		if result == nil {
			return err
		}
		results := newTable("account", "result", "batch")
		for index, code := range result.Codes {
			results.addRow(c.Accounts[index], code, result.Batch)
		}
		return errors.Join(c.printTable(results), err)
	})
}

type forceTransferCommand struct {
	Symbol string           `arg:"" help:"The restricted asset."`
	Amount string           `arg:"" help:"A decimal amount."`
	From   client.AccountID `required:"" placeholder:"ACCOUNT" help:"A frozen account."`
	To     client.AccountID `required:"" placeholder:"ACCOUNT" help:"An account on the asset's allowlist."`
	Reason string           `required:"" placeholder:"TEXT" help:"Up to 48 bytes for the log and the statements of both accounts."`
	adminFlags
}

func (c *forceTransferCommand) Run(ctx context.Context) error {
	if c.Reason == "" {
		return errors.New("--reason is empty, expected 1 to 48 bytes")
	}
	return c.runOperation(ctx, func(ctx context.Context, s *trading.Service) (client.Operation, error) {
		asset, amount, err := s.ParseAmount(ctx, c.Symbol, c.Amount)
		return client.NewForceTransfer(c.From, c.To, asset, amount, c.Reason), cmp.Or(err, protocol.ValidateReference(c.Reason))
	})
}
