package promisecheck

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
)

// Each trader has one account with its own ID. The owners of the first two send no operation.
const (
	issuerAccount = iota
	feeAccount
	firstActiveTrader
)

const (
	instrumentCount      = 4
	assetCount           = instrumentCount + 1
	quoteAsset           = 0
	minPrice, priceCount = 96, 8
	lotUnits, tickUnits  = 300, 3
	feeRatePPM           = 700
	// restingIDCount is small, so that cancels, replacements and duplicates find open orders.
	restingIDCount = 16
)

func getBaseAsset(instrument client.InstrumentID) client.AssetID {
	return client.AssetID(instrument) + 1
}

// getInitialUnits leaves the odd traders short of funds.
func getInitialUnits(trader int) int64 {
	if trader%2 == 1 {
		return 20_000
	}
	return 1 << 40
}

func deriveKey(purpose string, index int) *client.PrivateKey {
	return client.NewKey(sha256.Sum256(fmt.Appendf(nil, "promise check %s %d", purpose, index)))
}

// BuildGenesis returns the genesis, without members, that Run needs. Its traders' keys are public.
func BuildGenesis(options Options) *protocol.Genesis {
	traderCount := options.TraderCount
	genesis := &protocol.Genesis{
		Version: protocol.GenesisVersion, FeeAccount: feeAccount, Assets: []protocol.Asset{{Symbol: "USD"}},
		Topology: protocol.Topology{Name: "promise-check", Parameters: protocol.DefaultParameters()},
	}
	genesis.Parameters.TestNetwork, genesis.Parameters.ShardCount, genesis.Parameters.SnapshotIntervalBatches = true, 8, 20
	genesis.Parameters.AmendmentWindowMS = 48 * time.Hour.Milliseconds() // scheduleMove needs a finalized amendment that stays pending.
	if genesis.Parameters.RevealMode = options.RevealMode; options.Amend {
		genesis.Parameters.RulesVersion = protocol.Rules1
	}
	for id := range client.InstrumentID(instrumentCount) {
		symbol := fmt.Sprintf("BASE%d", id)
		genesis.Assets = append(genesis.Assets, protocol.Asset{Symbol: symbol})
		genesis.Instruments = append(genesis.Instruments, protocol.Instrument{
			Symbol: symbol + "-USD", Base: getBaseAsset(id), LotUnits: lotUnits, TickUnits: tickUnits, FeeRatePPM: feeRatePPM,
		})
	}
	for id := range traderCount {
		genesis.Traders = append(genesis.Traders, protocol.GenesisTrader{Key: deriveKey("trader", id).PublicKey(), AccountCount: 1})
	}
	for first := firstActiveTrader; first < firstActiveTrader+2; first++ {
		genesis.Allocations = append(genesis.Allocations, protocol.Allocation{
			FirstAccount: client.AccountID(first), AccountCount: uint32(traderCount-first+1) / 2, AccountStride: 2,
			AssetCount: assetCount, Amount: getInitialUnits(first),
		})
	}
	if options.FIX {
		addPrivateMarket(genesis, fixAsset)
	}
	if options.REST {
		addPrivateMarket(genesis, restAsset)
	}
	return genesis
}

// drawSender returns one of traders, and the first one a quarter of the time.
func drawSender(random *rand.Rand, traders []client.Trader) client.TraderID {
	if traders[0].ID < firstActiveTrader {
		traders = traders[firstActiveTrader:]
	}
	if random.IntN(4) == 0 {
		return traders[0].ID
	}
	return traders[random.IntN(len(traders))].ID
}

func drawOperation(random *rand.Rand, trader client.TraderID, traderCount int) client.Operation {
	if !isHonest(trader) {
		return client.NewAddKey(withheldMarker, true)
	}
	id := 1 + random.Uint64N(restingIDCount)
	order := client.Order{
		ClientOrderID: id, Account: client.AccountID(trader), Instrument: client.InstrumentID(id % instrumentCount),
		// A trader mostly keeps to one side of an instrument, which avoids most self-trades.
		Side:        client.Side((uint64(trader)/3 + id + random.Uint64N(20)/19) % 2),
		TimeInForce: client.GoodTillCancelled, Price: minPrice + random.Int64N(priceCount), Quantity: 1 + random.Int64N(20),
	}
	switch permille := random.IntN(1000); {
	case permille < 10:
		return client.NewAddKey(revealedMarker, true)
	case permille < 12:
		return client.NewCancelAll(client.OrderFilter{Instrument: &order.Instrument})
	case permille < 100:
		destination := client.AccountID(firstActiveTrader + random.IntN(traderCount-firstActiveTrader))
		return client.NewTransfer(order.Account, destination, client.AssetID(random.IntN(assetCount)), 1+random.Int64N(5000))
	case permille < 200:
		return client.NewCancelOrder(id)
	case permille < 300:
		return client.NewReplaceOrder(id, order)
	case permille < 700:
		order.ClientOrderID, order.TimeInForce = random.Uint64(), client.OneBatch
	}
	return client.NewPlaceOrder(order)
}
