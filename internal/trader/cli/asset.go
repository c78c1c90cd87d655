package cli

import (
	"context"
	"errors"
	"fmt"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
)

// AssetCommand is `kiwara asset`.
type AssetCommand struct {
	List     listAssetsCommand    `cmd:"" help:"List the assets."`
	Transfer transferCommand      `cmd:"" help:"Move an amount to any account."`
	Redeem   redeemCommand        `cmd:"" help:"Return an amount to the asset's issuer."`
	Issue    issueCommand         `cmd:"" help:"Issuer: credit an account with new units."`
	Register registerAssetCommand `cmd:"" help:"Administrator: create an asset."`
}

type listAssetsCommand struct{ publicFlags }

func (c *listAssetsCommand) Run(ctx context.Context) error {
	return c.runSession(ctx, func(ctx context.Context, s *session) error {
		if err := s.loadCatalog(ctx); err != nil {
			return err
		}
		assets := newTable("symbol", "id", "decimals", "issuer_account")
		for _, asset := range s.catalog.Assets {
			assets.addRow(asset.Symbol, asset.ID, asset.Decimals, asset.IssuerAccount)
		}
		return c.printState(assets, s.catalog.Batch)
	})
}

type amountArguments struct {
	Symbol string `arg:"" help:"The asset, such as USD."`
	Amount string `arg:"" help:"A decimal amount."`
}

func (a *amountArguments) parseAmount(ctx context.Context, s *session) (client.AssetID, int64, error) {
	asset, err := findEntry(ctx, s, (*client.Catalog).FindAsset, a.Symbol)
	if err != nil {
		return 0, 0, err
	}
	units, err := asset.ParseAmount(a.Amount)
	return asset.ID, units, err
}

// movementFlags serve the commands that move an asset.
type movementFlags struct {
	amountArguments
	ID        *uint64 `placeholder:"N" help:"Your idempotency key. Repeating the command with it within 24 hours moves nothing more."`
	Reference string  `placeholder:"TEXT" help:"Up to 48 bytes for the statements of both parties."`
	submitFlags
}

// parseOptionalID returns 0 if --id is absent.
func parseOptionalID(id *uint64) (uint64, error) {
	if id == nil {
		return 0, nil
	} else if *id == 0 {
		return 0, errors.New("--id is 0, expected a positive integer")
	}
	return *id, nil
}

type movementBuilder func(ctx context.Context, s *session, asset client.AssetID, units int64) (client.Operation, error)

func (f *movementFlags) runMovement(ctx context.Context, build movementBuilder) error {
	id, err := parseOptionalID(f.ID)
	if err != nil {
		return err
	}
	if err := protocol.ValidateReference(f.Reference); err != nil {
		return fmt.Errorf("--%w", err)
	}
	return f.runOperation(ctx, func(ctx context.Context, s *session) (client.Operation, error) {
		asset, units, err := f.parseAmount(ctx, s)
		if err != nil {
			return client.Operation{}, err
		}
		operation, err := build(ctx, s, asset, units)
		operation.Reference = f.Reference
		return operation.WithID(id), err
	})
}

// debitFlags serve the commands that debit one of the sender's accounts.
type debitFlags struct {
	From *client.AccountID `placeholder:"ACCOUNT" help:"Default: your first account."`
	movementFlags
}

func (f *debitFlags) runDebit(ctx context.Context, build func(client.AccountID, client.AssetID, int64) client.Operation) error {
	return f.runMovement(ctx, func(ctx context.Context, s *session, asset client.AssetID, units int64) (client.Operation, error) {
		source, err := s.resolveAccount(ctx, f.From)
		return build(source, asset, units), err
	})
}

type transferCommand struct {
	To client.AccountID `required:"" placeholder:"ACCOUNT" help:"The account to credit."`
	debitFlags
}

func (c *transferCommand) Run(ctx context.Context) error {
	return c.runDebit(ctx, func(source client.AccountID, asset client.AssetID, units int64) client.Operation {
		return client.NewTransfer(source, c.To, asset, units)
	})
}

type redeemCommand struct{ debitFlags }

func (c *redeemCommand) Run(ctx context.Context) error { return c.runDebit(ctx, client.NewRedeem) }

type issueCommand struct {
	To client.AccountID `required:"" placeholder:"ACCOUNT" help:"The account to credit."`
	movementFlags
}

func (c *issueCommand) Run(ctx context.Context) error {
	return c.runMovement(ctx, func(_ context.Context, _ *session, asset client.AssetID, units int64) (client.Operation, error) {
		return client.NewIssue(c.To, asset, units), nil
	})
}

type registerAssetCommand struct {
	Symbol        string           `arg:"" help:"The new asset's symbol."`
	Decimals      uint8            `required:"" placeholder:"N" help:"The number of fractional digits."`
	IssuerAccount client.AccountID `required:"" placeholder:"ACCOUNT" help:"The account whose owner may issue the asset."`
	submitFlags
}

func (c *registerAssetCommand) Run(ctx context.Context) error {
	definition := client.AssetDefinition{Symbol: c.Symbol, Decimals: c.Decimals, IssuerAccount: c.IssuerAccount}
	if err := (*protocol.Asset)(&definition).Validate(protocol.MaxAccounts); err != nil {
		return err
	}
	return c.runFixedOperation(ctx, client.NewRegisterAsset(definition))
}
