package protocol

import (
	"fmt"
	"iter"
)

// MaxGenesisBytes bounds the JSON form of a Genesis.
const MaxGenesisBytes = 256 << 20

// Genesis is a network's definition and its state at batch 0. An asset, an
// instrument or a trader has its list index as its ID. Accounts are numbered
// consecutively in trader order.
type Genesis struct {
	Version int `json:"version"`
	Topology
	// Administrator registers traders and assets, and lists and halts instruments.
	Administrator TraderID `json:"administrator"`
	// FeeAccount receives trading fees and withholding fees.
	FeeAccount          AccountID `json:"fee_account"`
	WithholdingFeeAsset AssetID   `json:"withholding_fee_asset"`

	Assets      []Asset      `json:"assets,omitempty"`
	Instruments []Instrument `json:"instruments,omitempty"`
	// BandPPM is the initial price band of Instruments if the genesis has rules 2, or 0 for none.
	BandPPM     int64           `json:"band_ppm,omitzero"`
	Traders     []GenesisTrader `json:"traders,omitempty"`
	Allocations []Allocation    `json:"allocations,omitempty"`
}

// GenesisTrader is a trader with one key of full authority. Its first account
// pays its withholding fees.
type GenesisTrader struct {
	Key          PublicKey `json:"key" jsonfile:"required"`
	AccountCount uint32    `json:"account_count"`
	// QuotaSlots and OpenOrders provision those limits, from rules 3 on. Each is 0 for the default.
	QuotaSlots uint32 `json:"quota_slots,omitzero"`
	OpenOrders uint32 `json:"open_orders,omitzero"`
}

// GetLimits returns the limits that the genesis sets for t.
func (t *GenesisTrader) GetLimits() Limits {
	return Limits{LimitQuotaSlots: t.QuotaSlots, LimitOpenOrders: t.OpenOrders}
}

// Allocation issues Amount units of each of AssetCount assets from FirstAsset
// to each of AccountCount accounts: FirstAccount, FirstAccount + AccountStride,
// and so on. Allocations may overlap, and then add up.
type Allocation struct {
	FirstAccount  AccountID `json:"first_account" jsonfile:"required"`
	AccountCount  uint32    `json:"account_count"`
	AccountStride uint32    `json:"account_stride"`
	FirstAsset    AssetID   `json:"first_asset" jsonfile:"required"`
	AssetCount    uint32    `json:"asset_count"`
	Amount        int64     `json:"amount" jsonfile:"required"`
}

// GenesisPosting is one term of an initial balance.
type GenesisPosting struct {
	Account AccountID
	Asset   AssetID
	Amount  int64
}

// Postings yields the credits of every allocation and the matching debits of
// the issuer accounts. A balance at batch 0 is the sum of its postings.
func (g *Genesis) Postings() iter.Seq[GenesisPosting] {
	return func(yield func(GenesisPosting) bool) {
		for _, allocation := range g.Allocations {
			for offset := range AssetID(allocation.AssetCount) {
				asset := allocation.FirstAsset + offset
				for i := range AccountID(allocation.AccountCount) {
					account := allocation.FirstAccount + i*AccountID(allocation.AccountStride)
					if !yield(GenesisPosting{account, asset, allocation.Amount}) {
						return
					}
				}
				total := allocation.Amount * int64(allocation.AccountCount)
				if !yield(GenesisPosting{g.Assets[asset].IssuerAccount, asset, -total}) {
					return
				}
			}
		}
	}
}

// FirstAccounts returns each trader's first account, followed by the total
// number of accounts: trader t owns [result[t], result[t+1]).
func (g *Genesis) FirstAccounts() []AccountID {
	firstAccounts := make([]AccountID, len(g.Traders)+1)
	for i, trader := range g.Traders {
		firstAccounts[i+1] = firstAccounts[i] + AccountID(trader.AccountCount)
	}
	return firstAccounts
}

// NewNetwork validates g and returns its Network.
func (g *Genesis) NewNetwork() (*Network, error) {
	if err := g.validateState(); err != nil {
		return nil, err
	}
	id, err := computeNetworkID(g)
	if err != nil {
		return nil, fmt.Errorf("encode genesis: %w", err)
	}
	return NewNetwork(NetworkFile{Version: g.Version, ID: id, Topology: g.Topology})
}
