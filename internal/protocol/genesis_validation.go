package protocol

import (
	"errors"
	"fmt"
	"math"

	"kiwara.example/kiwara/internal/platform/parallel"
)

// MaxAccounts bounds the number of accounts in a network.
const MaxAccounts = 1 << 30

func (g *Genesis) validateState() error {
	if len(g.Traders) == 0 || len(g.Assets) == 0 {
		return fmt.Errorf("genesis has %d traders and %d assets, expected at least one of each", len(g.Traders), len(g.Assets))
	}
	if err := g.validateTraders(); err != nil {
		return err
	}
	accountCount := g.FirstAccounts()[len(g.Traders)]
	assetSymbols, instrumentSymbols := symbolSet{}, symbolSet{}
	supplies := make([]int64, len(g.Assets))
	return errors.Join(
		CheckRange("the sum of account_count", accountCount, 1, MaxAccounts),
		SettingBandPPM.CheckValue(g.BandPPM),
		CheckRange("administrator", int(g.Administrator), 0, len(g.Traders)-1),
		CheckRange("fee_account", g.FeeAccount, 0, accountCount-1),
		CheckRange("withholding_fee_asset", int(g.WithholdingFeeAsset), 0, len(g.Assets)-1),
		validateEach("assets", g.Assets, func(asset *Asset) error {
			if asset.Restricted {
				return errors.New("restricted is true, but a genesis has no allowlist; register that asset once the network runs")
			}
			return errors.Join(asset.Validate(accountCount), assetSymbols.add(asset.Symbol))
		}),
		validateEach("instruments", g.Instruments, func(instrument *Instrument) error {
			return errors.Join(instrument.Validate(len(g.Assets)), instrumentSymbols.add(instrument.Symbol))
		}),
		validateEach("allocations", g.Allocations, func(allocation *Allocation) error {
			return allocation.validate(accountCount, supplies)
		}),
	)
}

// validateTraders runs in parallel, because decoding the keys is a large part of a node's start.
func (g *Genesis) validateTraders() error {
	failures := make([]error, len(g.Traders))
	parallel.ForEach(len(g.Traders), func(i int) { failures[i] = g.Traders[i].validate(&g.Parameters) })
	return validateEach("traders", failures, func(err *error) error { return *err })
}

func validateEach[T any](field string, elements []T, validate func(*T) error) error {
	for i := range elements {
		if err := validate(&elements[i]); err != nil {
			return fmt.Errorf("%s[%d]: %w", field, i, err)
		}
	}
	return nil
}

type symbolSet map[string]bool

func (s symbolSet) add(symbol string) error {
	if s[symbol] {
		return fmt.Errorf("symbol %q is used twice", symbol)
	}
	s[symbol] = true
	return nil
}

func (t *GenesisTrader) validate(parameters *Parameters) error {
	err := errors.Join(
		t.Key.Validate(), CheckRange("account_count", t.AccountCount, 1, MaxAccounts),
		CheckRange("quota_slots", t.QuotaSlots, 0, MaxLimitValue), CheckRange("open_orders", t.OpenOrders, 0, MaxLimitValue),
	)
	if t.GetLimits() != (Limits{}) {
		return errors.Join(err, parameters.requireRules3("quota_slots or open_orders"))
	}
	return err
}

// validate checks a and adds it to supplies, which is indexed by asset.
func (a *Allocation) validate(accountCount AccountID, supplies []int64) error {
	lastAccount := a.FirstAccount + AccountID(max(a.AccountCount, 1)-1)*AccountID(a.AccountStride)
	if err := errors.Join(
		CheckRange("first_account", a.FirstAccount, 0, accountCount-1),
		CheckRange("account_count", a.AccountCount, 1, MaxAccounts),
		CheckRange("account_stride", a.AccountStride, 1, MaxAccounts),
		CheckRange("the last account", lastAccount, 0, accountCount-1),
		CheckRange("first_asset", int(a.FirstAsset), 0, len(supplies)-1),
		CheckRange("asset_count", int(a.AssetCount), 1, len(supplies)-int(a.FirstAsset)),
	); err != nil {
		return err
	}
	for asset := a.FirstAsset; asset < a.FirstAsset+AssetID(a.AssetCount); asset++ {
		if err := CheckRange("amount", a.Amount, 1, (math.MaxInt64-supplies[asset])/int64(a.AccountCount)); err != nil {
			return fmt.Errorf("%w, so that the supply of asset %d stays below 2^63", err, asset)
		}
		supplies[asset] += a.Amount * int64(a.AccountCount)
	}
	return nil
}
