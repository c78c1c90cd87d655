package workload

import (
	"fmt"
	"math"

	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	quoteSymbol = "USD"
	feeRatePPM  = 100
	// One quote unit is a cent and one base unit is a share. No run exhausts
	// these balances, so only deliberately unfunded orders lack funds.
	brokerQuoteUnits = 1_000_000_000_000
	brokerBaseUnits  = 100_000_000
	makerQuoteUnits  = 1_000_000_000_000_000
	makerBaseUnits   = 2_000_000_000

	// These limits let one market maker send all of 4,000,000 operations/s, with padding.
	makerQuotaSlots = 1 << 21
	makerOpenOrders = 1 << 22

	// UnfundedLots is a valid quantity that no account has enough base units to sell.
	UnfundedLots = 1 << 32
)

// BuildGenesis returns a test network's genesis, without members, that lists the
// instruments and funds every account.
func (p *Population) BuildGenesis() *protocol.Genesis {
	issuerAccount, _ := p.AccountRange(p.Operator())
	genesis := &protocol.Genesis{
		Version:             protocol.GenesisVersion,
		Topology:            protocol.Topology{Name: p.workload.Name, Parameters: p.workload.getParameters()},
		BandPPM:             p.workload.BandPPM,
		Administrator:       p.Operator(),
		FeeAccount:          issuerAccount + 1,
		WithholdingFeeAsset: QuoteAsset,
		Assets:              []protocol.Asset{{Symbol: quoteSymbol, Decimals: 2, IssuerAccount: issuerAccount}},
		Allocations:         p.buildAllocations(),
	}
	for instrument := range protocol.InstrumentID(p.workload.Instruments) {
		symbol := formatSymbol(instrument)
		genesis.Assets = append(genesis.Assets, protocol.Asset{Symbol: symbol, IssuerAccount: issuerAccount})
		genesis.Instruments = append(genesis.Instruments, protocol.Instrument{
			Symbol: symbol + "-" + quoteSymbol, Base: BaseAsset(instrument), Quote: QuoteAsset,
			LotUnits: 1, TickUnits: 1, FeeRatePPM: feeRatePPM,
		})
	}
	genesis.Traders = make([]protocol.GenesisTrader, p.Operator()+1)
	parallel.ForEach(len(genesis.Traders), func(index int) {
		trader := protocol.TraderID(index)
		_, accountCount := p.AccountRange(trader)
		entry := protocol.GenesisTrader{Key: DeriveTraderKey(trader).PublicKey(), AccountCount: uint32(accountCount)}
		if p.IsMarketMaker(trader) || trader == HotTrader {
			entry.QuotaSlots, entry.OpenOrders = makerQuotaSlots, makerOpenOrders
		}
		genesis.Traders[index] = entry
	})
	p.addDisruptors(genesis)
	return genesis
}

func (p *Population) buildAllocations() []protocol.Allocation {
	accountCount := uint32(p.workload.Accounts)
	// HotAccount is funded like a market maker's even if there is none.
	fullyFundedCount := uint32(max(p.makerAccountCount, 1))
	allocations := []protocol.Allocation{
		allocateFromFirstAccount(accountCount, QuoteAsset, 1, brokerQuoteUnits),
		allocateFromFirstAccount(fullyFundedCount, QuoteAsset, 1, makerQuoteUnits),
		allocateFromFirstAccount(fullyFundedCount, BaseAsset(0), uint32(p.workload.Instruments), makerBaseUnits),
	}
	for i, instrument := range p.holdings {
		firstAccount := uint32(p.makerAccountCount + i)
		allocations = append(allocations, protocol.Allocation{
			FirstAccount: protocol.AccountID(firstAccount), AccountStride: holdingPeriod,
			AccountCount: (accountCount-1-firstAccount)/holdingPeriod + 1,
			FirstAsset:   BaseAsset(instrument), AssetCount: 1, Amount: brokerBaseUnits,
		})
	}
	return allocations
}

// allocateFromFirstAccount lowers amount if the allocation would otherwise use
// more than a third of an asset's possible supply.
func allocateFromFirstAccount(accountCount uint32, firstAsset protocol.AssetID, assetCount uint32, amount int64) protocol.Allocation {
	return protocol.Allocation{
		AccountCount: accountCount, AccountStride: 1, FirstAsset: firstAsset, AssetCount: assetCount,
		Amount: min(amount, math.MaxInt64/3/int64(accountCount)),
	}
}

// formatSymbol returns AAA, AAB and so on, and USD1 in place of the quote asset's symbol.
func formatSymbol(instrument protocol.InstrumentID) string {
	symbol := ""
	for ; instrument > 0 || len(symbol) < 3; instrument /= 26 {
		symbol = fmt.Sprintf("%c%s", 'A'+instrument%26, symbol)
	}
	if symbol == quoteSymbol {
		return symbol + "1"
	}
	return symbol
}
