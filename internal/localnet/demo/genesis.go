package demo

import (
	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/protocol"
)

// The demo's traders. The administrator has two accounts, and every other trader has one.
const (
	// AdministratorID also issues every asset and receives the fees.
	AdministratorID protocol.TraderID = iota
	// UserID is the funded trader that only the user acts for.
	UserID
	marketMakerID
	firstTakerID

	takerCount  = 8
	traderCount = firstTakerID + takerCount
)

const quoteAsset protocol.AssetID = 0

const (
	userQuoteUnits = 1_000_000_00
	userBaseUnits  = 10_000
	// simulatedBalanceUnits is large enough that no simulated trader runs out.
	simulatedBalanceUnits = 1_000_000_000_000_000
)

// markets lists the base asset of each instrument, and the price in cents that it trades around.
var markets = []struct {
	symbol      string
	centerTicks int64
}{{"ACME", 100_00}, {"BOLT", 42_50}, {"CORAL", 315_00}, {"DUNE", 18_75}}

func getAccount(trader protocol.TraderID) protocol.AccountID { return protocol.AccountID(trader) + 1 }

// The limits of the market maker.
const (
	makerQuotaSlots = 1 << 16
	makerOpenOrders = 1 << 20
)

// generateGenesis returns a test network without members, and its traders with new random keys.
func generateGenesis(parameters protocol.Parameters) (*protocol.Genesis, []client.Trader) {
	genesis := &protocol.Genesis{
		Version:    protocol.GenesisVersion,
		Topology:   protocol.Topology{Name: "demo", Parameters: parameters},
		BandPPM:    protocol.DefaultBandPPM,
		FeeAccount: getAccount(AdministratorID),
		Assets:     []protocol.Asset{quoteAsset: {Symbol: "USD", Decimals: 2}},
	}
	genesis.Parameters.TestNetwork = true
	for _, market := range markets {
		genesis.Instruments = append(genesis.Instruments, protocol.Instrument{
			Symbol: market.symbol + "-USD", Base: protocol.AssetID(len(genesis.Assets)), Quote: quoteAsset,
			LotUnits: 1, TickUnits: 1, FeeRatePPM: 200,
		})
		genesis.Assets = append(genesis.Assets, protocol.Asset{Symbol: market.symbol})
	}
	user, assetCount := getAccount(UserID), uint32(len(genesis.Assets))
	genesis.Allocations = []protocol.Allocation{
		{FirstAccount: user, AccountCount: 1, AccountStride: 1, AssetCount: 1, Amount: userQuoteUnits},
		{FirstAccount: user, AccountCount: 1, AccountStride: 1, FirstAsset: 1, AssetCount: assetCount - 1, Amount: userBaseUnits},
		{
			FirstAccount: getAccount(marketMakerID), AccountCount: 1 + takerCount, AccountStride: 1,
			AssetCount: assetCount, Amount: simulatedBalanceUnits,
		},
	}

	var traders []client.Trader
	for id := range traderCount {
		key := signature.GeneratePrivateKey()
		traders = append(traders, client.Trader{ID: id, Key: key})
		genesis.Traders = append(genesis.Traders, protocol.GenesisTrader{Key: key.PublicKey(), AccountCount: 1})
	}
	genesis.Traders[AdministratorID].AccountCount = 2
	genesis.Traders[marketMakerID].QuotaSlots, genesis.Traders[marketMakerID].OpenOrders = makerQuotaSlots, makerOpenOrders
	return genesis, traders
}
