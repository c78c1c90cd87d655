package checker

import (
	"testing"

	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// The production code clears a small genesis, below the limit. The checker gets the same genesis with
// 33 million more balances, which the model counts but does not store.
func TestOperationAcceptedAtTheBalanceLimitIsReported(t *testing.T) {
	t.Parallel()
	const emptyAccount, heldAsset, otherAsset = 1, 1, 2
	newTransfer := func(destination protocol.AccountID, amount int64) protocol.Operation {
		return protocol.Operation{Kind: protocol.OperationTransfer, Account: 2, Destination: destination, Asset: heldAsset, Amount: amount}
	}
	newBuy := func(base protocol.InstrumentID) protocol.Operation {
		return protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: protocol.Order{Account: 2, Instrument: base - 1, Price: 1, Quantity: 1}}
	}
	type batches = [][]protocol.Operation
	for name, test := range map[string]struct {
		// The excesses are relative to the limits of the network and of trader 1.
		networkExcess, traderExcess int
		batches                     batches
		detail                      string
	}{
		"transfer to a zero balance":        {0, -1, batches{{newTransfer(emptyAccount, 1)}}, "limit_exceeded"},
		"transfer below the limit":          {-1, 0, batches{{newTransfer(emptyAccount, 1), newBuy(otherAsset)}}, ""},
		"transfer to a non-zero balance":    {0, 0, batches{{newTransfer(4, 1)}}, ""},
		"order for a zero balance":          {0, 0, batches{{newBuy(otherAsset)}}, "limit_exceeded"},
		"order of a smaller trader":         {0, -1, batches{{newBuy(otherAsset)}}, ""},
		"balance emptied in the same batch": {0, 0, batches{{newTransfer(4, protocoltest.InitialBalance), newBuy(heldAsset)}}, ""},
		"limit reached by a transfer":       {-1, 0, batches{{newTransfer(emptyAccount, 1)}, {newBuy(otherAsset)}}, "limit_exceeded"},
		"limit left by a transfer":          {0, 1, batches{{newTransfer(4, protocoltest.InitialBalance)}, {newBuy(otherAsset)}}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			genesis := protocoltest.NewGenesis()
			genesis.Allocations[0].AssetCount, genesis.Parameters.RulesVersion = otherAsset, protocol.Rules1
			r := newRecorder(t, genesis, 0)
			for _, operations := range test.batches {
				r.recordBatch([]history.Envelope{r.sealEnvelope(1, operations)})
			}
			fillToBalanceLimit(genesis, test.networkExcess, test.traderExcess)
			requireFirstViolation(t, r.check(), PromiseDefiniteOutcome, test.detail)
		})
	}
}

// fillToBalanceLimit adds balances of new assets to account 3 of trader 1, and to a new trader.
func fillToBalanceLimit(genesis *protocol.Genesis, networkExcess, traderExcess int) {
	const firstAccount, addedAccounts = protocoltest.TraderCount * protocoltest.AccountsPerTrader, 1024
	initial, firstAsset := genesis.Allocations[0], protocol.AssetID(len(genesis.Assets))
	addAllocation := func(account, accountCount, assetCount int) {
		genesis.Allocations = append(genesis.Allocations, protocol.Allocation{
			FirstAccount: protocol.AccountID(account), AccountCount: uint32(accountCount), AccountStride: 1,
			FirstAsset: firstAsset, AssetCount: uint32(assetCount), Amount: 1,
		})
	}
	assetCount := 65_536 + traderExcess - protocoltest.AccountsPerTrader*int(initial.AssetCount)
	genesis.Assets = append(genesis.Assets, make([]protocol.Asset, assetCount)...)
	genesis.Traders = append(genesis.Traders, protocol.GenesisTrader{AccountCount: addedAccounts})
	addAllocation(3, 1, assetCount)
	// The issuer account has a balance of each allocated asset.
	missingCount := 1<<25 + 16*(firstAccount+addedAccounts) + networkExcess - 2*assetCount - int((initial.AccountCount+1)*initial.AssetCount)
	addAllocation(firstAccount, missingCount/assetCount, assetCount)
	addAllocation(firstAccount+missingCount/assetCount-1, 2, missingCount%assetCount) // Its first account overlaps.
}
