package workload

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// The faults of TargetClient.
const (
	FaultQueryFlood      FaultKind = "query-flood"
	FaultStreamFlood     FaultKind = "stream-flood"
	FaultMarketDataFlood FaultKind = "market-data-flood"
	FaultMassCancel      FaultKind = "mass-cancel"
	FaultDust            FaultKind = "dust"
	FaultRejectFlood     FaultKind = "reject-flood"
)

var clientFaultKinds = []FaultKind{FaultQueryFlood, FaultStreamFlood, FaultMarketDataFlood, FaultMassCancel, FaultDust, FaultRejectFlood}

// Each of a disruptor's accounts holds the first disruptorAssetCount assets. Its first account holds every asset.
const (
	disruptorAccountCount = 4096
	disruptorAssetCount   = 11
	disruptorUnits        = 1_000_000_000
)

// Disruptor is the trader that carries out one client fault on one gateway.
type Disruptor struct {
	Trader  protocol.TraderID
	Gateway int
	Fault   Fault
}

// ListDisruptors returns the disruptors, whose IDs follow the operator's.
func (w *Workload) ListDisruptors() (disruptors []Disruptor) {
	for _, fault := range w.Faults {
		for gateway := 0; fault.Target.Kind == TargetClient && gateway < w.GatewayCount; gateway++ {
			disruptors = append(disruptors, Disruptor{protocol.TraderID(w.Traders + 1 + len(disruptors)), gateway, fault})
		}
	}
	return disruptors
}

// ListNodeFaults returns the faults whose target is not TargetClient.
func (w *Workload) ListNodeFaults() []Fault {
	return slices.DeleteFunc(slices.Clone(w.Faults), func(fault Fault) bool { return fault.Target.Kind == TargetClient })
}

// IsDisruptor reports whether trader carries out a client fault.
func (p *Population) IsDisruptor(trader protocol.TraderID) bool { return trader > p.Operator() }

func (p *Population) addDisruptors(genesis *protocol.Genesis) {
	assetCount := uint32(len(genesis.Assets))
	for _, disruptor := range p.workload.ListDisruptors() {
		firstAccount, _ := p.AccountRange(disruptor.Trader)
		genesis.Traders = append(genesis.Traders, protocol.GenesisTrader{
			Key: DeriveTraderKey(disruptor.Trader).PublicKey(), AccountCount: disruptorAccountCount,
		})
		for _, size := range []struct{ accounts, assets uint32 }{{disruptorAccountCount, min(disruptorAssetCount, assetCount)}, {1, assetCount}} {
			genesis.Allocations = append(genesis.Allocations, protocol.Allocation{
				FirstAccount: firstAccount, AccountCount: size.accounts, AccountStride: 1, AssetCount: size.assets, Amount: disruptorUnits,
			})
		}
	}
}
