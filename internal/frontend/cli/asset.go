package cli

import (
	"context"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/trading"
	"kiwara.example/kiwara/internal/protocol"
)

// AssetCommand is `kiwara asset`.
type AssetCommand struct {
	List     listAssetsCommand    `cmd:"" help:"List the assets."`
	Transfer transferCommand      `cmd:"" help:"Move an amount to any account."`
	Redeem   redeemCommand        `cmd:"" help:"Return an amount to the asset's issuer."`
	Issue    issueCommand         `cmd:"" help:"Issuer: credit an account with new units."`
	Register registerAssetCommand `cmd:"" help:"Listing: create an asset."`

	Allow         setHoldersCommand    `cmd:"" help:"Issuer: let accounts buy and receive a restricted asset."`
	Disallow      setHoldersCommand    `cmd:"" help:"Issuer: end that, and close their orders in its markets. They may sell again."`
	ForceTransfer forceTransferCommand `cmd:"" help:"Compliance: move a restricted asset out of a frozen account."`
}

type listAssetsCommand struct{ publicFlags }

func (c *listAssetsCommand) Run(ctx context.Context) error {
	return c.runSession(ctx, func(ctx context.Context, s *session) error {
		list, err := s.ListAssets(ctx)
		return printList(&c.outputFlags, list, err)
	})
}

// movementFlags serve the commands that move an asset.
type movementFlags struct {
	Symbol    string  `arg:"" help:"The asset, such as USD."`
	Amount    string  `arg:"" help:"A decimal amount."`
	ID        *uint64 `placeholder:"N" help:"Your idempotency key. Repeating the command with it within 24 hours moves nothing more."`
	Reference string  `placeholder:"TEXT" help:"Up to 48 bytes for the statements of both parties."`
	submitFlags
}

func (f *movementFlags) getMovement() trading.Movement {
	return trading.Movement{Symbol: f.Symbol, Amount: f.Amount, ID: f.ID, Reference: f.Reference}
}

// debitFlags serve the commands that debit one of the sender's accounts.
type debitFlags struct {
	From *client.AccountID `placeholder:"ACCOUNT" help:"Default: your first account."`
	movementFlags
}

type transferCommand struct {
	To client.AccountID `required:"" placeholder:"ACCOUNT" help:"The account to credit."`
	debitFlags
}

func (c *transferCommand) Run(ctx context.Context) error {
	return c.runOperation(ctx, (&trading.TransferRequest{Movement: c.getMovement(), To: c.To, From: c.From}).BuildOperation)
}

type redeemCommand struct{ debitFlags }

func (c *redeemCommand) Run(ctx context.Context) error {
	return c.runOperation(ctx, func(ctx context.Context, s *trading.Service) (client.Operation, error) {
		source, err := s.ResolveAccount(ctx, c.From)
		if err != nil {
			return client.Operation{}, err
		}
		return c.getMovement().CompleteOperation(ctx, s, client.Operation{Kind: protocol.OperationRedeem, Account: source})
	})
}

type issueCommand struct {
	To client.AccountID `required:"" placeholder:"ACCOUNT" help:"The account to credit."`
	movementFlags
}

func (c *issueCommand) Run(ctx context.Context) error {
	return c.runOperation(ctx, func(ctx context.Context, s *trading.Service) (client.Operation, error) {
		return c.getMovement().CompleteOperation(ctx, s, client.Operation{Kind: protocol.OperationIssue, Destination: c.To})
	})
}

type registerAssetCommand struct {
	Symbol        string           `arg:"" help:"The new asset's symbol."`
	Decimals      uint8            `required:"" placeholder:"N" help:"The number of fractional digits."`
	IssuerAccount client.AccountID `required:"" placeholder:"ACCOUNT" help:"The account whose owner may issue the asset."`
	Restricted    bool             `help:"Only the accounts that the issuer allows can buy or receive it, and compliance can force its transfer. This never changes."`
	adminFlags
}

func (c *registerAssetCommand) Run(ctx context.Context) error {
	definition := client.AssetDefinition{Symbol: c.Symbol, Decimals: c.Decimals, IssuerAccount: c.IssuerAccount, Restricted: c.Restricted}
	if err := (*protocol.Asset)(&definition).Validate(protocol.MaxAccounts); err != nil {
		return err
	}
	return c.runFixedOperation(ctx, client.NewRegisterAsset(definition))
}
