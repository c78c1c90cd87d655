package workload

import (
	"cmp"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// The faults of TargetClient and TargetMarketMaker.
const (
	FaultQueryFlood      FaultKind = "query-flood"
	FaultStreamFlood     FaultKind = "stream-flood"
	FaultMarketDataFlood FaultKind = "market-data-flood"
	FaultMassCancel      FaultKind = "mass-cancel"
	FaultDust            FaultKind = "dust"
	FaultRejectFlood     FaultKind = "reject-flood"
	FaultSweep           FaultKind = "sweep"
	FaultCancelFlood     FaultKind = "cancel-flood"
	FaultGrowingFlood    FaultKind = "growing-flood"
	FaultChangingFlood   FaultKind = "changing-flood"
)

var clientFaultKinds = []FaultKind{
	FaultQueryFlood, FaultStreamFlood, FaultMarketDataFlood, FaultMassCancel, FaultDust, FaultRejectFlood, FaultSweep,
	FaultCancelFlood, FaultGrowingFlood, FaultChangingFlood,
}

const maxFaultTraders = 1024

// Each of a disruptor's accounts holds the first disruptorAssetCount assets. Its first account holds every asset.
const (
	disruptorAccountCount = 4096
	disruptorAssetCount   = 11
	disruptorUnits        = 1_000_000_000
	// sweepQuoteUnits pays for a sweep of the most open orders, at the highest of their prices.
	sweepQuoteUnits = 1_000_000_000_000_000
)

// The limits that the genesis gives to the disruptor of TargetMarketMaker.
const (
	disruptorQuotaSlots = 1 << 16
	disruptorOpenOrders = 1 << 20
)

// Disruptor is the trader that carries out one client fault on one gateway.
type Disruptor struct {
	Trader  protocol.TraderID
	Gateway int
	Fault   Fault
}

// IsMarketMaker reports whether the genesis raises the limits of d.
func (d Disruptor) IsMarketMaker() bool { return d.Fault.Target.Kind == TargetMarketMaker }

// GetLimits returns the slots per batch and the open orders that d may use.
func (d Disruptor) GetLimits(parameters *protocol.Parameters) (quotaSlots, openOrders int) {
	if d.IsMarketMaker() {
		return disruptorQuotaSlots, disruptorOpenOrders
	}
	return int(parameters.TraderQuotaSlots), parameters.MaxOpenOrdersPerTrader
}

// ListDisruptors returns the disruptors, whose IDs follow the operator's.
func (w *Workload) ListDisruptors() (disruptors []Disruptor) {
	for _, fault := range w.Faults {
		countByTarget := map[TargetKind]int{TargetClient: w.GatewayCount, TargetMarketMaker: 1}
		for index := range cmp.Or(fault.TraderCount, countByTarget[fault.Target.Kind]) {
			disruptors = append(disruptors, Disruptor{protocol.TraderID(w.Traders + 1 + len(disruptors)), index % max(w.GatewayCount, 1), fault})
		}
	}
	return disruptors
}

// ListNodeFaults returns the faults that no disruptor carries out.
func (w *Workload) ListNodeFaults() []Fault {
	return slices.DeleteFunc(slices.Clone(w.Faults), func(fault Fault) bool { return fault.Target.Kind.IsTrader() })
}

// IsDisruptor reports whether trader carries out a client fault.
func (p *Population) IsDisruptor(trader protocol.TraderID) bool { return trader > p.Operator() }

func (p *Population) addDisruptors(genesis *protocol.Genesis) {
	assetCount := uint32(len(genesis.Assets))
	for _, disruptor := range p.workload.ListDisruptors() {
		firstAccount, _ := p.AccountRange(disruptor.Trader)
		trader := protocol.GenesisTrader{Key: DeriveTraderKey(disruptor.Trader).PublicKey(), AccountCount: disruptorAccountCount}
		if disruptor.IsMarketMaker() {
			trader.QuotaSlots, trader.OpenOrders = disruptorQuotaSlots, disruptorOpenOrders
		}
		genesis.Traders = append(genesis.Traders, trader)
		for _, size := range []struct{ accounts, assets uint32 }{{disruptorAccountCount, min(disruptorAssetCount, assetCount)}, {1, assetCount}} {
			genesis.Allocations = append(genesis.Allocations, protocol.Allocation{
				FirstAccount: firstAccount, AccountCount: size.accounts, AccountStride: 1, AssetCount: size.assets, Amount: disruptorUnits,
			})
		}
		if disruptor.Fault.Kind == FaultSweep {
			genesis.Allocations = append(genesis.Allocations, protocol.Allocation{
				FirstAccount: firstAccount, AccountCount: 1, AccountStride: 1, FirstAsset: QuoteAsset, AssetCount: 1, Amount: sweepQuoteUnits,
			})
		}
	}
}
